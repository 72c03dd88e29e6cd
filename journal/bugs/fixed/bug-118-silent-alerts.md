# Bug 118: documented alerts stayed silent

- **Found by:** an independent tester (a model).
- **How it showed:** Repeated outages left leases 1.7 s, and the margin stayed healthy. An agent's crash and an acceptor's crash loop raised no alert. An agent's own stall raised the alert that blames its client.
- **Cause:** A margin counted only after a renewal with the full duration, which a term that is recovering does not get. A crashed agent loses its counters. Each missed scrape restarted an alert's `for`.
- **Fix:** A margin counts from a group's first full renewal on. `VoleaseHolderFailed` rests on the expirations that a majority of acceptors saw, and `VoleaseNodeRestarting` on the start times. The rules for readiness and margin look back over missed scrapes.
- **Test:** `test/protocol`: `TestRenewalMarginIncludesRepeatedOutages`. `test/operations`: `TestAlertRules`.
- **Cost:** One more series per cell and per server with expired leases. The two rules resolve 1 to 2 minutes later.
