# Bug 980: `volume delete` removed a volume that had got a holder meanwhile

**Found by** an independent tester (a model).

**Symptom.** A server acquired the volume while the command waited for a hung acceptor (3 s) or for the inventory's lock. The deletion exited with 0,
and the next creation gave a second ID and a second primary.

**Cause.** The command voted once, and then waited.

**Fix.** A vote directly precedes each change: one before the lock, one before the acceptors learn of the deletion, and one between the writing and the
renaming of the new inventory. A vote in which an acceptor has timed out is repeated without that acceptor, so one that hangs from the start never delays
the holder of the lock. A report from `Engine.DeleteVolumes` would cover neither the rewrite nor the acceptors of `d0ca6e42`.

**Test.** `TestDeletionKeepsVolumeThatIsAcquiredDuringCall`.

**Cost.** Three votes instead of one. An acceptor that begins to hang under the lock delays other commands by its timeout. A deletion still revokes no ID,
so an acquisition after the last vote succeeds.
