# Bug 78: a volume freezes with the pod that its replicas have left

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** A volume's replicas moved to another pod. When the old pod failed, the volume had no primary, although its servers ran.
- **Cause:** The home is part of the volume's ID, and acceptors store nothing by which it could change.
- **Fix:** `volease volume move` takes a volume to another cell [through a transit cell](../../decisions/transit-cells.md), with its ID, holder, token and generation. A volume that nobody moves still depends on its first pod.
- **Earlier attempt:** A [move through joint IDs](../../decisions/moving-volumes.md) was built and never released. Independent testers (models) found six faults in it within minutes: one crash froze a volume with two equal copies for good, a drain handed the lease to a stale copy, handovers took up to 3.3 s, a standby's crash stopped a healthy primary for up to 6 s, `ListLeases` gave a standby a valid lease, and `status` counted false vacancies. They come from its design, in which a server holds one of two leases while it waits for the other, so the feature was removed.
- **Test:** `test/runbooks`: `TestVolumeOutlivesThePodThatItsReplicasLeft` and `TestVolumesMoveUnderLoadAndOutliveTheirPod`; `test/moves` tries the six faults.
- **Cost:** An entry in the map per moved volume.
