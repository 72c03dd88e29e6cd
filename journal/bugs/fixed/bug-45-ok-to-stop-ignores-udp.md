# Bug 45: `ok-to-stop` trusted acceptors whose UDP ports were blocked

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With UDP blocked to two members, it allowed the restart of a third, and leases were lost.
- **Cause:** It asked over TCP, which leases do not use.
- **Fix:** It probes each UDP port, and reads from the censuses which members each holder reaches. `status` shows both causes.
- **Test:** `test/operations`: `TestHealthReportsShowBlockedUDPPorts`, `TestStopIsRefusedWhileHolderDoesNotReachMembers`.
- **Cost:** Up to 1.5 s per survey while a port is blocked.
