# Bug 822: a recovery beside acceptors that are only cut off gives two primaries (open)

**Found by** a review (a model), as a case that [bug 65](../fixed/bug-65-restored-state-and-false-off.md) left.

**Symptom.** `cluster recover --lost` names acceptors that still run behind a partition. They keep granting their volumes, and so do their replacements.
The same happens if the recovery starts from an old map, and acceptors that only a later version lists run behind a partition.

**What is fixed.** The command refuses if it or a responsive acceptor reaches a lost one, if a responsive acceptor has a later map, or if a running
server names one. No vote counts across the two chains, so each side needs a majority of its own ([bug 702](../fixed/bug-702-recovery-forks-map.md)).

**Why no fix exists for the rest.** In run A the named hosts are destroyed, and the recovery must succeed, or their volumes stay frozen for good. In run B
they are cut off with a server, and P4 and P7 demand that they keep granting. The command and the other acceptors receive the same messages in both
runs. The isolated side receives the same messages as in an ordinary partition. So neither side can be the one that stops. Only fencing the hosts
separates the runs, and the runbook's first step does that.

A controller that keeps running is the same case. It cannot choose a version without the lost majority, but it can publish one that this majority had
chosen, and until then the command cannot tell it from a destroyed host. If it publishes during the recovery's commit, the survivors split between two
chains, and `status` reports that. No test shows this variant.

**Test.** `TestRecoveryOfPartitionedAcceptorsGivesNoSecondHolder` in the root package, marked as expected to fail.

**Without a partition.** The same happens if no old address survives, and only servers with an outdated map have the new ones. Those confirm the backup
([bug 972](../fixed/bug-972-recovery-after-acceptor-restart.md)), and the later pod and its servers have no way to reach the recovery.
