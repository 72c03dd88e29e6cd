# The owner's side of fast failover

## Problem

With [fast failover](../../docs/design/failover.md), a term's validity changes ten times a second, for all of a server's terms at once. `IsValid` had to stay
lock-free and without allocation, and a beacon's reply could not cost work per term. Deadlines also leave the process, through the agent and in
confirmations, and cannot be taken back.

## Validity

A term's deadline is `max(fixedUntil, min(limit, liveness deadline))`. The first two change only with renewals, and are an immutable snapshot that the terms
of a group share. The third is one atomic per liveness lease, and a lapse replaces that lease by a new object. A beacon's reply is therefore one store, and
a snapshot from before a lapse can never be extended. Suspending or resuming 2,000 terms takes one pass over them, and a resumption at most 20 datagrams.

| Option | Result |
| --- | --- |
| One shared `lastLapse`, compared on each read (the prototype) | It needs two ordered loads, and a term's deadline falls to 0 after a lapse. |
| A second shared timer for plain coverage | The agent and the history would each need two process-wide deadlines. Dropped before it was built. |
| One lease object per lapse (chosen) | Deadlines never decrease, and one pair of hooks describes them exactly. |

## Revocation

The prototype's F12 was unsafe for any caller that passes deadlines on. In a fallback `Deadline` showed 10 s of plain coverage, which the owner revoked a second
later. A hang after that gave the standby the lease while the agent's client still had its deadline. Now a fallback shows coverage only up to a *horizon*, 0.5 to 1 s
ahead, and revokes it after the horizon has passed. Revocation then changes no deadline.

A hold-down has no horizon, so that its terms are exactly plain ones. In return it cannot be revoked: the owner stays plain for a lease duration after it.
Acceptors of `4ef5e91` echo no coverage and never expire early, so the horizon does not apply to them.

## Probing

The prototype began each fallback with a heartbeat to every member. The owner only needs to know whether any acceptor answers, so it now sends three empty port probes. A risk that ends
before one of them is answered costs nothing more. With five members of which three answer, a term can lack the attachment that it then needs, and F7 forbids
that 190 ms later. So the fallback's round also ends the channels' backoff, and attaches every term at every member. Without that, a scenario with flapping paths lost 10 healthy leases.

## Terms that move during a lapse

A term that is moving to another group is attached nowhere, so the original F7 ended it at the next lapse. On saturated CPUs the replies were often already in the socket, while the process was starved:
one run lost 858 leases, and the sampled ones had no report on their owner and an overdue renewal, which fits a move. Two changes followed.

- Small groups merge only while the beacons are on time.
- A suspended term counts an acceptance that provably preceded its suspension. The model of the rules, with an oracle for that condition, passed 60,000 schedules with 120,879 resumptions.

The first proof compared the reply's stamp with a forward estimate of the member's clock. That was unsafe, because a suspend stops an acceptor's clock; a trace showed the old term resuming after another's.
The proof now uses a later reply, and only the upper bound on the clock's rate. [A later rule](failover-moving-terms.md) replaces it.
