# Bug 438: a refusal of the former epoch suppresses the standby's repeated propose

- **Found by:** independent testers (models), in three history checks on real processes, one of them at `427732d`. A developer (a model) traced it in the simulator.
- **How it showed:** Around the map versions of a change of the cell, a releaser won its volume again 1.15 to 1.19 s after the release, although a live standby
  waited (P5): in 1 of 5,871 and 5 of 9,103 handovers.
- **Cause:** The members have the new epoch, and answer the standby's propose with `RefusalSuperseded`. If `Proposer.SetMap` runs while those refusals are in flight,
  it repeats the propose with the same counter, so `handleRefusal` counts them as answers to the repetition. `appendRequest` skips a member that has answered.
  A repetition that still waits for the window (N4) is thus never sent, and a lost one is never retransmitted. The standby waits for a `SetMap` that has
  already run, and gives up after `YieldDuration`, when the releaser's turn begins.
- **Not confirmed:** The simulated releaser wins after 0.90 s. The real runs were not traced, so their further 0.25 to 0.29 s are unexplained, and they may have another cause.
  A late acceptance of the former epoch and a record of a first grant were also suspected. Neither delayed any of 3,000 single handovers without loss,
  in which each node adopted the map at a random instant from 1 ms before the release to 30 ms after it.

A burst needs no loss. In these simulated runs, the standby adopted the map 0 to 1.05 ms after the releases, in steps of 0.15 ms.

| Simultaneous releases | Runs of 8 in which the releaser won again | Most volumes that it won |
| --- | --- | --- |
| 20 | 0 | 0 |
| 100 | 1 | 30 |
| 500 | 4 | 140 |

## The fix

Each cell records when the server adopted its configuration. The refusal of a request that left until then is no answer, and the member is asked again.
That also applies to a group's renewal, which had the same fault. Echoing the epoch in the refusal fixes the test too, but an acceptor of the previous release
sends none, so it would have needed a flag and a second rule. The test is `TestStandbyRetransmitsProposeIfRefusalFollowsMap` in `test/protocol`.
