# Bug 198: standby checks failed, or took 3 s, during `map apply`

- **Found by:** an independent tester (a model).
- **How it showed:** While three of five members were replaced, `ConfirmStandby` denied a healthy standby in 72 of 17,369 calls, and `Transfer` in 18 of 5,100. A few calls took 3 s. `27295ca` had no failure in 50,802.
- **Cause:** A check ended once its denials blocked either member set, and the joining members deny until the standby has fetched the map. A running check also ignored a new configuration: it kept the former member indexes, and its request for a removed member was cancelled and not replaced.
- **Fix:** A denial needs a majority of each member set. A new configuration discards a check's denials and repeats its requests.
- **Tests:** `TestStandbyConfirmsBeforeItRegistersAtJoiningMembers`, `TestStandbyCheckSurvivesRemovalOfFirstMember`. The tester's script now has no failure in 51,801 confirmations and 5,597 transfers.
- **Cost:** By reasoning, a denial in a joint cell waits for the slower member set.
