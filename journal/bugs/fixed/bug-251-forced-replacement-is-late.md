# Bug 251: a forced replacement is late if the lost hosts are silent

- **Found by:** an independent tester (a model).
- **How it showed:** With three of five hosts powered off, `map apply --off --force` restored the leases after 40 s instead of two restart waits (20.2 s).
- **Cause:** Every pass waited 2.5 s for the acceptors that were declared off. Each of the three commits also waits 1.2 s while other acceptors try to reach them.
- **Fix:** The command dials those addresses every 250 ms for its whole run. Calls to one fail at once after an attempt has timed out, and only until any attempt connects or is refused.
  The address is thus observed continuously, and also during the barrier's wait. The leases return after 24.3 s, or 20.6 s if the hosts refuse connections (one run each).
- **Still open:** the 1.2 s before each commit. That check finds a host that only the admin host cannot reach, and is unchanged.
- **Tests:** `TestDialFailsAtOnceOnlyWhileAddressIsSilent`, and `TestApplyDoesNotWaitAgainForSilentOffAcceptors`, whose last check is expected to fail.
- **Cost:** Up to 11 pending connections per silent address. A host that returns is noticed up to 250 ms later than by a call of its own.

## Final fix

A commit does not wait for unresponsive acceptors, and `cluster recover` asks their peers once. The duration was checked in simulation.
See [the decision](../../decisions/map-consensus.md), and `TestLostMajorityIsReplacedWithinTwoRestartWaits` in `internal/membership/controller`.
