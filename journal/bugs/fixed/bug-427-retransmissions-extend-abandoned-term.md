# Bug 427: retransmitted renewals extend an abandoned term

- **Found by:** an independent tester (a model).
- **How it shows:** Two terms resume together after keep-alive lapses, with about 9 s and 0.3 s left. Their server receives nothing for 3 s, and abandons the shorter term 0.15 s after the resume.
  On real processes the standby held 5.14 to 5.44 s after that term's deadline, in 4 of 4 runs. That breaks P4 (5 s) and R7 (3.7 s), and affects only liveness.
  Without packet loss it took 0.09 s; without `Abandon`, or with a release, at most 2.7 s. The fix of [bug 401](bug-401-short-term-extended-by-collector.md) is incomplete, but this is no regression: `427732d` takes 5.44 s too.
- **Cause:** By reading: `Group.computeDuration` clamps the orphan's time left to 0, so each retransmission of the longer term's renewal asks for 3.5 s, even after the orphan's deadline.
  The longer term leaves the group only at its next step, which its own deadline sets, about 2.3 s later.
- **Considered:** Scheduling the step of an unsettled group earlier in `Suspend`, or limiting it by the orphan's deadline.

## The fix

Bugs 427 and 434 had one cause: a collector took terms with any deadlines, so the records of a short term gained the time left of the long ones.
A cell now has one new collector per deadline interval: a term joins one only if its deadline is within 0.5 s of the first term's. With a single open
collector, terms that resume with alternating deadlines would each open a group. The test is `TestRetransmissionsDoNotExtendAbandonedTerm` in `test/protocol`.
