# Bug 860: a stopped `hosts restart agent` could not be repeated

- **Found by:** an independent tester (a model).
- **How it showed:** The command stopped at a volume without a standby. Each repetition failed at an earlier host, and a crash then froze 20 of 21 volumes.
- **Cause:** The host at which it stopped stayed draining, and so was no standby.
- **Fix:** The command ends that drain, also after an interruption. A second tester found that SIGHUP still skipped that; it is handled too.
- **Test:** `TestStoppedRestartLeavesNoAgentDraining`.
- **Limit:** After SIGKILL, or if ssh fails, the operator must run `volease drain --resume`.
