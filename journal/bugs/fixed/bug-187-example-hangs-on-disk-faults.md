# Bug 187: the volume with two copies hung on further faults

- **Found by:** an independent tester (a model), while trying to break the fix of bug 144.
- **How it showed:** A primary on a stalled FUSE file system kept its lease beside a current copy. A read of a sole copy's bad block got no reply. A killed connector could not restart, and a read of 64 MiB failed.
- **Cause:** Each request asked the file system for the volume's size, outside the disk timeout. The connector repeated every failed read, kept its old socket, and passed on the extra byte that nbdkit asks for.
- **Fix:** The size is kept in memory. A sole copy's disk error reaches the VM, and a secondary's unreadable extent is overwritten. The connector removes a socket without a listener, and limits a read.
- **Tests:** `TestUnreadableBlockOfSoleCopyIsReportedToTheVM`, `TestKilledConnectorRestarts`. The stall and the large read were checked with the tester's scripts, and the secondary's extent not at all.
- **Cost:** None.
