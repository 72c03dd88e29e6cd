# Bug 987: `cluster recover` missed a server that had the new addresses

- **Found by:** an independent tester (a model), after the fix of [bug 981](bug-981-recovery-misses-running-servers.md).
- **How it showed:** A server got the addresses before the new acceptors started. A recovery from an old backup followed within a minute, and 5 of 5 volumes had two primaries.
- **Cause:** The server repeated a refused request after 60 s, and the recovery waits for 5 s. Also, an acceptor kept only the highest version, so its expiry hid a lower one.
- **Fix:** A server tries up to 16 unlisted seeds every 5 s, and omits each for a minute after it has accepted a connection. An acceptor keeps each version until it expires.
  Waiting for a minute in the recovery would prolong every outage that needs one.
- **Test:** `TestRecoveryHearsServerAfterRestartOfNewAcceptors` and `TestLowerRequesterVersionOutlastsHigherOne`.
- **Cost:** One failed connection per retired seed every 5 s. A running seed that is a host name gets one connection a minute from each server, which opens at most two in 5 s.
  [Bug 972](bug-972-recovery-after-acceptor-restart.md) has replaced this schedule.
