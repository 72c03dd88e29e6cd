# Bug 176: publishing a generation renewed another volume's hung term

- **Found by:** an independent tester (a model).
- **How it showed:** 37 of 40 leases were renewed up to 2.8 s after their keep-alive timeout, so their volumes froze that much longer.
- **Cause:** The renewal of one term renews its whole group (R10), and a group's terms were checked only before a round.
- **Fix:** A publication checks them too, and moves its term to a new group if another must not be renewed. The other single renewals follow a round within a round trip.
- **Test:** `TestPublicationDoesNotRenewHungTermOfItsGroup`.
- **Cost:** By reasoning, a publication reads up to 1,024 terms if any in its group has a keep-alive timeout.
