# Bug 62: a restarted acceptor did not vote without TCP to its peers

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** It stayed in `catching-up`, although a server reached a majority of the cell.
- **Cause:** C4 required a comparison with a majority after every start.
- **Fix:** Only a provisional directory needs it. Any other has every version that it ever confirmed, unless it was restored, and the barrier's
  majority plus one already allows for one such member. The comparison did not protect against more: stale members that are a majority confirmed each other.
- **Test:** `internal/membership/reconfig`: `TestRestartedMembersVoteWithoutReachingEachOther`, and the random schedules with restored directories.
  `internal/node/acceptornode`: `TestRestartedNodeVotesWithoutTCP`.
- **Cost:** None. An acceptor with an empty disk still needs its peers or a push, because it cannot know which cells it is in.
