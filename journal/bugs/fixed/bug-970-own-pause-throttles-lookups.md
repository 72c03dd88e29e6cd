# Bug 970: a lookup client takes its own pause for congestion

- **Found by:** a developer (a model), in a trace of the VM processes during a rack's failover on saturated CPUs.
- **How it showed:** After 480 ms without CPU time, a VM process sent 7 datagrams in the next 450 ms, with 485 calls of `WaitForHolder` and 1,000 lookups waiting. Its CPU was idle.
- **Cause:** All answers in its socket counted as late, so the credit refilled at three datagrams a second until one of those reached a live peer.
- **Fix:** In a client without claims, an answer to a request from before a pause is no round trip sample, and neither timely nor late (`Channel.ObserveResume`).
  Counting the late answers of one round trip once was discarded: it also slows the reaction to a full queue, and failed `TestCreditGrowsOnlyWithTimelyAnswers`.
- **Test:** `TestPauseOfReaderDoesNotThrottleIt`, and its mutant.
- **Cost:** A client that is paused in every round trip keeps its resting rate of 100 datagrams a second.
