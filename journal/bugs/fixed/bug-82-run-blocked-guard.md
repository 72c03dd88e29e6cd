# Bug 82: a blocked guard blocked the wrapper

**Found by** an independent tester (a model).

**Symptom.** While a debugger held the guard, the healthy wrapper did not kill the command in a partition: two primaries.

**Cause.** The loop that checked the deadline also wrote to the guard's socket, which filled up.

**Fix.** Deadlines are in shared memory, and a separate goroutine writes to the socket. The guard's timer kills it at the deadline.
The wrapper does not wait to reap a dead guard that a debugger holds.

**Test.** `TestWrapperExitsWhenGuardIsBlocked`.

**Cost.** A guard that is held for most of a lease ends the command, even if the lease is healthy.
