# Bug 822: a recovery beside acceptors that are only cut off gives two primaries (open)

**Found by** a review (a model), as a case that [bug 65](../fixed/bug-65-restored-state-and-false-off.md) left.

**Symptom.** `cluster recover --lost` names acceptors that still run behind a partition. They keep granting their volumes, and so do their replacements.
The same happens if the recovery starts from an old map, and acceptors that only a later version lists still run.

**What is fixed.** The command refuses if it or a responsive acceptor reaches a lost one, if a responsive acceptor has a later map, or if a running
server names one to an acceptor of the map or the topology. No vote counts across the two chains, so each side needs a majority of its own ([bug 702](../fixed/bug-702-recovery-forks-map.md)).

**Why no fix exists for the rest.** In run A the named hosts are destroyed, and the recovery must succeed, or their volumes stay frozen for good. In run B
they are cut off with a server, and P4 and P7 demand that they keep granting. The command and the other acceptors receive the same messages in both
runs. The isolated side receives the same messages as in an ordinary partition. So neither side can be the one that stops. Only fencing the hosts
separates the runs, and the runbook's first step does that.

A controller that keeps running is the same case. It cannot choose a version without the lost majority, but it can publish one that this majority had
chosen, and until then the command cannot tell it from a destroyed host. If it publishes during the recovery's commit, the survivors split between two
chains, and `status` reports that. No test shows this variant.

**Test.** `TestRecoveryOfPartitionedAcceptorsGivesNoSecondHolder` in the root package, marked as expected to fail.

**Without a partition.** The recovery cannot call a pod that its map predates, so it depends on calls from that pod and its servers. It gets none if:

- each server with the later map is stopped, runs `d0ca6e42`, or has no seed that its map lacks and that is a running acceptor of the topology, and
- no node with the later map happens to contact a running old address while the recovery listens. Acceptors call only the peers of their cells and retired acceptors, in turn.

An acceptor or a server that has missed the later versions, or was deployed from the backup, then confirms the map. The recovery receives the same messages as in a run
without later versions, in which it must succeed. So no rule on those messages separates the runs ([decision](../../decisions/confirmed-recovery.md)).
