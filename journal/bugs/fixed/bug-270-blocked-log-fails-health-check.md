# Bug 270: a blocked standard error stopped a healthy command

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** The standard error of `volease run` was a full pipe, and `--health-check` wrote one line to it. The command was stopped after `--health-timeout`. A silent check, or none, was not affected.
- **Cause:** Checks inherited the wrapper's standard streams.
- **Fix:** The check runner gets `/dev/null` and a pipe. The wrapper copies that pipe to its standard error through a bounded queue, and drops the excess.
- **Test:** `internal/frontend/supervisor`: `TestChecksFinishWhileStandardErrorIsUnusable`.
- **Cost:** Reasoned: two goroutines, two descriptors and at most 256 KiB. A check's output is lost beyond 64 queued reads, or if it is still queued when the wrapper exits.
