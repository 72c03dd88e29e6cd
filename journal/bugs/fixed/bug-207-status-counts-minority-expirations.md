# Bug 207: `status` reported expirations that never happened

- **Found by:** an independent tester (a model).
- **How it showed:** Three of five acceptors were cut off one at a time, while a healthy server released volumes. After partitions of 13 s, `status` showed 30 to 40 expired leases. After partitions of 41 s, it said "degraded", with 3 or 4 volumes without a primary.
- **Cause:** A member that was cut off logged all its records as expired, and kept them for an hour. `status` and the alert rules compare the members' counts, not their keys.
  The copy of [bug 183](bug-183-new-members-omit-vacancies.md) could spread such an entry to a majority.
- **Rule:** A log entry is one member's observation of a volume and a token. A term has expired if a majority of the cell has its entry. A volume has no primary while a majority has
  an entry without a later acceptance. A deliberate release and a later term each reach a majority, so no majority shares a false entry.
- **Fix:** Each member asks the cell about its entries (`POST /v1/expiries`): about an expiry until it is decided, and about a vacancy for as long as it lasts.
  - It counts an entry while more of the answering members share it than not. A tie suffices once a majority has shared it. A new entry counts until its first check, so that a failure shows at once.
  - It drops an entry if a majority has neither that nor a live record, or if the same ballot is renewed or deliberately released there.
  - A live record elsewhere only hides the entry. Dropping it would lose the vacancy when a holder that reaches three members loses one of them.
  - A member that has not finished its copy, or has another map, does not count as lacking an entry. Hidden entries are not copied.
- **Real processes,** with 10 s leases and one run each, as expired and without a primary:

  | Faults | True | Before | After |
  | --- | --- | --- | --- |
  | Three partitions of 13 s, 10 releases in each | 0, 0 | 20, 0 | 0, 0 |
  | The same with 41 s | 0, 0 | 20, 6 | 0, 0 |
  | Two members miss 10 releases, and a third restarts as they return | 0, 0 | 10, 10 | 0, 0 |
  | 30 vacant volumes are acquired and released during three partitions | 30, 0 | 30, 5 | 30, 0 |

- **Tests:** `test/operations`: `TestSuccessivePartitionsLeaveNoExpirations`. `internal/node/acceptornode`: `TestSurveyOmitsExpirationsOfSingleMembers`, which now waits for the checks. `test/protocol/census_agreement_test.go` has a trace for each part of the rule.
- **Cost:** No traffic without undecided entries or vacancies. Otherwise, see [bug 226](bug-226-expiry-checks-fill-narrow-links.md), which the first version caused.
  With 20,000 vacant volumes, an acceptor used 1.5 CPU-seconds in 30 s instead of 0.05 (one pair of concurrent runs on a busy machine). The interval keeps that rate about the same for larger logs.
  An entry takes 40 bytes and an index entry, and is kept for 5 minutes after the volume has a primary again. It counts towards the limit of 2 million for that time.
- **Limits,** by reasoning:
  - A false entry counts until the member's next check, and for as long as it reaches no other member. `status` shows that only if it holds for a majority at once.
  - If two members of five miss the end of a confirmed vacancy, and a third restarts before their next check, it copies that vacancy.
  - A vacancy that only a bare majority knew can be lost if one of them restarts before the first check, while the other members run ([bug 261](../fixed/bug-261-restart-before-first-expiry-check.md)).
  - Counts can be too low: [bug 225](../fixed/bug-225-missed-terms-lower-counts.md).
