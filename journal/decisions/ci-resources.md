# The build cache and the stages of CI

## The agent's restarts run alone

`TestFullAgentRestarts/SIGTERM` took 16.2 s in one run, against an upper bound of 15 s. It had 8 virtual CPUs of its own, but ran in the first minutes of the real-time stages,
while the other 24 ran the audit, and the ordinary and the race detector's tests. Virtual CPUs share cores and caches, so affinity does not isolate a test of throughput:
the same case took 3.1 s beside idle CPUs and up to 6.1 s beside busy ones. The product [does not collapse](../bugs/open/bug-125-full-agent-restart-is-late.md#an-attempt) under such load.

The test now has a last stage of its own, which adds about 150 s to a run. Its limits and its workload are unchanged. Load from outside the machine can still slow it.
Running it last in its old lane would cost no time, but two other lanes would still run beside it.

## A run discards what it adds to the build cache

One run failed on a full disk, with a build cache of 69 GB. Each run has a new checkout path, which is part of the cache keys, and Go deletes an entry only after five days.

| What a run builds | Added to the cache | CPU time |
| --- | --- | --- |
| All tests | 0.4 GB | 230 s |
| All tests with the race detector | 0.7 GB | 460 s |
| The earlier releases of the runbooks | 0.2 GB | 70 s |
| 338 mutants, extrapolated from the 18 of `test/moves` | 5 GB | 2,600 s |

The packages for two architectures, the nested modules and the linter were not measured.

| Option | Result |
| --- | --- |
| `-trimpath` | Not built. Each change of the engine would still add most mutants again, and a run could reuse the test results of an earlier run. |
| `-gcflags=-dwarf=false` for the mutants | 24% less space and 7% less CPU time in one comparison. The cache would still grow. |
| An empty temporary cache | Not built. Each concurrent stage would compile the dependencies, which takes about 100 s of CPU time. |
| **A temporary cache of hard links to the user's entries** | A run leaves no entry behind, and needs about 7 GB while it lasts. It does not warm the user's cache. SIGKILL leaves the directory `ci.*` in that cache. |

## The real-time tests at twice the load

The logs of CI show no margins of passing tests. So the longest real-time packages ran once more, two at a time on 4 CPUs, where CI has 8,
on a host with a load average of 75. All ten passed in the ordinary build. Of six with the race detector, two failed:
`TestRunSupervision/suspended_command` and one case of `TestDivergenceCheckIsExactAtEveryCrashPoint`. Each lost a lease, and both had begun a term within the same 0.3 s, in separate processes and clusters.
That suggests one stall and [bug 59](../bugs/open/bug-59-short-first-grant.md), but no delay was recorded. Ten repetitions of the first test beside four of the second passed. No test was changed.
