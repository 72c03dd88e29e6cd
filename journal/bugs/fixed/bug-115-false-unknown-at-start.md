# Bug 115: new clients said "unknown", or did not start

- **Found by:** an independent tester (a model).
- **How it showed:** With an outdated `map_file` lookups failed, and with a truncated one `Open` did. A new watch of 200,000 held volumes first reported up to 93% as unknown.
- **Cause:** A query kept its old cell, and took former members' answers for a vacancy. `map_file` had no fallback. The watch's queries spent their timeouts in the send queue, and their hedges made it longer.
- **Fix:** A new map restarts the queries, which wait for one that is announced. A search asks unknown seeds early. `Open` falls back to `acceptors`. At most 4,096 new or refreshed watches expect a reply at a time; none of the 200,000 was then unknown in three runs.
- **Tests:** `TestFirstLookupFindsHolderAfterAllKnownAcceptorsWereRetired`, `TestAcceptorsWithNewerMapDoNotProveVacancy`, `TestOpenAsksAcceptorsIfMapFileIsUnusable`, `TestLargeNewWatchReportsNoHeldVolumeAsUnknown`.
- **Cost:** While a client cannot fetch an announced map, "unknown" takes the whole timeout. The first answers of a large watch have no time bound.
