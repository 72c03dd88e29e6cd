# Fast failover on separate machines

## Question

Do beacons stay timely, and does a rack's takeover fit into a second, where packets are expensive and each rack has its own CPUs?

One 32-core machine cannot answer that. Its packets cross no network, and with the full fleet's 4,200 processes, the takeover competes with every other server's beacons for the same cores.
The smallest cluster that can is one pod with a machine per rack. The full fleet follows once.

## One pod

[performance.md](../../docs/performance.md#fast-failover) has the method and the figures. The median freeze was 760 ms in all three runs, so a rack's takeover itself fits.
The beacons did not stay timely: two runs lost healthy leases, although the machines used under half of their cores on average, and the busiest second 3.4 of 4.
The hypervisor took most of one rack's CPU time in bursts, and F13 ignores a single rack. The freezes of 41 s are the checker's: no VM waited for those volumes. The full fleet has not run.
