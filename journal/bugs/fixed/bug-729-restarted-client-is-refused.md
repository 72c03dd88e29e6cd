# Bug 729: a restarted client with 120,000 leases was refused for 10 s

- **Found by:** an independent tester (a model).
- **How it showed:** After the crash of a sole writer, the agent held nothing, but refused the last 40,000 volumes of its successor for 10 s.
- **Cause:** The limit counted ended claims, which the agent keeps for a keep-alive timeout to report their reason. It also counted the suspended standbys of an absent client.
- **Fix:** Neither counts. If the table needs their entries, it forgets ended claims first, and then suspended standbys.
- **Test:** `TestClaimsOfFailedClientYieldToNewClaims`.
- **Cost:** At the limit, a client that returns can get `REASON_UNKNOWN_LEASE` for an ended lease or a suspended standby, and must acquire it again.
