# Bug 122: `volease run` kept the lease of a stopped or hung command

**Found by** an independent tester (a model).

**Symptom.** The volume had a holder that served nothing, and no standby took over.

**Cause.** The wrapper renewed for as long as the command existed.

**Fix.** A command that a signal has suspended for `--health-timeout` (10 s) is ended, and the lease is released. Only the command's own protocol can show a hang, so that needs `--health-check`.

**Tests.** `TestRunSupervision`: "suspended command", "briefly suspended command" and the health check cases.

**Cost.** A command that is suspended on purpose loses its volume, unless `--health-timeout` is 0.
