# Bug 245: after a cell's restart, a token above 4.5e15 fell although the voters had its release

- **Found by:** an independent tester (a model).
- **How it showed:** A holder with the minimum token 5e15 released its expired terms during the restart wait of all five members.
  The standby's 40 tokens were 1.8e15. When it released them, it won about 30 again although the first server waited.
- **Cause:** A release raised only the counter that all volumes share, which ignores such a token. The members then ignored the end
  of each term with a lower counter, so its releaser did not yield (S3).
- **Fix:** The release of a term raises its volume's floor, as an acceptance does. Renewals are exempt from floors (R5), so a late
  release leaves a current term alone.
- **Tests:** `TestReleaseAfterCellRestartKeepsUnsharedTokenOrder`, `TestLateReleaseOfHigherTokenKeepsCurrentTerm`.
- **Cost:** A member that gets only the release also keeps that volume's floor and record until it restarts.
- **Limit:** If no release reaches the voters before the next grant, they have all forgotten the token, which is the
  [stated exception](../../../docs/design/guarantees.md#fencing-tokens).
