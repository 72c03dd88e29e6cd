# Bug 626: the status page called a held volume "without a primary"

- **Found by:** a trial of the README as a new user.
- **How it showed:** After `volume create` and an acquisition, the page's headline was "1 of 1 volumes have no primary", above
  "1 leases held". Without an inventory, the page recommended `volume list --without-primary`, which needs one.
- **Cause:** The headline is a controller's check, which is repeated every 5 to 30 s and is shown for up to 90 s. The other figures are
  at most a few seconds old, and only a footnote gave the check's age.
- **Fix:** The headline states the age. The page names the command only if some volume has no primary.
- **Test:** `TestVerdictStatesAgeOfInventoryCheck`.
- **Rejected:** The lease count cannot correct the check, because it includes volumes that are not in the inventory.
