# Bug 39: a deadline on the wrong clocks

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A client in a time namespace, which had unshared another for its children, got a deadline 100 s away on a 3 s lease.
- **Cause:** The agent compared `/proc/PID/timens_offsets`, which describes the namespace of the children.
- **Fix:** For each request, the agent compares both of the client's time namespaces with its own. Otherwise it sends only `validForMs`. See [agent.md](../../decisions/agent.md#time-namespaces-again).
- **Test:** `TestClients/time_namespace`.
- **Cost:** Two `readlink` calls per request. A client whose namespaces the agent may not read gets no absolute deadline.
