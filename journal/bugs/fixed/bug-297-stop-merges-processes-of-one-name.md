# Bug 297: A healthy process hid the failed paths of another with the same server name

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** One of two `volease run` processes on a host had no path to two of five members. `ok-to-stop` approved the stop of a third, and that process lost its lease.
- **Cause:** A census merged the path states and lease counts of all processes with one name.
- **Fix:** If a name has several active processes, the census also reports each separately. The survey checks the paths of each process with live leases.
- **Test:** `internal/node/acceptornode`: `TestStopNeedsMajorityForEachProcessOfOneName`.
- **Cost:** For a name with several processes, the census grows by one entry per process and cell (reasoned).
