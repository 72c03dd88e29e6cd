# Bug 55: the recipes made a stale copy primary

**Found by** a check of the release with a two-copy store. A secondary that had missed writes returned, won with a higher token, and lost 64 of 64 blocks.

**Cause.** Nothing told a copy that it was stale. Generations close that, but the README's snippet and the Go guide still showed a plain `Acquire` for replicas.

**Fix.** The README's snippet uses package `replica`. The plain loops are stated to be for one copy on shared storage. The example also refuses a copy whose data
file is gone while its generation is left: as primary it would have truncated the other copy.

**Tests.** `test/snippets` compiles and runs every Go block of the documents; `TestReplicaSnippetGivesStaleCopyNoTerm` is this case. On real processes:
`TestNoAcknowledgedWriteIsLost` in `test/replicas`, and `TestCopyWithoutDataFileDoesNotCompete`.

**Cost.** A volume whose current copy is down stays frozen until that copy returns or an operator promotes the other.
