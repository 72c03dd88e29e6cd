# Bug 326: a former store ignored a `map_file` of the next signing key

- **Found by:** an independent tester (a model), in a unit test. A developer (a model) reproduced it on real processes.
- **How it showed:** A second admin host replaced the signing key and all acceptors, and copied its export to the first host's `map_file`. The retired acceptors
  restarted empty, partitioned from the new ones. `map push` on the first host succeeded, and 50 of 50 volumes had two primaries. With an unchanged key, it refused.
- **Cause:** `compareWithMapFile` verified the file with the command's signing key, and treated a failure as an absent file.
- **Fix:** The comparison can only refuse, so it checks no signature. That also covers a host whose `cluster_public_key` lacks the next key.
  `map export` of version 1, which no acceptor confirms, makes the same comparison, so that it cannot overwrite that file.
  A file that cannot be read or decoded still counts as absent (bug 65).
  The other two loads with only the signing key, in `checkExportTarget` and `checkReturningAcceptors`, are stricter after a failure, and keep that rule.
  An acceptor's unverifiable map already stops `compareWithSeeds` and that acceptor's start.
- **Test:** `internal/node/acceptornode`: `TestStoreIsComparedWithMapFileOfAnySigner`.
- **Cost:** By reasoning: a damaged `map_file` that still decodes stops commits, and pushes without a confirming majority, until it is replaced or deleted.
