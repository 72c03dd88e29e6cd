# The event loop among CPU-bound goroutines

## Problem

In a process with 32 to 64 CPU-bound goroutines per processor, a client won no lease in 30 s, and lost leases of 1 s. A busy
process polls the network only from the runtime's monitor thread, which appends the woken goroutine to the global run queue;
`Gosched` does the same. Each wake-up then waits for one time slice of every other goroutine, up to 1.3 s. A goroutine that a
runtime timer wakes goes into its processor's `runnext` slot instead.

## Options

| Option | Result |
| --- | --- |
| A blocking system call on a locked thread | Not built: its return also goes to the global queue if no processor is idle. |
| Always poll from a runtime timer | Not built: it costs every idle process ([transport.md](transport.md)). |
| A timer that wakes the loop goroutine | Not built: that goroutine is already runnable, so nothing can move it forward. |
| While starved, 8 locked workers receive from a ticker and run the iterations | The application's timers displace them from `runnext` until none is left. |
| 64 plain goroutines receive the ticks and wake one of 3 locked workers (chosen) | See below. |

A goroutine in `runnext` inherits an expired time slice, but a locked one gets a new one, so it is not preempted in mid-iteration.
Lateness alone must not start the polling, or an overloaded machine would add a ticker to every process. The count of runnable
goroutines from `runtime/metrics` distinguishes the two.

Lateness of a 30 ms timer over 15 s, in ms, including the start of the load; 64 goroutines per processor, 1 and 2 processors, one run
each with 8 workers and two with the chosen design:

| Load | 8 workers: p99, maximum | Chosen: p99, maximum |
| --- | --- | --- |
| Computation | 31, 126-134 | 31-32, 64-128 |
| With blocking system calls | 32-33, 86-134 | 31-32, 115-135 |
| With 8 goroutines that sleep for 1 to 50 ms | 482-867, 850-870 | 31-93, 122-222 |
| With allocation, 1 processor | 31, 140 | 27-31, 126-139 |
| With allocation, 2 processors | 74, 1,172 | 49-653, 1,357-3,237 |

The last row is a miss. An execution trace shows workers that are preempted in mid-iteration, and then wait in the global
queue with the mutex held. With `GOGC=10000` the maximum was still 1.2 to 1.8 s. A goroutine cannot refuse preemption.
With an allocating load for 25 s, a lease of 1 s was lost in two of two runs with 64 goroutines on each of 2 processors. It was kept with 32,
or with 1 processor, and so was a lease of 10 s.

`BenchmarkRoundTrip/1` took 54-68 us of CPU before and 51-63 us after, and `BenchmarkTimerWakeUp` 130-181 and 116-202 us (three
alternating runs on a shared machine).

A client with less than 4 s between renewal and deadline always has the detector's timers set, and pays for it. A wake-up every 333 ms
took 123-293 us without them, 393-748 us with `Timer.Reset`, and 243-487 us with new timers (chosen); six runs each, side by side.
The guess that a timer is free if it is postponed before it expires was wrong: the runtime still wakes threads at its old expiry.
