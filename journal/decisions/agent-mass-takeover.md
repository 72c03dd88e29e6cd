# Restarting an agent with 200,000 leases

## Problem

`TestFullAgentRestarts` restarts a full agent, with and without a second agent as its standby. The client uses 10 waiting `KeepAlive` calls of 20,000 IDs.
No lease expired, but the last grant reached the client up to 22 s after SIGKILL; P4 allows 15 s.

## Options

Seconds from the first to the last grant, after SIGKILL with a standby. Two alternating runs; 5 acceptors, both agents and the client share 4 cores.

| Version | Time |
| --- | --- |
| Each grant takes the table's lock, in turn with calls that hold it for 20,000 IDs | 10.5, 13.6 |
| One lock for all pending grants | 8.1, 8.0 |
| Also, a call that arrives with unreported grants collects more | 6.5, 6.2 |

The wait is proportional to the call's remaining standbys, so a batch's last grants wait least. A grant that finds a call already waiting is reported at once,
and so is every other change. One rate limit for all responses was not built: it would delay small calls behind another client's large ones.

## What remains

This case still misses P4 on 4 cores; a single candidate takes 3 to 4.5 s. The acceptors spend about half of their CPU time in `promiser.reviewByID`, called from timers.
The likely cause is that each vacancy with a second waiter is reviewed every `SecondWaiterDelay` while the first has a backlog. After `MaxBacklogWait`, both propose.
