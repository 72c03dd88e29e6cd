# Bug 871: a stateful firewall on a VM host drops the pushes to idle watches

- **Found by:** an independent tester (a model).
- **How it showed:** With a flow timeout of 30 s and no fault, 22 to 43 of 120 reports of a new holder took over 1 s, and up to 2.9 s. With Linux's default timeouts that needed one paused acceptor.
- **Cause:** Only the path probe keeps the flow to a member open, every 20 renewal intervals. Linux keeps a flow with one exchange for 30 s.
- **Fix:** A client with watches probes the lookup port of its wait members before that has been idle for 28 s (`maxFlowIdleTime`).
- **Test:** `TestIdleWatchKeepsFlowsOpen`.
- **Cost:** With the default timing, one more empty exchange per 49 s with each such member. A flow timeout of under 28 s still drops pushes.
