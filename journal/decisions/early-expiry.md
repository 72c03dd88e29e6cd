# Early expiry, and the takeover that follows

## Ending the records

A report can free 2,000 records per server, and a rack's reports arrive within 100 ms. The prototype visited each record at once.

Instead, a report only marks the owner's groups, and a marked group's expiry overrides those of its records. So all are free at once, for work that is proportional to the
groups. The code that ends due groups then pushes the promises, for 4,096 records per iteration. Had the expiry itself waited for that code, a delayed renewal
in between could have moved a record into a new group with its old expiry.

## The burst

Simulated pod of 200 servers with 1,000 primaries each, in which one rack of ten loses power: 23,613 takeovers, one deterministic run each, in ms.

| Change | Generations: lag p50, p99 | Freeze p99 | Without: lag p50, p99 | Freeze p99 |
| --- | --- | --- | --- | --- |
| None | 114, 276 | 900 | 60, 262 | 776 |
| A report frees the window slots of the pushes to that owner | 67, 175 | 714 | 60, 262 | 776 |
| Also, the reserves take part at once | 12, 69 | 634 | 10, 116 | 752 |

We had expected the members' CPUs to be the limit, but the traces showed two waits.

- The dead servers were also standbys. Their primaries advanced the generation 250 ms after the fault, and the members pushed 67,000 refusals to them. Those filled each
  window until they timed out, with the promises behind them.
- With plain leases, a standby has 10 s to notice that an active member (R12) died with the rack. Now it has not noticed, gets two promises, waits a review
  interval, and asks the reserves with a prepare per volume.

Using the reserves costs five proposes instead of three, but saves those prepares. Behind a bottleneck of 60,000 datagrams a second per rack, with 800 servers and 41,293 takeovers,
the median lag rose from 150 to 159 ms, and its p99 fell from 382 to 243 ms. The fleet sent the same number of datagrams.

At full scale, in the simulator, on other seeds before and after both changes:

| Scenario | Takeovers | Lag p99 | Freeze p99 | Longest freeze |
| --- | --- | --- | --- | --- |
| `rack-with-generations`, before, and before pushes to watches | 146,576 | 531 | 1,118 | 1,260 |
| The same, after | 167,829 | 165 | 890 | 1,024 |
| `rack-per-pod`, after | 198,447 | 196 | 648 | 916 |
