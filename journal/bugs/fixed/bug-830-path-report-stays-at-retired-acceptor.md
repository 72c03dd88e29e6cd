# Bug 830: a client's path report stays at a retired acceptor

- **Found by:** a developer (a model), while it tested the fix of bug 713 with a lookup client on real processes.
- **How it showed:** `status` said `ok`, although the client could not reach a member.
- **Cause:** A client kept sending its report to the acceptor that had last taken it, or to a seed, even if the map no longer listed that one. Surveys read only listed acceptors.
- **Fix:** Reports go only to acceptors of the client's map, and are sent again when their receiver leaves it.
- **Test:** `TestPathReportLeavesRetiredAcceptor` in `test/generations`.
- **Cost:** None.
