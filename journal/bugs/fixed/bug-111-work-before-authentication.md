# Bug 111: a replayed header and forged reader IDs cost memory and time

**Found by** an independent tester (a model). One recorded push header made acceptors buffer 16 MiB per connection until they died. Datagrams with varying
reader IDs stopped a server's acquisitions and lookups.

**Cause.** An authentic header was valid at every acceptor, any number of times. A datagram's key was derived, with many allocations, and cached before its tag
was checked, and a full cache was emptied.

**Fix.**

- A push's nonce starts with its target, and an acceptor remembers nonces. It reads a body only for the first use of a header for its own incarnation, and four at a time.
- Other requests are refused when they repeat too. One that was recorded at another acceptor is served once: it only reads, or hints at a map version that a member did report.
  A challenge would exclude that too, at one more round trip for every call.
- The tag of an unknown peer is checked without allocation, and the key is cached only afterwards. The derivation itself cannot be avoided: the tag depends on it.
  A full cache evicts one entry.

**Tests.** `TestReplayedHeaderIsRefusedBeforeItsBody`, `TestWrongTagAllocatesAndCachesNothing` and `TestReadersBeyondCacheLimitAreAcceptedAndEvictOneStateEach`.

**Cost.** Up to 131,072 nonces per acceptor, a few MiB. A datagram from a cached peer takes one more comparison. `BenchmarkOpenWrongTagOfUnknownReader` took 1.3 µs on an AMD EPYC with SHA extensions.
The push of an older build is refused.
