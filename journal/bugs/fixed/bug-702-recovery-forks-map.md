# Bug 702: `cluster recover` from a backup forked the map

- **Found by:** an independent tester (a model).
- **How it showed:** All acceptors were wiped, and the admin host came from a backup. The recovery exited with 0 and `status` said `ok`, but 50 of 60
  volumes stayed frozen. After a later move gave a cell the epoch that it had in the lost chain, one volume had two primaries. On Kubernetes the
  guide itself deleted the newest map, with the controller's `emptyDir`.
- **Cause:** A version number does not identify a map. Votes named a configuration by its epoch and members, which cover neither the chain nor the
  forwarding table. The recovery asked only acceptors, although servers also keep the map.
- **Fix** ([decision](../../decisions/forked-chains.md)):
  - An acceptor handles no request whose map hash contradicts its chain. If the server's version is later, the reply carries the acceptor's hash, and
    the server drops it if it contradicts its own chain.
  - Acceptors report such servers, so `status` is `degraded` and names them.
  - A recovery without a majority waits for one heartbeat, and refuses if a server has a later version. The error names that server.
  - A client whose chain the acceptors have left replaces its `map_file`, and works again after a restart.
  - The Kubernetes controller keeps its map on its node, and the guide copies it before a recovery.
- **Test:** `TestServerOfAnotherChainGetsNoLeaseUntilItRestarts`, `TestLookupClientWithLaterVersionOfAnotherChainReplacesMapFile` and
  `TestRecoveryRefusesMapThatIsOlderThanServers` in the root package.
- **Cost:** No change of a stored format. A reply to a server with a later map has up to 6 more bytes, in a field that `d0ca6e42` decodes. A recovery
  without a majority takes a renewal interval plus 1 s longer, mostly within the restart wait. A forked server loses its leases in the unchanged cells
  too. The Kubernetes controller runs as root without capabilities, like the other pods.

## What remains

- The side with the later version compares the chains. If that side runs `d0ca6e42`, only the epoch and the members are compared, as before.
  The same holds for two maps that are over 1,025 versions apart.
- The recovery hears only servers that hold or wait for a lease at a listed acceptor of this release.
  The others end up on the abandoned chain, and need the restart.
- A lookup client notices a fork only while its version differs from the acceptors'. Its answers stay correct, because holders confirm them.
- Acceptors of the abandoned chain that still run are [bug 822](../open/bug-822-false-recovery-statement.md).
