# Bug 500: an outdated topology file reverted another host's change

- **Found by:** a review of the map consensus (a model).
- **How it showed:** `map apply` on a second admin host undid a change and exited with 0, as in [bug 96](bug-96-advice-that-froze-volumes.md). A script that then stopped the retired acceptors stopped the cells' members.
- **Cause:** The earlier check compared the file with the host's `map_file`. It went with the map store, because a controller now keeps that file current.
- **Fix:** Each host records the topology that it last applied, and each one that it has proposed since. `map apply` refuses to change an acceptor or a setting whose declared state is in none of them. A deliberate revert on another host needs `--revert`. Two files on one host are not told apart, and a host without a record or a `map_file` knows the newest map.
- **Test:** `TestOutdatedTopologyRevertsNoChangeOfAnotherHost` in `test/runbooks`.
