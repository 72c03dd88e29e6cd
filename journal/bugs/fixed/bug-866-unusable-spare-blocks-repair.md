# Bug 866: one unusable spare blocks the replacement of a dead acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** The planned spare had its UDP ports firewalled. The dead member was excluded, but stayed in its cell, beside three healthy spares.
- **Cause:** A repair was planned again only without the acceptors that did not answer on TCP, but a wave refuses a joining member for any problem.
- **Fix:** It is planned without every acceptor that cannot vote, or whose join has timed out.
- **Test:** `TestRepairSkipsUnusableSpare`.
- **Cost:** The cell changes again once the planned spare works.
