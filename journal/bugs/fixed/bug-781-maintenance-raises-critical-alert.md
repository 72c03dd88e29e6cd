# Bug 781: a healthy `map apply`, and steady provisioning, raised critical alerts

**Found by** an independent tester, a model.

**Symptom.** `VoleaseCellWithoutMajority` fired during a change that cost no lease. `VoleaseVolumesWithoutPrimary` kept firing although no volume waited over 3 s.

**Cause.** Both delays applied to a count, which different cells or volumes kept above 0. The first rule also added samples of different map versions.

**Fix.** A member counts for 45 s after its last vote in a set, and a next set only after a minute. The controller follows each volume
through its checks, and exports those without a holder for 45 s as `volease_inventory_frozen_volumes`.

**Tests.** `TestAlertRules` has a case for each, and `TestOnlyVolumeThatStaysWithoutHolderIsFrozen` tests the count.

**Cost.** The first alert takes 75 s instead of 60 s. A restart of the controller resets the second for 45 s.
