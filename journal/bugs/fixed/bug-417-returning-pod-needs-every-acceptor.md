# Bug 417: an interrupted return of a retired pod needs all its acceptors

- **Found by:** an independent tester (a model), who tested the fix of bug 368.
- **How it showed:** The return was interrupted at `wait`, and one of the pod's acceptors crashed. The next `map apply` stayed at `verify` and advised `--off`,
  which it refuses for an acceptor in the topology.
- **Cause:** A regression of that fix. Every acceptor of an inactive pod counted as announced, although no version can add a home that the map already has.
- **Fix:** They count only if their pod lacks its own home, or that of its pair with another listed pod. A pod that returns after another was added lacks one, so all its listed acceptors must still answer.
- **Cost (reasoned):** None.
- **Test:** `internal/membership/reconfig`: `TestReturningPodNeedsEveryAcceptorOnlyIfItLacksHome`.
