# Bug 704: an equal idempotency key gave a second ID

**Found by** an independent tester, a model.

**Symptom.** `volume create --idempotency-key` was repeated on another host after the replicas' pod had got its first acceptors, or had lost
them. It printed another ID, and two servers held the volume.

**Cause.** The ID has the label of its home, and `DeriveVolumeID` took the home of the pods that *served* the locations. A map can change those.

**Fix.** `DeriveVolumeID` refuses a location in a pod without acceptors. Every ID that it returns has the home of the pods that the caller
named, and the label of a home never changes. [The decision](../../decisions/derived-volume-ids.md) has the alternatives and the cases of an upgrade.

**Tests.** `TestIdempotencyKeyGivesOneIDInEveryMapVersion`, and `TestDerivedIDsEqualThoseOfEarlierRelease` for the IDs of `d0ca6e42`.

**Cost.** A program that uses keys in a pod of `served_by` must pass the pods that the error names ([bug 1220](bug-1220-serving-pod-gives-second-id.md)), which gives the ID that it got before. No format changed.
