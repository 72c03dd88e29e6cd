# Bug 171: a standby recovered slowly after a long queue had gone

- **Found by:** the simulation of `scenarios/slow-links.yaml`, after the fix of bug 170 had shifted it.
- **How it showed:** A standby's link of 16 kbit/s with 3 s of queue was repaired. It got promises from all members 0.2 s later, but proposed nothing for a second, and the releaser won again.
- **Cause:** A probe costs more tokens the longer the peer's last round trip was, up to 15. That round trip was outdated, so each probe delayed the next by up to 0.6 s, although it was answered at once.
- **Fix:** A timely answer refunds what its probe cost beyond one token.
- **Test:** `TestTimelyAnswersToProbesRecoverAllPeersAfterLongQueue`, and the scenario.
- **Cost** (by reasoning): None while answers are late or missing.
