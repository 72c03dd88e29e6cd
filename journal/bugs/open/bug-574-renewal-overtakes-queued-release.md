# Bug 574: in a mass change, renewals overtake the release of a released or abandoned term

- **Found by:** a developer (a model), while fixing [bug 573](../fixed/bug-573-renewal-overtakes-release.md).
- **How it shows:** A trace drops a term's release or detachment while its server keeps acquiring other volumes. The record then outlives the term by 12.2 or 9.2 s, where R7 allows 3.7 s.
  In practice the entry waits in a queue, and the takeover is late only if the server is cut off before it leaves.
- **Cause:** The group is renewed for its other terms. They do not move during a mass change, because they would then depend on the same queue.
- **Test:** `TestGroupRenewalDoesNotOvertakeReleaseOrDetachment` in `test/protocol` marks it.

Two rules were built for released terms. Together they pass the trace, but each costs healthy leases (P7), which is worse than a late grant.

| Rule | Leases that `overload-handovers` loses with seed 114, and with seed 7; seeds 1 to 6 lose none |
| --- | --- |
| Neither | 0, 0 |
| The term limits its group's renewals until a majority has its release | 11, 146 |
| The other terms move if the release is unacknowledged at the term's deadline | 114, 139 |
| Both | 136, 139 |

The first rule for a detachment passed its trace. It was not kept, because no scenario overloads servers that abandon terms, so its cost is unknown.

A design review (a model) showed the bug without a dropped entry. After about 40,000 releases on a narrow link and a crash 7 s later, a majority blocked up to 19,755 volumes
for over 5 s past their deadlines, and at most 9.2 s. Sending 12 pending releases with each renewal did not help. A renewal would have to carry a bitmap of its group's
remaining terms, for which a member must learn each term's index with its attachment. That was not built.
