# Bug 290: an abandoned lease kept returning to its holder

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Two servers asked for 1,000 volumes at once. Each holder abandoned its terms and competed again. It won 36 to 66 of them back, up to 35 times in a row.
- **Cause:** The loser of the race was demoted, and so sorted behind the last holder (S3). The expiry of a record without the full duration ended no demotion, because it could be a failed attempt. That included every term that ended while it ramped.
- **Fix:** Such an expiry ends the demotions if the grant is proven: by a renewal, or by the holder's next prepare, which reports the token. A failed attempt has neither, so failing candidates still stay behind the others.
- **Tests:** `test/protocol`: `TestDemotedStandbyPrecedesLastHolderOfShortTerm`, `TestExpiryOfRenewedShortTermRestoresRanks`.
- **Cost:** By reasoning, a candidate whose attempts always fail gets one more turn after a short term, as it already did after a long one.
