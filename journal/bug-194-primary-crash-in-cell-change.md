# Bug 194: no failover if a primary with generations crashes during `map apply`

Open for a crash during the command. Fixed for a crash after it.

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` replaced three of five members, or shrank the cell to three. The holder was killed during the command or at its exit. The standby got 0 of 100 volumes, in 8 of 8 runs.
- **Cause:** Joining members, and all members of a smaller cell, forget generations at the final version (G2). Only the holder restores them, after it has fetched that version. The command did not wait for that.
- **Fix:** An acceptor reports `awaits_generations` while the term that set a forgotten generation still has a live record. `publish` waits until no member of a changed cell reports that.
  The term's group is refused in the former configuration, so its holder either adopts the map and sends the generation, or the record expires. Acceptors without the field report nothing.
- **Safety:** The report only reads the acceptor's state, and only delays the command after its last commit. What is known, refused and granted (G2 to G4) is unchanged, so every execution was possible before, and P9 holds as it did.
- **Tests:** `TestVolumeFailsOverOnceNoMemberAwaitsGenerations`, `TestMembersAwaitGenerationOnlyUntilTermExpires`, `TestApplyWaitsWhileAnyMemberAwaitsGenerations`. With the kill at the command's exit, the tester's script gives 100 of 100 in 4 of 4 runs.
- **Cost:** By reasoning, and only with generations: the command takes about one renew interval longer, or up to a lease if a holder has crashed. A stored generation takes up to 16 more bytes, and an acceptor scans them once per map that makes it forget.

## What remains

A holder that crashes from about one lease before the final version until it has restored its generations leaves its volumes to G4 or G5: still 0 of 100 in the tester's script.
`TestVolumeFailsOverIfHolderCrashesBeforeItAdoptsFinalMap` is marked as expected to fail. No write is lost.

| Option | Assessment |
| --- | --- |
| Members keep what they knew in the joint configuration | A stale copy wins: a later holder with the old map can advance without them. The search finds that for the mutants "a joining member keeps knowing" and "a smaller cell keeps knowing". |
| Delay the final version until a crashed holder's volumes have failed over | Shortens the interval, and does not remove it. Not built. |
| A member keeps a generation if the term that set it in the joint configuration is still live there at the final version | That renewal is later than the barrier, which suggests that no other term lies in between. But a group renewal also extends the record of an ended term whose release is delayed. Unproven, and the search has no time. Not built. |
| A second joint version after the barrier, whose renewals count in the final one | No advance in the old configuration can follow those, so this should remove the interval. It changes the map format and C2. Not built. |
