# Bug 782: after `key deny`, the metrics blame every member's firewall

- **Found by:** an independent tester (a model).
- **How it showed:** The expression of `VoleaseMemberUnreachableForClients` stayed true, and `status` named no port.
- **Cause:** The denied server reported the members that drop its datagrams. Only `status` filtered such reports.
- **Fix:** `Handler.ListPathReports`, which the metrics and `status` both read, omits them. A denied credential cannot send one (bug 714).
- **Test:** `TestPathReportOfDeniedServerIsNotListed`.
- **Cost:** None.
