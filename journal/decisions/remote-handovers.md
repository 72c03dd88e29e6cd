# Handovers on request, and drains by cell

## The problem

A server that returned held nothing, and the only remote way to move a slow primary was `key deny`, which freezes its volumes for a lease duration.
An operator needs `transfer`, `evict` and `rebalance` from one host. The application must stop first, only members may ask, and a replay must move nothing.

A drain has the same steps: confirm a standby, stop the application, release, and observe the successor. The agent did them for all leases at once, and the
scenarios measured something else, a release without a standby check.

## The request

| Option | Why not, or why |
| --- | --- |
| Acceptors push the request to the holder | They would keep and retransmit requests, and relay the outcomes. Not built. |
| A TCP API on each server | Servers have no TCP port, and firewalls would need a new rule. Not built. |
| **A datagram of the lookup layer, to the holder** | A lookup already gives the holder's address, key and token, and its channel has batching, retransmission and flow control. |

The token alone protects later terms, but a refused or lost request could still move the same term a day later. So the holder issues a nonce from its clock, accepts it
for 5 s, and keeps the last one per term. That costs one round trip before the application stops, and nothing during the gap.

`held` tells the rank and the opt-in only on request. Other lookups keep their bytes, and a holder of `4ef5e91` is never sent a kind that it would count as malformed.

The release after a request favours the standby that has confirmed. `Transfer` would ask again while the application is stopped, and an agent's client answers
`STATE_STOPPING` with `Release` anyway. Agents' clients and `replica` need no opt-in, because their contracts already include a stop at any time.

## Finding the volumes

The inventory lacks the volumes that Go programs and agents create, and an eviction that missed some would still report success. The acceptors list holders and standbys
over TCP instead. They keep only keys, so the output has an ID only if the arguments or the inventory do.

An acceptor does not keep a holder's rank, and loses nothing if it never has to. `rebalance` therefore looks up every volume with a standby, those with a standby of rank 0 first.
That took 0.4 s for 40,000 volumes on real processes. It has not been measured with 2 million.

## The pace

These are simulations of one seed each, with the checker. The first three columns drain 16 of 160 servers, with about 9,300 leases, on shared cores. The last is
`acceptance/rack-drain`, with 41,000 leases behind a limit of 60,000 packets a second. The figures are the handover p99 in ms, and the handovers over 1 s.

| Variant | 1.2 cores | 0.7 cores | 0.45 cores | `rack-drain` |
| --- | --- | --- | --- | --- |
| Release all at once, without a standby check | 241 | 440 | 3,941; 2,823 late of 8,439 in 4 s | 202 |
| Check and release all at once, much as the agent did | 1,191; 539 late | 2,850; 5,613 late | 2,503; 186 late of 230 in 10 s | 607 |
| **One cell at a time** | 145 | 519 | 1,683; 557 late of 2,916 in 10 s | 255 |
| The same, and look up only the last volume of a batch until the end | 151 | 385 | 2,437; 916 late of 2,620 in 10 s | 257 |

Cells win against the drain that users had. They do not beat the release without a check, which is unsafe for a drain but shares more datagrams: an acceptor serves
five cells, so it exchanges datagrams with each standby in five rounds. Deferring the lookups gained too little for its special case.

At 0.45 cores the fleet is saturated without a drain. Many standby checks time out, and those leases stay. The tests that measure a mass release keep it as `forced: true`, because a lease that stays is never late.

Two first guesses were wrong. A standby check counted as the application's time, which delays the next batch by only 100 ms, so batches piled up on busy CPUs. And polls at
intervals of a quarter of the elapsed time were a load of their own: doubling them took the late handovers in the first 4 s at 0.45 cores from 246 of 549 to 25 of 699.
The bound on a batch's wait for its cell then went from 1 s to 3 s, the longest wait of a standby check in its queue. That gave more late handovers with one seed (302 of 321) and fewer
with another (557 instead of 1,031), so the measurements do not decide between the two.

The default rate of 2,000 a second returns 40,000 volumes in 20 s. A batch is at most a tenth of a second's worth.
