# Bug 503: an acceptor with a failed disk was never replaced, and `map apply` ignored exclusions

- **Found by:** a review of the map consensus (a model).
- **How it showed:** The acceptor followed no further map, but stayed in its cells. Separately, `map apply` exited with 0 while the cells lacked a declared acceptor that was excluded.
- **Cause:** The check that an acceptor answers no peer found it running. The comparison with the topology used the plan without the excluded acceptors.
- **Fix:** That check does not spare an acceptor that reports a failed write. `map apply` waits for an excluded acceptor, and readmits it as soon as it answers.
- **Test:** `TestNodeWithFailedDiskIsExcludedUntilApplyFindsItRepaired` in `internal/node/acceptornode`.
