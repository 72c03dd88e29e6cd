# Bug 40: an old observation looked fresh

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A `Watch` client that was stopped for 20 s then read a former holder with `ageMs: 26`.
- **Cause:** The age ended when the agent sent the message, and excluded its time in buffers.
- **Fix:** `askedAfterMs` counts from the client's request, so the client can bound the age on its own clock. See [agent.md](../../decisions/agent.md#buffered-observations).
- **Test:** `TestClients/buffered_Watch`.
- **Cost:** One field per observation. A client has to read it to benefit.
