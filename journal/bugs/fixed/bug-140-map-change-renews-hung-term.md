# Bug 140: a new map renewed a term whose keep-alive had lapsed

- **Found by:** an independent tester (a model).
- **How it showed:** The volume moved up to one interval later. It was never released.
- **Cause:** Only ticks and steps checked the terms, and not the renewals after a new map or session.
- **Fix:** Those check them too.
- **Tests:** `TestChangeOfCellDoesNotRenewHungTerm`.
- **Cost:** One scan of the monitored terms per map or session.
