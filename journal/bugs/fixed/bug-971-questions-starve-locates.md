# Bug 971: questions about hot volumes starve all locates

- **Found by:** a developer (a model), who counted the state of each call that timed out in `retry-storm`.
- **How it showed:** A VM process sent 62 locates in 4 s, and 31,000 calls timed out with their first locate still queued. The retries then outlasted the surge.
- **Cause:** Questions to holders had strict priority. Hot volumes and dead holders kept that queue from ever emptying, with one entry per datagram.
- **Fix:** While answers are timely, the locates of a call that is already late go first (`resolver.askMembers`). [The alternatives](../../decisions/lookups-on-saturated-cpus.md#locates-in-a-retry-storm) harm narrow links.
  With slow answers the priority is unchanged, because the client could not confirm what it locates.
- **Test:** `TestLocateOfLateCallPassesQueuedQuestions`, and its mutant.
- **Cost:** None measured. `overload-lookups` has 7,433 and 7,597 answers a second, against 7,128 and 8,254.
