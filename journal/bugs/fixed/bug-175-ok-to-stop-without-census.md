# Bug 175: `ok-to-stop` overlooked a holder that needed a member without a census

- **Found by:** an independent tester (a model).
- **How it showed:** A holder was cut off from two members, and the admin host lacked UDP to a third. `ok-to-stop` approved that third one, and 50 of 50 leases expired.
- **Cause:** Only ready members give a census. The other four showed no majority for the holder, so its unreached members were not noted.
- **Fix:** For that question, a member without a census counts towards the holder's majority. The lease counts of `status` are unchanged.
- **Test:** `internal/node/control`: `TestStopNeedsMajorityForEveryHolder`.
- **Cost:** While members lack a census, a record that the other members no longer have can make `ok-to-stop` wait until it expires.
