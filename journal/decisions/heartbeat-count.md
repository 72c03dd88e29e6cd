# Spares, gateways and shared cells

## Problem

A server sends a heartbeat to every member of its cells on each tick. With 20 acceptors per pod, those were 32 in a fleet of 5 pods, and about 115 in one of 50.
The targets were 18 and 35. A monitor that is also a member is delayed by the members' work, and suspends its owners' terms when it stalls.

## Design

Three rules in `placement/roles.go` decide which acceptors the cells may use. Homes and cell counts do not change, so volume IDs stay valid, and an existing map
converges by at most five ordinary waves. The counts are the most acceptors in the cells of one pod, and are deterministic.

| Rules | 5 pods | 50 pods |
| --- | --- | --- |
| None (`4ef5e91`) | 32 | 128 |
| Spares: half of a pod's acceptors are members, but at least ten | 22 | 118 |
| Gateways: two per pod are in all its two-pod cells, and are the witnesses of other pods | **18** | 108 (computed) |
| Shared cells, from 14 pods on: all cells between two groups of ten pods have the same members | | **35** |

18 is the floor for a cell with two members in each of its pods: ten of the server's own pod, and two of each other one. Gateways and shared cells replaced
the witness sets and the limit of 8 two-pod members of [placement.md](placement.md).

### Why large fleets share cells

Any cell with a member in the other pod needs 49 contacts at 50 pods, and gateways would each hear from all 40,000 servers. So the members must be independent of the pair.
Any two pods need a common member set, so (sets per pod) x (pods per set) is at least the pod count.

| Option at 50 pods | Contacts | Servers per member | Verdict |
| --- | --- | --- | --- |
| Two gateways per group of 5 pods | 30 | 40,000 | A hot spot (computed) |
| An affine plane of order 4 | 35 | 10,000 | Near the floor of 8,000, but a new pod has no natural position (not built) |
| **Five members per pair of groups of 10 pods** | 35 | 16,000 | Chosen. A new pod moves no member, and ten more add five contacts |

Groups lie within a zone, so that a cell of one zone survives its isolation. Three zones of 17 pods have six groups, and so 40 contacts.
The five members are in five pods, so a shared cell survives the loss of any two pods, where 2 + 2 + 1 does not. In exchange, it depends on pods that have no replica of its volumes.

## What failed

- **Five members per pod** made a takeover take 2 s in a prototype.
- **Spares from 11 acceptors on.** `acceptance/fleet-reelection-low-bandwidth` has 16 acceptors on links of 4 Mbit/s. With ten members, five of five seeds had one or two handovers
  later than 1 s, against one of five with 16. The links of the members bound a mass election, so spares now begin at 17 acceptors. A pod of 20 on such links has that cost too.
  A pod that falls to 16 eligible acceptors uses them all again, which takes up to six waves; its failed members leave in the first.
- **Gateways in small pods** saved almost nothing, and changed the cells of every small cluster.
- **Choosing as gateways those in the most two-pod cells** made a second plan differ from the first. They now follow from the IDs of the active acceptors.
- **A sixth wave.** The controller plans again after each wave, and the balancing then replaced a member that had just joined. That also happened before, in 5 of 24
  retirements of a pod, and made `grow-and-shrink` and `retire-pod` end too late. A current member in six or more cells now yields only to an acceptor with three fewer:
  0 instead of 7 of 36 retirements need a sixth wave.
- **`failover/rack` had a freeze p99 of 9 s with spares.** Its seed pauses the host of a monitor for 266 ms, one second before a rack hangs. Two servers of that rack were still in
  their fallback, which ended 1 s after the last risk although its horizon had passed. A fallback now ends at its horizon. That shortens the window and does not close it:
  with 80 servers, any seed that hits it fails the p99.
