# Bug 434: an expired or released term inherits its collector's long expiry

- **Found by:** an independent tester (a model).
- **How it shows:** After keep-alive lapses, a term with 0.3 s left resumes together with 100 to 900 terms that have about 9 s left. Their server sends, but receives nothing from then on, and the short term expires.
  On real processes the standby held 9.25 to 9.46 s after that term's deadline, in 5 of 5 runs. If it resumed with 2 s left and was released, that took 6.3 s, in 3 of 3 runs.
  That breaks P4 (5 s) and R7 (3.7 s), and affects only liveness. With one long term it took at most 0.22 s, and with 1.5 s of packet loss at most 1.2 s.
  The fix of [bug 401](bug-401-short-term-extended-by-collector.md) is incomplete, but this is no regression: `427732d` takes 9.4 and 6.5 s.
- **Cause:** By reading, without a packet trace: `endTerm` leaves the group without setting `hasOrphan`, so `earliestDeadline` rises, and the other terms' renewals ask for 10 s.
  Their lane precedes that of releases, so they probably fill the small probes to silent members, and the release is never sent.
  `releaser.handleTimer` skips `Retire` while `IsLoaded`, and `ExpireDue` retires the group only if the members are already silent.

## The fix

Bugs 427 and 434 had one cause: a collector took terms with any deadlines, so the records of a short term gained the time left of the long ones.
A cell now has one new collector per deadline interval: a term joins one only if its deadline is within 0.5 s of the first term's. With a single open
collector, terms that resume with alternating deadlines would each open a group. The test is `TestExpiredTermDoesNotInheritLongExpiry` in `test/protocol`.
