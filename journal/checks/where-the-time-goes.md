# Where the time of a rack's failover goes

## Question

How far is the full fleet's failover from the limit of its hardware, which phase takes the rest, and under which load does it break?

One machine with 32 cores cannot answer that, because the fleet's 4,200 processes saturate it. The smallest cluster that is known to
carry the fleet has 38 machines with 8 cores.
