# Bug 724: the floors of single volumes stalled all peers of a restarted acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** With 1 million volumes that had had a minimum token above 2^52, each restart of an acceptor delayed an unrelated release and
  acquisition by 1.4 s. With 2 million it was 2.5 s, and one restart ended 403 leases with fast failover.
- **Cause:** `GetFloorReport` copied all floors in one task of each peer's event loop, and the reader inserted them in one task.
- **Fix:** The report only says that there are such floors. The reader fetches them as recovery pages without cells, 2,048 per task, and its first
  vote waits for as long as the pages of a peer's first read keep arriving. Leaving the floors to the recovery pass would be simpler, but that
  begins after the first vote, so a token could fall. A reader of release `d0ca6e42` still gets all floors in the report, which is assembled page
  by page. The report of such a peer is inserted page by page.
- **Test:** `internal/node/acceptornode/floor_test.go`, and `TestFirstVoteWaitsForLastPageOfVolumeFloors`.
- **Cost:** With very many floors the first vote is later than the end of the restart wait. That wait had no total limit, which caused
  [bug 886](bug-886-slow-peer-delays-first-vote.md). `GET /v1/floor` has a new parameter and a new field.
- **Limits:** An acceptor of release `d0ca6e42` still stalls itself. A joint cell still repeats the read, and a deletion frees no floor.
