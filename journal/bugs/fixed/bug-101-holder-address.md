# Bug 101: lookup clients never learned a holder's new address

- **Found by:** an independent tester (a model).
- **How it showed:** They answered "unknown" for good.
- **Cause:** In the first engine, the cached address hid the cell's answer.
- **Fix:** The second engine takes the address from each reply to a locate.
- **Tests:** `TestLookupsFollowHolderToNewAddress`.
- **Cost:** None.
