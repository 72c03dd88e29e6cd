# Bug 982: a moved, deleted and imported volume refused its first copy as stale

**Found by** an independent tester (a model).

**Symptom.** After the move back, the new volume with the same ID got no grant within 30 s.

**Cause.** The acceptors that a volume had left kept its generation, and only the current members learn of a deletion.

**Fix.** An acceptor frees the generations of the cells that it has left, one page of 2,048 per iteration. Sending each deletion to the home cell too would
miss every other former member, and sending it to all acceptors would multiply its size by their number.

**Test.** `TestFormerMembersKeepNoGenerationOfDeletedVolume`.

**Cost.** One pass over the generations after leaving a cell. Acceptors of `d0ca6e42` keep them until they restart.
