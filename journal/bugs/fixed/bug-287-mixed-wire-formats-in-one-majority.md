# Bug 287: `status` and `ok-to-stop` counted both wire formats in one majority

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Two of five acceptors missed their restart in the upgrade. `status --wait` reported "ok" and "5 of 5 ready", `ok-to-stop` approved a third, and its restart expired 50 of 50 leases.
  The same happened to an old holder with two upgraded acceptors.
- **Cause:** An acceptor with another wire format was exempt from the UDP probe and the census, and kept the state `ready`.
- **Fix:** The survey gives it the state `other-wire-format`, which is not healthy. `status`, `explain` and the status page count a majority for each format separately. `ok-to-stop` counts only its own format, because it has no evidence about the other's holders.
- **Test:** `internal/node/control`: `TestMajorityNeedsOneWireFormat`; `internal/observability/diagnosis`: `TestDiagnosisNeedsMajorityWithOneWireFormat`.
- **Cost:** For a cluster that is not upgraded at all, the new `status` reports `degraded`, and `status --wait` and `ok-to-stop` exit with 1. The old build's commands work there.
