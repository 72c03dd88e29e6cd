# Placement

## Problem

Choose five acceptors for every cell so that no rack, host or (for two-pod homes) pod has a majority, on topologies with
one-rack pods, shared hosts and missing third zones. The same code must repair a running cluster with few moves, since every
moved cell goes through a joint step. Two costs pull against each other: a server's packet count follows the number of
acceptors in its cells (its *fan-out*), and an acceptor's follows the number of servers that use it.

All numbers below are for pods of 10 racks with 2 acceptors each. Counts are deterministic. Times are from
`go test ./internal/membership/placement -run xxx -bench .` on a shared 32-core machine.

## One cost function instead of a case per shape

The first sketch had a slot list per shape (5 racks, 2+2+1 racks, 2+2 and a witness, and so on). It grew a case for every
kind of small pod, and said nothing about repairing an existing cell, so it was not built. The rules are now one
lexicographic cost (`cost.go`). Each term grows with the member count of one domain, and domains nest, so greedy filling
is optimal and so is any set that no single replacement improves. `BuildMap` is then just `PlanMap` from empty cells.
A property test compares both with a search over all member sets on random topologies of up to 11 acceptors; 5,000 cases
of each found no difference.

A wrong first guess, caught on paper: scoring "a rack has a majority" as yes or no. In a pod with racks of 5 and 1 acceptors,
4+1 must become 2+1+2 outside, and the step between is no better under a yes-or-no score, so repair gets stuck. The cost
counts members beyond a minority instead. One-rack pods need an exception, or they would export two members for no gain.

A host that spans racks breaks the nesting. That happens only when acceptors share an IP address without `host`; the
result is then a local optimum, and the warnings are still exact.

## Two-pod cells: concentrated or spread

Gateways and shared cells have replaced the designs of this section and the next two; see [heartbeat-count.md](heartbeat-count.md).

The plan was to put all of a pod's two-pod cells on the same two acceptors, to keep fan-out low. Both were measured:

| Variant | Fan-out mean / max, 5 pods | 50 pods | Most two-pod cells on one acceptor, 50 pods | Most pods served by one acceptor, 50 pods |
| --- | --- | --- | --- | --- |
| Concentrated (most loaded member first, no balancing) | 28 / 28 | 118 / 118 | 62 | 50 |
| **Spread, witness reuses a contact** | 30 / 31 | 122 / 128 | 7 | 8 |
| Spread, witness by load only | 32 / 32 | 162 / 167 | 7 | 10 |
| Spread, witness chosen together with its cell instead of last | 30 / 31 | 133 / 143 | 8 | 9 |
| Spread, contact reuse outranks load | 30 / 31 | 122 / 127 | 8 | 8 |

The guess was wrong. A server talks to two acceptors of each other pod whichever two they are, so concentration saves only
witnesses: 7% of fan-out at 5 pods and 3% at 50. In exchange two acceptors per pod would hear from all 40,000 servers,
against at most 6,400. Spread is the default. Reusing contacts as witnesses gains 25% at 50 pods, of which choosing
witnesses last gives 10 acceptors.

## Witnesses shared between groups of pods

The table above counts all five members. Once a server renewed only at its own pod's two members and the witness, the
other pod's members stopped counting, and reusing them as witnesses no longer helped: a pod had up to 49 witnesses at 50 pods.

No placement makes that number constant without a hot spot. A cell has one member outside its two pods, so two pods must share a
witness, and (witnesses per pod) x (pods per witness) is at least the pod count.

| Option, at 50 pods | Witnesses per pod | Servers per witness | Verdict |
| --- | --- | --- | --- |
| One per pair | 49 | 1,600 | Renewals grow with the fleet |
| Three for the whole fleet | 3 | 40,000 | Flat mean, but 13,000 renewals a second on each (computed) |
| A projective plane | 8 | 6,400 | The optimum, but adding a pod has no natural position (not built) |
| **One per pair of groups of 5 pods** | 10 | 8,000 | Chosen. Five more pods add one witness, and a replaced witness is replaced by one acceptor |

A pod's relay is never a witness, since it is the busiest acceptor already. Existing cells keep their members, so an old map gains
only as its witnesses are replaced.

Datagrams a second per server, by kind, in the simulator with 40 servers and 20 acceptors per pod, 500 volumes per server and a tenth of the
secondaries in other pods. Renewal at a majority is included; its gain and that of the witnesses were not measured apart.

| Sent by | Kind | 5 pods | 50 pods |
| --- | --- | --- | --- |
| Server | Answers to VM lookups | 15 | 15 |
| Server | Group renewals (the acceptors send as many) | 6.5 | 9.8 |
| Server | Subscribes, before one stood for four rounds | 1.5 | 10.8 |
| Acceptor | Answers to locates | 6.5 | 6.5 |
| Acceptor | Relay reports | 1.5 | 10.8 |

The reports are now forwarded by each server's own relay; see [lookups.md](lookups.md).

## Two-pod cells on few acceptors

A server cannot skip its own pod's members of a two-pod cell on any tick. At 5 pods those are 8 acceptors, and from 11 pods on they were all 20.
Keeping them at 8 takes a server at 50 pods from 26.9 to 25.4 datagrams a second, and an acceptor from 40.6 to 37.6. Each of the 8 has the records
that it has at 5 pods.

What still grows is the witnesses: 6 more at 50 pods are 2 datagrams a second per server, and 80 per acceptor at 40 servers each. That is
5% and 6% of the fleet's load (computed), and it follows the square root of the pod count. Four witnesses per pod would make the mean flat, but give each 6,700 renewals
a second instead of 2,700. Bytes grow further, by one group renewal for each pod with which a server shares a volume. That is bounded by its
volumes in other pods, 50 here.

## Balance and mix

- Greedy filling alone leaves acceptors in 4 to 6 one-pod cells. The balancing pass makes it exactly 5, and is also what
  gives a new rack its share. It moves a membership only across a difference of two, so planning twice changes nothing,
  which a resumed `map apply` relies on.
- Preferring members that share few cells lowers the most cells shared by two acceptors from 5 (all of theirs) to 4, and
  removed the one duplicate member set at 50 pods.
- Adding a rack to 5 pods moves 8 of 550 memberships; building the map afresh would move 476. Removing or replacing a rack
  moves only its own 10. Retiring a pod moves 109 forced memberships and 2 others.

## Map encoding

Members are varint indexes, and IDs are recomputed on load. The encoding is canonical, so the hash chain needs no stored bytes.

| Pods | Cells | Size | `BuildMap` | `VerifyMap` |
| --- | --- | --- | --- | --- |
| 5 | 110 | 4.8 kB | 2 ms | 0.23 ms |
| 50 | 2,225 | 73 kB | 0.15 s | 2.4 ms |
| 256 (the limit; one run) | 37,760 | 0.9 MB | 12 s | 36 ms |

Building is cubic in the pod count, because each of the pairs scans all acceptors for a witness. It runs once per operator
command, so it was left.

## Volume IDs

- The home label is an index into the map's homes. That is safe only if homes are never removed, not even by an abort: a
  reused index would give one ID two cells. `ValidateSuccessor` enforces it.
- An ID has exactly one spelling. The parser encodes again and compares, because `_2F` for `_2f` would otherwise pass the
  checksum and hash to a second lease key. Percent escapes were rejected since URL handling rewrites them.
- The ID carries its key and cell hash, so `Resolve` takes 10 ns; parsing takes 0.7 µs. The cell comes from hash bits
  outside the key, so that the keys within a cell stay uniform for hash tables.

## Reading YAML

`KnownFields` in the YAML package was not enough: the package truncates `1.5` to 1, reads `010` as 8, drops empty list items,
and loses strictness inside `UnmarshalYAML`. One walk over the node tree and the target type closes all four.
85 generated variants of a topology, a node configuration and a keyring (encodings, line endings, whitespace, quoting) gave
no misread. Four rejections did not name their cause or line (tab indentation, a no-break space, a quoted number, an error on
line 1), and now do.
