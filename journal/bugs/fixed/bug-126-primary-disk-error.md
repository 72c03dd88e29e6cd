# Bug 126: a primary whose disk failed kept the lease

**Found by** an independent tester (a model). With a full disk under the example's primary, the volume froze beside a healthy, current secondary.

**Cause.** `Term.Write` only returned the error, and the connector repeated the write for ever. The copies also differed from then on.

**Fix.** A failed local write releases the lease at once, and `Copy.Run` returns the error. A local read or write that takes a lease duration releases it too.

**Tests.** `TestFailedLocalWriteYieldsToOtherCopy` and `TestHungLocalWriteYieldsToOtherCopy`.

**Cost.** A sole copy whose disk fails a write stops serving reads too, until it is restarted. Each request sets a timer.
