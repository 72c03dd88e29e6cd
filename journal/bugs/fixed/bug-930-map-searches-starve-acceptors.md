# Bug 930: searches for a newer map keep starved acceptors saturated

- **Found by:** a developer (a model), with the fleet of [bug 720](bug-720-starved-host-collapses.md) after its fix.
- **How it showed:** All 20 acceptors shared one CPU, and needed 0.24 cores. They got 0.06 cores for 3 s, and then 1.5 times their need. All 200,000
  plain leases ended within 10 s of the trigger's start, and no lookup got an answer afterwards. With 100 starved servers on that CPU too, 46,813 and 46,887 ended.
- **Cause:** A server that finds a cell silent searches for a newer map over TCP, and the search asked up to 20 acceptors. So 400 servers opened
  up to 8,000 connections, again every 5 s. `net/http` took over a third of the acceptors' CPU time, and its goroutines competed with the event loop.
- **Fix:** A search that only a silent cell has caused tries no further address once three have accepted a connection. Dead addresses do not count, so
  replaced acceptors are passed as before. `VersionChecker` and the calls that need a newer map still search in full.
- **Test:** `TestFetchMapCountsOnlyRunningAcceptorsAsReached` covers the limit. Only real processes show the collapse, because the simulator charges nothing for TCP.
- **Cost:** If the first three running acceptors are hung or outdated, the newer map comes with a later search or version check, 3 to 5 s later (see [bug 989](bug-989-limited-search-ends-in-hung-pod.md)). Servers of `d0ca6e42` still search in full.

| Build | Leases lost | Unknown lookups 8 to 14 s later (%) |
| --- | --- | --- |
| With the fix of bug 720 | 200,000 | 100 |
| No searches at all | 0 | 0.9 |
| Three acceptors per search | 0; 0 | 1.2; 5.0 |
| The same, with 100 starved servers too | 0 | 0.8 |

Lookups miss the target of 1%: bursts of unknown answers recur for up to 10 s after the trigger, also without any search. That is [bug 1062](bug-1062-registrations-starve-acceptors.md).
