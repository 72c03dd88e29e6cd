# Bug 1161: a large watcher in a crash loop could fill an acceptor's wait table

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** Only in unit tests. On real processes, 68 restarts of a watcher of 200,000 volumes delayed no report.
- **Cause:** The waits of a dead client stayed for 21 minutes. At 8,388,608 waits, the table refused even the renewal of an existing one.
- **Fix:** A full table refuses only new waits. From half of `maxWaits` or `maxWaitingClients` on, the sweep probes silent clients as in
  [bug 1160](bug-1160-exited-watchers-displace-live-watch.md). It runs 16 times as often while evicted clients have waits.
- **Test:** `TestHalfFullWaitTableEvictsSilentClient`, `TestWaitsOfEvictedClientAreRemovedPromptly` and `TestFullWaitTableRefusesOnlyNewWaits`. The last
  replaces a test that expected the refusal of a known client.
- **Cost:** None below 4,194,304 waits and 65,536 clients. Above, at most one exchange per client and 4.1 s.
- **Limits:** A client is not told of a refusal. Its watch has the relay's reports until the next registration.
