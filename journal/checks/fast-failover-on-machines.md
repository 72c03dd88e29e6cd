# Fast failover on separate machines

## Question

Do beacons stay timely, and does a rack's takeover fit into a second, where packets are expensive and each rack has its own CPUs?

One 32-core machine cannot answer that. Its packets cross no network, and with the full fleet's 4,200 processes, the takeover competes with every other server's beacons for the same cores.
The smallest cluster that can is one pod with a machine per rack. The full fleet follows once.

## One pod

[The measurements](measurements.md#fast-failover) have the method and the figures. The median freeze was 760 ms in all three runs, so a rack's takeover itself fits.
The beacons did not stay timely: two runs lost healthy leases, although the machines used under half of their cores on average, and the busiest second 3.4 of 4.
The hypervisor took most of one rack's CPU time in bursts, and F13 ignores a single rack. The freezes of 41 s are the checker's: no VM waited for those volumes. The full fleet has not run.

## Correction

The checker now ends a freeze only at a VM's watch or wait. Judged again, the three runs have a freeze p99 of 9,791, 1,037 and 2,584 ms, and
maxima of 10.1, 1.2 and 2.6 s instead of 41 s.

They also predate [the rules for starved racks and slow monitors](../decisions/failover-starved-racks.md). With those, at `7e62ca1` on a second
set of 13 machines, five of five runs lost no healthy lease, and had a p99 of 2.5 to 9.5 s. The target of 1 s is still missed there.

## Second question

Why was each slow volume slow, and which of those causes are the product's? Machines with 4 cores per rack had up to 65% steal time, so the next runs use 8 cores per rack,
and record the utilization and steal time of each machine, every report, and every change of an owner's state. The full fleet then runs once on machines of the smallest size that carries one pod.

## Third question

Which events precede each lost lease when the full fleet's 4,200 processes share one otherwise unused machine with 32 cores, and why do 2,000 servers in one process stay in hold-downs?
