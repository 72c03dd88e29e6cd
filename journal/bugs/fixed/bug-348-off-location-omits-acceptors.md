# Bug 348: the recovery of bug 319 refused `--off LOCATION`

- **Found by:** an independent tester (a model).
- **How it showed:** The signing key and all acceptors were lost, one of them joining or in no cell. `signing-key use --store-is-current --off p0` refused, and 0 of 50 volumes recovered. A list of names worked.
- **Cause:** A selector that matches a member omits such acceptors, because a running replacement may share the location. `checkSigningKeyIsTrusted` required every acceptor in `--off`.
- **Fix:** It requires the cells' current members, and names one that is missing. Any other silent acceptor is treated as it is when one acceptor answers.
- **Test:** `internal/node/acceptornode`: `TestSigningKeyReplacementNeedsNoStatementForAcceptorsInNoCell`.
- **Cost:** By reasoning: a joining acceptor that is only partitioned, and does not trust the new key, needs that setting and an empty state directory afterwards.
