# Bug 173: a releaser won again if it released at a map change

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** 5 of 15,346 handovers with 20 ms each way, each within 70 ms of the end of a map command. Four abandoned volumes also returned to their holder.
- **Cause** (reproduced in the simulator, not traced in those runs): The standby proposed in a superseded configuration and gave up. That withdrew its waiter, and its next prepare was refused, so the releaser was the only waiter.
- **Fix:** Such an attempt waits up to 900 ms for the map, and keeps its waiter.
- **Test:** `test/protocol/handover_change_test.go`.
- **Cost** (by reasoning): A standby that cannot fetch the map delays the next candidate by its turn of 400 ms, and a releaser by 900 ms.
