# Bug 72: a relay's death made watches report "unknown"

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** After a pod's relay died, watches of healthy holders were unknown, with gaps of 12 s.
- **Cause:** Not traced in the first engine.
- **Fix:** In the second engine a watcher without a report asks each holder, which names its next relay; see [lookups.md](../../../docs/design/lookups.md).
- **Test:** `test/lookup`: `TestDeathOfRelayDelaysNoAnswerBeyondBound`.
  On real processes, no watch of a healthy holder was unknown in five runs, in each of which another of a pod's five racks lost power.
- **Cost:** Up to two direct confirmations per watcher and holder.
