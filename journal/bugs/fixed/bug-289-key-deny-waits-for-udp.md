# Bug 289: `key deny` waited for UDP probes although it changes no cell

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** During a joint version, on an admin host without a UDP path to the acceptors, `key deny` exited with 1 after 60 s. The exclusion was in effect.
- **Cause:** A regression of the fix of bug 269. The last step of every command required a majority that passes the UDP probe. The replacement of the signing key shares that step.
- **Fix:** Only the commands that apply or abort a change require the probe in that step. Every command still withholds a joint version that no acceptor has, while its new members fail the probe.
- **Test:** `internal/membership/reconfig`: `TestVersionWithoutCellChangeNeedsNoUDP`. `TestDenyWithoutUDPWithholdsUnstartedChange` covers the check that remains.
- **Cost:** None.
