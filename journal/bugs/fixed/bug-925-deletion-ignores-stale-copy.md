# Bug 925: `volume delete` forgot a volume whose stale copy asked for the lease

**Found by** an independent tester, a model.

**Symptom.** The primary had crashed, and the other copy ran and was refused as stale. The deletion exited with 0, and the next creation gave a second ID.

**Cause.** A refused request leaves no waiter, so the record was idle.

**Fix.** A volume is in use for twice the maximum lease duration after a refusal. A `replica.Copy` repeats its request after one lease duration.

**Test.** `TestVolumeIsInUseWhileStaleCopyAsksForIt`. `TestVolumeDeleteFreesGeneration` now waits for its own refusal to expire.

**Cost.** A deletion is refused for that time after a stale copy has stopped. The acceptors cannot know of a copy that has stopped asking, and
those of `d0ca6e42` ignore the refusal.
