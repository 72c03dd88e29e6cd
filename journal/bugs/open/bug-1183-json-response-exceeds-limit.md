# Bug 1183: JSON responses of the agent exceed 4 MiB

- **Found by:** an independent tester (a model).
- **How it showed:** With 20,000 IDs, `Transfer` returned 4.5 MB, and `Lookup` with the longest names 5.0 MB. `ListLeases` and `Watch` could exceed the limit too.
- **Cause:** The limit is that of gRPC clients, and was computed for protobuf only.
- **Partial fix:** `ListLeases`, `Watch` and `Drain` count an upper bound for both encodings.
- **Still open:** A response with one result per ID cannot be split, and its JSON cannot shrink without other keys. Refusing such a request would
  break programs that send the documented 20,000 IDs, and a refused `KeepAlive` would cost their leases. `agent.proto` now states 1 KiB per ID for these
  responses in JSON, which is a weaker promise above 4,000 IDs and no fix.
- **Attempts:** The table has two smaller encodings. Numbers for enums would break programs that compare `state` with its name, and do not help `Lookup`, whose
  strings alone take 3.82 MB. Connect's Go client applies its limit after decompression, so gzip does not help either.
- **Tests:** `TestSplitResponsesFitDefaultReceiveLimitInBothEncodings` and `TestLargestUnaryResponsesFitDefaultReceiveLimit`, which is expected to fail in JSON, within 1 KiB per ID.
- **Cost:** A `Watch` of 20,000 volumes can take two messages instead of one, also with gRPC.

| MB for 20,000 IDs; the limit is 4.19 | Protobuf | JSON | Enums as numbers | gzip |
| --- | --- | --- | --- | --- |
| `Transfer` without standbys | 0.98 | 4.33 | 3.75 | 0.52 |
| `Lookup` with the longest names and addresses | 4.16 | 5.04 | 5.04 | 0.14 |
