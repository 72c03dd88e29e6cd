# Bug 871: a stateful firewall on a VM host drops the pushes to idle watches (open)

- **Found by:** an independent tester (a model).
- **How it shows:** With a flow timeout of 30 s and no fault, 22 to 43 of 120 reports of a new holder took over 1 s, and up to 2.9 s. With Linux's default timeouts that needed one paused acceptor.
- **Cause:** Only the path probe keeps the flow to a member open, every 20 renewal intervals. Linux keeps a flow with one exchange for 30 s.
- **Fix:** Not tried. A probe every 18 s would triple those of 60,000 VMs, so it should go only to the members with waits.
- **Test:** `TestIdleWatchKeepsFlowsOpen` marks it.
