# Where the time of a rack's failover goes, with one beacon slot per rack

## Question

How far is the full fleet's failover from its limit with shared beacon slots, batched reports and the advance question, and which phase takes the rest?
And if two machines are starved during a lookup surge, do the other machines keep their leases, and how soon do the starved ones recover?

On 32 cores the takeover waits for CPU time, and all servers share the starved CPUs. The smallest cluster in which no machine has a cell's majority has 42 machines with 8 cores.
