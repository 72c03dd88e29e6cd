# Bug 352: `ListLeases` pages omitted held leases

- **Found by:** an independent tester (a model).
- **How it showed:** After a client restart, pages of size 1 had about half of 500 held leases.
- **Cause:** The page token was a volume ID, which a suspended claim and a held claim can share.
- **Fix:** The order and the token include the claim's sequence number.
- **Test:** `TestPagesIncludeEveryClaimOfVolume`.
- **Cost:** By reasoning, 8 bytes per claim.
