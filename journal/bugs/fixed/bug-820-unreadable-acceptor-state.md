# Bug 820: an unreadable leftover kept an acceptor from starting

- **Found by:** the developers' sweep for the acceptors' part of bug 700, which an independent tester (a model) found in package `replica`.
- **How it showed:** The sweep zeroes, flips, truncates and makes unreadable each sector of `acceptor.state`, of its `.next` and `.previous` at the steps
  of an interrupted write, and of a legacy `cluster.map`. No case panicked or returned an earlier state under the same directory ID, because one SHA-256
  covers each file. Two cases were wrong: an unreadable `.previous` stopped the start although the state was intact, and the refusal for an
  unreadable state file gave no remedy.
- **Cause:** `Open` always read the replaced file, to decide whether to truncate it.
- **Fix:** It reads that file only if another hard link shares it. The refusal says to repair the disk or to empty the directory.
- **Test:** `TestDamageToAnySectorIsDetected` in `internal/node/acceptornode`. It imitates a bad sector by a file whose first read gives `EIO`.
- **Cost:** None.
