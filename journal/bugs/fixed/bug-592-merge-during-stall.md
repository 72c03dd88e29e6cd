# Bug 592: a stall of the acceptors ended the terms that a tick merged

- **Found by:** the check "resumption" of `test/audit`, which failed in 1 of 6 runs with three times the usual handovers.
- **Symptom:** With fast failover, 11 or 12 established terms of one server ended during a pause of most acceptors that plain leases survive.
- **Cause:** Small groups merged at the start of a tick, if the beacons were on time. An owner notices a stall only after 100 to 150 ms, so a tick in that time
  moved terms to members that no longer answered. A lapse ends a term that is moving (F7).
- **Fix:** An owner with fast failover merges a group just after a majority has answered its round. The exposure is one round trip.
  A first version merged once the round was settled, and failed again: one answer can settle a round if the members' supports differ.
- **Test:** `TestStallJustBeforeTickEndsNoTermOfSmallGroups`.
- **Cost:** The moves no longer share the datagram of the heartbeat. Plain leases are unchanged.
