# Bug 1134: the planner took quadratic time in the cells per home

**Found by** an independent tester (a model).

**Symptom.** With 12,288 cells, `status` took 17 to 26 s, and a move 196 s.

**Cause.** `balanceLoad` passed over all cells for every load from the highest down to 2.

**Fix.** After a pass without a change, it continues at the next load that an acceptor has. It computes costs only if an acceptor has less load.
The maps have the same hashes as before. Passes that move members remain, one for each unit of load that the fullest acceptor gives up.

**Test.** `TestBalancingSkipsLoadsThatNoAcceptorHas`, which times out without the fix, `BenchmarkPlanWithManyCells`, and the golden maps for the unchanged result.
