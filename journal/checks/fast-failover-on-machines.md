# Fast failover on separate machines

## Question

Do beacons stay timely, and does a rack's takeover fit into a second, where packets are expensive and each rack has its own CPUs?

One 32-core machine cannot answer that. Its packets cross no network, and with the full fleet's 4,200 processes, the takeover competes with every other server's beacons for the same cores.
The smallest cluster that can is one pod with a machine per rack. The full fleet follows once.
