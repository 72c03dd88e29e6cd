# Bug 249: `map apply` never passed `copy` on a narrow link to the admin host

- **Found by:** an independent tester (a model). A regression of the fix for bug 194.
- **How it showed:** With 50,000 generations and 1 Mbit/s, the replacement of one of five members failed every 30 s until `--timeout`.
- **Cause:** Client and acceptor limited each transfer to 30 s in total, and the client waited only 5 s for a response while its import was still in the send buffer. Each pass discarded the completed exports.
- **Fix:**
  - Transfers of generations have idle timeouts. The acceptor acknowledges the parts of an import with status 102.
  - Each pass first reads a digest per cell of the volumes that each old member knows.
  - An export is kept until its digest changes or a new incarnation is named. Every export that is used thus still follows the naming of each importer (G6).
- **Tests:** `TestGenerationTransferTimesOutOnlyWithoutProgress`, `TestCopyWaitsForMemberThatCompletesKnowingMajority`, and a mutant.

| 50,000 generations, 1 Mbit/s, one run each | Duration of `map apply` |
| --- | --- |
| One of five replaced, download limited | Under 90 s with the set-up; before, it never ended |
| Three of five replaced, download limited | 46 s |
| Three of five replaced, upload limited | 47 s |

## Cost

One more call and one more scan per old member and pass. A copy takes about 20 bytes per volume and member in each direction, and `--timeout` must cover it.
An acceptor keeps the connection of a client that stops reading an export for 5 minutes instead of 30 s.
