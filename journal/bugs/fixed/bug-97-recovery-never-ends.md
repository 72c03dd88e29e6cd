# Bug 97: a repair failed during a change, and a returning acceptor never caught up

- **Found by:** an independent tester (a model).
- **How it showed:** `--off --force` for three dead joining members waited for ever. An acceptor that had been down while its peers were replaced stayed
  on its old map.
- **Cause:** `--off` ignored joining members. An acceptor fetched maps only from addresses that it knew.
- **Fix:** `--off` covers joining members that the topology has dropped, and the change is aborted first if they were a majority. Acceptors
  announce their version and address to their peers in turn.
- **Test:** `internal/membership/reconfig`: `TestLostJoiningMembersAreReplaced`. `test/runbooks`: `TestLostMajorityAmongJoiningMembers`. `internal/node/acceptornode`:
  `TestNodeWithoutKnownPeersIsToldOfNewerMap`.
- **Cost:** That of the announcements in [bug 65](bug-65-restored-state-and-false-off.md).
