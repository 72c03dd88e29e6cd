# The holder's clock

## Problem

A holder's deadline must pass as soon as either `CLOCK_BOOTTIME` or `CLOCK_MONOTONIC_RAW` says so: the
first counts suspend but NTP may slow it by 8.3%, the second is not slewed but stops in suspend. Go's
own clock has both faults. The engines, the simulator and the API all want one integer per instant, and
`Lease.IsValid` reads the clock before every write, with a target of 100 ns.

## One integer from two clocks

| Option | Result |
| --- | --- |
| An instant is a pair, a deadline passes if either half has | Exact, but instants have no total order: no timer heap, no `min`, no atomic deadline. |
| `max(raw, boot)` with fixed offsets | Wrong. After a week of slew, boot lags raw by hours, and a 30 s suspend moves only the clock that lags. |
| `max(raw + a, boot + b)`, and `Now` raises the lagging offset | Chosen. Between any two results of `Now` it advances at least as much as each system clock. |

The offsets only rise, so an error in them accumulates. Two readings are never simultaneous: with one
reading of each, a preemption between them looks like a lag, and the clock would gain that time for
good. `Now` therefore reads raw, boot, raw, and compares each clock only with an earlier reading of the
other. The same preemption then leaves a real lag uncorrected instead, so a sample wider than 100 us is
taken again. The offsets are loaded before the readings; otherwise an offset raised after a suspend
could be added to a reading from before it.

`IsValid` only compares with a deadline that came from `Now`, so it uses `Peek`: two readings, no stores,
no contended cache line.

## Speed

`go test -bench . ./internal/node/clock`, AMD EPYC virtual machine, TSC clock source, ns per call:

| | System call | vDSO (3 runs) |
| --- | --- | --- |
| `HolderClock.Peek` | 755 | 66-76 |
| `HolderClock.Now` | 1,186 | 108-113 |
| Acceptor's clock | 444 | 33-37 |

One vDSO reading is the floor (`time.Since` takes 35-49 ns), and `Peek` needs two.

The runtime calls the vDSO only for its own two clocks. Ways to reach it that were not taken:

- cgo ends static builds and costs more than the reading itself.
- Referring to `runtime.vdsoClockgettimeSym` works today, but a later Go release may refuse to link it,
  and this package is compiled by users. The address comes from the auxiliary vector and `debug/elf`.
- A cached time that a ticker updates is wrong after a pause, which is the case the check exists for.

The trampoline runs the C function inside its own 5 KiB frame, because it cannot switch to the system
stack as the runtime does. The cost is a stack of at least 8 KiB for each goroutine that calls
`IsValid`. Other architectures use the system call: on arm64 the runtime's signal handler expects
private state to be saved before a vDSO call.
