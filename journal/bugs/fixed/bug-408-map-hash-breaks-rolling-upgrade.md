# Bug 408: the map hash breaks a rolling upgrade from 427732d

- **Found by:** an independent tester (a model).
- **How it showed:** After map version 1, acceptors of `427732d` ignored an upgraded server. An upgraded `map apply` aborted while servers of that build ran.
- **Cause:** Bug 355 added a header field without a new format number, and a missing hash counts as another chain.
- **Fix:** None was tried, for lack of time. Sending the hash only with a changing map would, by reading, still fail during a change,
  and accepting a missing hash as well would reopen bug 355. CHANGELOG.md has an upgrade order.
- **Runs of that order:** An independent tester (a model) ran it seven times on real processes, with 100 or 1,000 leases without generations. None had an overlap, a falling token or an expiry at a running server.
  They included server crashes, `key deny`, a key rotation and a change of the timing during the rollout, and `map apply` right after it. In two more runs, `map apply --off --force` completed with old servers.
- **Test:** `TestConfirmationWithoutMapHashCounts`, marked as expected to fail. It covers the confirmation, and not the datagrams.

## Final fix

Only releases are supported. The code for unreleased builds and for wire format 1 is deleted, and so is the marked test.
`TestRollingUpgradeKeepsLeasesAndGenerations` upgrades from `4ef5e91`.
