# Bug 117: responses that default gRPC clients refuse

**Found by** an independent tester (a model).

**Symptom.** Within the documented limits, `Watch` and `Drain` responses exceeded the 4 MiB that gRPC clients accept by default. The drain
took effect although its caller got an error. The 1,025th `Watch` of one volume got HTTP 500.

**Cause.** Nothing bounded the size of a response, and the library's `ErrLimit` had no status code.

**Fix.** `Watch` splits a report into several messages, a page of `ListLeases` ends at the size limit, and `Drain` returns `kept_count` with as
many IDs as fit. `volease drain` fetches the rest. A service address has at most 128 bytes, so that the largest `Lookup` response fits.
The limit of `Watch` calls per volume is documented, and answers `resource_exhausted`.

**Tests.** `TestHandover/default_receive_limit`, `TestLargestUnaryResponsesFitDefaultReceiveLimit`, and `TestWatch`.

**Cost.** A client that had raised its receive limit needs `ListLeases` for kept volumes beyond 4 MB of IDs: 5,000 of the longest, or about 80,000 typical ones.
