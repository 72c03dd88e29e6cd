# Bug 1220: the advice for a served pod gave an idempotency key a second ID

- **Found by:** an independent tester (a model).
- **How it showed:** With `served_by: {pd: pa}`, `d0ca6e42` derived an ID for `pb/r1`, `pc/r1` and `pd/r1`. After the upgrade, the error and the changelog said to replace the last
  by `pa`. That gave another ID, and two servers held the volume.
- **Cause:** The home is that of the first two serving pods of the sorted locations. The replacement changed their order.
- **Fix:** The error names the pods of the home that `d0ca6e42` selects, as a replacement for all locations. The order of two pods does not matter.
  The list with one replaced location is a valid input of both releases, so its ID has to stay.
- **Test:** `TestLocationsInErrorGiveIDOfEarlierRelease`. The tester's script gives equal IDs when it follows the error.
- **Cost:** None. No accepted input has another ID.
