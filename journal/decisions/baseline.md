# The baseline

`baseline` is commit `23044ea`, the first on which `volease-bench run scenarios/rack-failure.yaml` passed in
process mode. It renews every volume separately, has each secondary poll each holder, and sleeps in a blocking `ppoll`.

## Figures

One VM with 32 vCPUs (AMD EPYC), Linux 7.3, Go 1.26.8. 320 servers, 14 acceptors, 8 VM processes, 160,000 volumes, seed 2.
Builds and tests of other work shared the machine, which was 16% to 22% idle during the run.

| Measure | Value |
| --- | --- |
| Violations, healthy leases lost | 0, 0 |
| Takeovers | 41,108 |
| Takeover lag p50 / p99 / max | 268 / 911 / 2,213 ms |
| Freeze p50 / p99 / max | 10.0 / 20.8 / 26.7 s |
| Lookup p50 / p99 | 126 / 1,061 ms |
| `unknown_lookup_share` | 10.5% |
| CPU: acceptors, servers | 2.8, 8.9 cores |
| Memory: acceptors, servers | 249, 2,815 MiB |
| Packets: acceptors, servers | 33,500, 138,800 per second |

The pass is marginal. The other run of the same proposer, transport and harness code lost 18 healthy leases. The ones inspected were first grants,
which last 1 s, with less than 0.1 s left when the server saw them. Rerun it beside any commit that is
compared with it, on an idle machine.

## The runs before it

| Change | Result |
| --- | --- |
| First run | Collapse. The 160,000 first acquisitions stalled at 20,000 for 35 s. 56,190 late grants, 29,262 leases lost. Servers used 15 cores and sent 300,000 packets/s; each acceptor got 0.15 core. |
| Acceptors get a scheduling group of their own (later replaced, see `process-harness.md`) | Acquisition takes under 1 s. 84 and 208 leases lost in two runs; unknown share 20% and 30%. |
| Lookup retries aligned to a grid, so that they share datagrams | 18 and 0 leases lost; unknown share 11% both times. |
| Not in `baseline`: the event loop parks in the runtime's poller, and clocks use the vDSO | 0 lost, lag p99 457 ms, unknown share 0.5%, 7.8 cores (one run). |

The collapse fed itself. When a cell's attempt window had shrunk to one, each cell's probe ran on its own timer, so a
datagram carried one entry, and the packet rate rose as the useful work fell.
