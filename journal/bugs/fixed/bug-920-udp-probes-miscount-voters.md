# Bug 920: the UDP probes miscounted the voters of a cell

**Found by** an independent tester, a model.

**Symptom.** With UDP blocked on two of five members, `VoleaseCellWithoutMajority` fired although no lease ended. With two members down and a third blocked, it did not fire.

**Cause.** The fix of bug 780 relied on two probers per member. Both can be blocked, or down.

**Fix.** An acceptor probes every acceptor with which it shares a cell. A member of a healthy majority then has a healthy prober.

**Test.** `TestHealthReportsShowBlockedUDPPorts`.

**Cost.** Each scrape makes one probe and one series per such peer. Acceptors of `d0ca6e42` export no probes, so during an upgrade a member
whose only upgraded peers are blocked is still subtracted.
