# Bug 703: acceptors from before a key rotation voted under their old map

- **Found by:** an independent tester (a model).
- **How it showed:** Three acceptors and a server were rolled back to block snapshots from before a move and a key rotation. The volume had two
  primaries without any network fault.
- **Cause:** An acceptor could learn of a later map only through its keyring, although a map proves itself by its signature. Nothing made its first
  vote depend on what its peers said, either: it took the first newer map of one fetch, and voted on if that fetch failed.
- **Fix (M10):** A starting acceptor compares versions with all its peers and 16 other acceptors at once.
  - If one rejects its key, it fetches that peer's map without a key, and adopts it if the signature and the chain are right. The rejection itself has
    no effect, so neither a stranger nor a misconfigured peer can stop a vote. The periodic comparison does the same.
  - If one announces a later version of its chain during the restart wait, it casts no vote until it has that version. This covers a replaced signing key.
  - Directories from before the migration (bug 501) compare versions in the same way.
- **Rejected:** Abstaining while peers reject the key. A rejection has no authentication. With a threshold of one, a wrong keyring on one host freezes
  a pod after a power loss. With a majority, three rolled-back members of a cell of five still vote.
- **Test:** `TestNodeWithRemovedKeyLearnsLaterMap`, `TestNodeThatCannotVerifyLaterMapVotesOnlyInUnchangedCells`, `TestMajorityFromBeforeMigrationLearnsLaterMap`,
  `TestMisconfiguredPeersStopNoVote` and `TestKeylessMapIsOnlyForAcceptorsWithAncestor` in `internal/node/acceptornode`.
- **Cost:** One more TCP exchange per peer at each start. `GET /v1/keyless-map` gives the signed map, which has no secret, to the IP address of a
  current or retired acceptor that names the hash of an ancestor. Acceptors of `d0ca6e42` do not serve it. An acceptor that missed the replacement
  of the signing key no longer votes after a restart; [bug 910](bug-910-announced-map-freezes-pod.md) limits that to changed cells.
- **Still open:** acceptors that get no such answer in time ([bug 821](../open/bug-821-isolated-rollback.md)).
