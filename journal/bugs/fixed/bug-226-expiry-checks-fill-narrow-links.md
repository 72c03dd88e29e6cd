# Bug 226: the traffic of the expiry log filled narrow links

- **Found by:** an independent tester (a model).
- **How it showed:** With 5,000 vacant volumes, the acceptors filled their links of 1 Mbit/s for up to an hour. A healthy server on an acceptor's host lost its 1 s leases, and handovers took up to 1.8 s.
- **Cause:** The fix of [bug 207](bug-207-status-counts-minority-expirations.md) sent every vacancy to every peer again and again, 49 kB at a time.
  The copy of [bug 183](bug-183-new-members-omit-vacancies.md) had the same fault after a restart, with pages of 1 MB.
- **Fix:**
  - Members first compare a digest per cell (`POST /v1/expiry-digests`). A majority of equal digests confirms an entry.
  - Otherwise, a member queries the terms until a majority decides them. It repeats that only when a digest has changed, or the entry's age has doubled.
  - Digests, queries and copies share one pacer per acceptor: about 14 kB per exchange, and 50 kbit/s for both directions together. Bodies count more for a target with over four peers.
  - A large transfer above 2.7 Mbit/s shortens the next pause, down to the duration of the exchange. A fixed rate would let a rolling restart outrun the copy on any network.
- **Real processes** on links of 1 Mbit/s, one pair of concurrent runs each. The rates include the renewals:

  | Case | Before | After |
  | --- | --- | --- |
  | 5,000 vacancies: an acceptor's egress | 0.76 to 0.80 Mbit/s | 0.02 to 0.03 Mbit/s |
  | Healthy 1 s leases lost, of 100 | 100 | 0 |
  | Handovers of 300 volumes | 0.42 to 0.83 s | 0.10 to 0.13 s |
  | Restart with 2,000 vacancies: ingress, mean and highest second | 0.95 and 1.01 Mbit/s | 0.08 and 0.15 Mbit/s |

- **Tests:** `internal/node/acceptornode`: `expiry_traffic_test.go`. `test/protocol`: `TestEqualLogsNeedNoQuery` and `TestUnchangedDisagreementIsQueriedWithBackoff`.
- **Cost:** That copy took 88 s instead of 9 s. On fast links, a copy of 10,000 volumes takes about 4 s. A pass over the log runs every second instead of every 0.5 s.
- **Limits,** by reasoning:
  - On narrow links, a rolling restart that outruns the copies loses volumes from the count, up to all of them ([bug 227](../fixed/bug-227-restarts-outrun-paced-copy.md)). Each acceptor logs the end of its copy.
  - A false entry counts until its query. At 50 kbit/s, that is about 70 entries per second. A query cannot tell latency from transfer time, so that rate also applies above a round trip of about 15 ms.
  - A shaper with a burst above about 10 kB looks like a fast link until that is used up, so the mean rate is higher there. Each acceptor still has one large exchange in flight.
  - A query for the pages of a copy lists up to 4,096 cells, which adds up to 20 kB.
