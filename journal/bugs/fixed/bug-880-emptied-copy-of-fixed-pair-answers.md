# Bug 880: the API told an emptied copy of a fixed pair to confirm a stale one

- **Found by:** an independent tester (a model), by reading. It was not run.
- **How it would show:** The current copy of a pair without copy IDs is emptied, and the cell has lost the generation. The emptied copy answers a peer question with (0, 0), so the stale copy wins.
- **Cause:** `agent.proto` and `Replica.AskPeer` said that a copy without a generation answers (0, 0). That is safe only with copy IDs, because an emptied copy then has a new one.
- **Fix:** Both, and the guide, now say that such a copy must not answer.
- **Test:** None. The fault was in the contract: the agent cannot tell this answer from that of a new volume's first copy.
- **Cost:** A client that followed the earlier text must be changed, or use copy IDs.
