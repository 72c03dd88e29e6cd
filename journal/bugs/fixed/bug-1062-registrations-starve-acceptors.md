# Bug 1062: repeated registrations keep slow acceptors saturated

- **Found by:** a developer (a model), who counted the datagrams of each kind in the fleet of [bug 930](bug-930-map-searches-starve-acceptors.md), at half its size.
- **How it showed:** After the acceptors were starved for 3 s, bursts of unknown lookups recurred for up to 10 s.
- **Cause:** After a missed report, every watch asks its holder, and each confirmation registered its standing waits again. The acceptors got 1,000 to 2,100 such datagrams a second
  for 10 s, beside 700 with locates. That delayed the locates and the relay's next round, which began the cycle again.
- **Fix:** A member answers registrations with its incarnation. For terms that are confirmed again, a client sends each member one registration, and all only if the incarnation has changed.
- **Test:** `TestRepeatedConfirmationsRegisterOnlyAtRestartedMember`.
- **Cost:** One entry in the reply, which an older client ignores. A member of `d0ca6e42` tells no incarnation, and gets all registrations as before. After a restart, a client's first datagram of them goes twice.

A run with the fix had about 5,000 datagrams of registrations instead of 18,000. In [four alternating pairs](../../decisions/load-shedding.md#after-the-fixes-of-bugs-952-and-1062),
the old build lost up to all 200,000 leases, and the new one none.
