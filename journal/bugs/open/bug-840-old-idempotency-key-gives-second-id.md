# Bug 840: an idempotency key of `d0ca6e42` gives a second ID after its pod has gained acceptors (open)

- **Found by:** a developer (a model), as the rest of [bug 704](../fixed/bug-704-idempotency-key-gives-second-id.md).
- **How it shows:** A program of `d0ca6e42` creates a volume with a key, in a pod without acceptors. That pod gains acceptors, and the same call is repeated. It gives another ID, and so a second lease.
  `volume create` refuses that if the inventory has the name.
- **Cause:** The first ID has the home of the pod that served its location. No map records that the pod was served.
- **Why no fix exists:** The later map equals that of a pod that always had acceptors, where the same call must keep giving the ID with the pod's own home. A new map format could record the fact only
  for pods that gain acceptors after the upgrade. [The decision](../../decisions/derived-volume-ids.md) has the options.
- **Considered again:**
  - A refusal. `Map.Pods` and `Map.Homes` grow in the same order whether a pod was served or is new, so it would have to cover every pod that was added later. Keys
    that are valid there would then have no location that gives their ID.
  - A lookup of the ID in each other home. The acceptors forget a volume without a holder, and a creation is usually repeated before its first grant.
- **Test:** `TestKeyOfEarlierReleaseKeepsItsIDAfterPodGainsAcceptors` marks it.
