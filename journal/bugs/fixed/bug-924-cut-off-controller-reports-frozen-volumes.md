# Bug 924: a controller that was cut off reported healthy volumes as frozen

**Found by** an independent tester, a model.

**Symptom.** A second controller could not reach one pod. `VoleaseVolumesWithoutPrimary` reported that pod's 50 held volumes.

**Cause.** `CountFrozen`, added for bug 781, counted the volumes whose cell had not answered.

**Fix.** Such a finding neither counts, nor starts or resets the 45 s. `VoleaseCellWithoutMajority` reports a cell that is really down.

**Test.** `TestUncheckedVolumeIsNotFrozen`.

**Cost.** None.
