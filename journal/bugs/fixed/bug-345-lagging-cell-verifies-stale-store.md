# Bug 345: one lagging cell disabled every check of a restored store

- **Found by:** an independent tester (a model).
- **How it showed:** Cell B was off while the members of cell A were replaced. B returned and A's retired members restarted empty, partitioned from the new ones. `map push` from a restored
  store gave every volume of A two primaries, although `map_file` and the seeds had the later version. `key deny` refused, but had pushed by then.
- **Cause:** A majority of any one cell skipped the comparisons with `map_file` and the seeds, and the check of the origin. A cell's answers say nothing about other cells.
- **Fix:** `map_file` is compared before every push and commit, and the seeds before a procedure's first one, whatever the members answer. Confirmation is per cell: a push needs
  it from the cells of its targets, and a commit from all. Old members with a joint version do not confirm it, because they need not receive the final one.
  An unconfirmed copy needs `--store-is-current`, which every committing command now accepts. etcd, which cannot notice a restore, needs answers from the cells that a commit changes.
- **Test:** `internal/node/acceptornode`: `TestOneCellDoesNotVerifyStoreForAnother`, `TestConfirmedStoreIsComparedWithSeeds`, `TestOldMembersDoNotVerifyJointVersion`, `TestStoreIsUsableWhileOnePodIsDown`.
- **Cost:** By reasoning: a command, or a pass of `map push --follow` that pushes, downloads the seeds' maps, and waits for the timeout of a silent seed outside the map.
  While a cell has no majority, the first commit of a restored file store needs the statement. With etcd, so do the replacement of a cell without a surviving member,
  and `map abort` of a joint version whose new majority is down.

etcd and an original file store still push to a wiped cell, and commit while another cell is down, if nothing reachable contradicts them. That remains [bug 65](bug-65-restored-state-and-false-off.md).
