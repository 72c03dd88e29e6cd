# Bug 168: a blocked log froze a volume with two copies

- **Found by:** an independent tester (a model).
- **How it showed:** A copy whose standard error was a full pipe won the lease, renewed it without serving, and ignored SIGTERM. A connector in that state never followed a new primary.
- **Cause:** Package `replica` and the connector logged on the path of a term or a request.
- **Fix:** `replica.Open` queues log records as `volease.Open` does, and the connector logs from another goroutine. The example also survives a closed standard error.
- **Test:** `TestBlockedLoggerDelaysNoTermOrWrite`.
- **Cost:** One goroutine per copy. A blocked logger loses records.
