# Bug 440: an expiry at a partitioned minority made the other members `refilling`

- **Found by:** CI. It is a regression of the fix of bug 410.
- **How it showed:** A holder could not reach two of five members, soon after the cell's start. `ok-to-stop` refused one of those two, and called the three others `refilling`.
- **Cause:** Only the two had logged an expiry, so the others counted as having missed an ended term, although they still got its renewals.
- **Fix:** A member that has renewed leases of that server in the cell has missed no expiry.
- **Test:** `test/operations`: `TestStopIsRefusedWhileHolderDoesNotReachMembers`, unchanged.
- **Cost:** By reasoning, bug 410 stays open for a member that has renewed other leases under that server's name.
