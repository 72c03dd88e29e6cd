# Bug 48: other requests cost an agent's leases

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** With 1,000 waiting calls on one gRPC channel, 187 leases ended. Leaked connections cost a lease, and 64 requests of 17 MB took 4.5 GiB.
- **Cause:** Go's default of 250 streams, a connection limit at which new connections waited, and decoding before any check of size.
- **Fix:** The stream limit exceeds the number of leases, the least useful connection is closed at the limit, and requests are counted before they are decoded. See [agent.md](../../decisions/agent.md#overload-by-other-clients).
- **Tests:** `TestOverload` and `TestConnectionsAreEvictedByClassAndAge`.
- **Cost:** One more pass over each request. Beyond 32 MiB of running requests, large ones get `resource_exhausted`.
