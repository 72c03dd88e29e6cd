# Bug 456: a primary that cannot receive requests keeps its lease

- **How it showed:** A switch port dropped packets above 1,500 bytes. Renewals passed, writes did not, and nothing was logged.
- **Cause:** Only the VM host can observe that fault, and it told nobody.
- **Fix:** After 2 s of attempts without a response, the connector sends a small report, and the primary hands over. If the report does not arrive, the connector gives it to the other copies,
  from which each primary fetches reports once per second. The delay doubles while a request stays unanswered, because the fault may be the VM host's.
  Probes between the copies were rejected by reasoning: a dropped packet does not show which end has the fault.
- **Tests:** `TestWritesContinueWhenRequestsDoNotReachPrimary` in `test/replicas`.
