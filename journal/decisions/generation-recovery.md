# Recovery of generations

Only a holder's renewal restored a generation at a restarted acceptor, and only `map apply` copied them to a new one. A volume whose holder had
gone therefore froze after a paced restart (bugs 381 and 410) or at the start of a cell change (bug 285).

| Option | Result |
| --- | --- |
| Infer from the holders' silence that a member may lack a generation, and delay `ready` by 18 s | Built first, and patched for each new trace. It still froze 10 of 10 volumes in 9 of 15 runs of bug 410. It also approved early if a crashed server returned with another volume, and refused for 1 to 5 s after any release. |
| The operator copies generations during a cell change | Built first. It needed four endpoints, a step of its own and a running command. A million generations took 32 to 40 s and 1.6 GiB. |
| Each member reads a majority of the old set (G6) | Chosen. One rule serves restarts, joins and resizes. |

## Choices

- **One read per peer covers all shared cells.** A page is 2,048 positions of a table whose entries never move, so the peer keeps no cursor, and a page is one bounded task on either side.
- **A tally per volume, apart from the table.** A generation that only a minority knows, such as an advance that was never published, does not spread. A member that knows a generation takes nothing from a pass.
- **A pass raises the floor only if it recovers a generation.** Otherwise it only raises the counter that proposers and peers learn. By reasoning, a floor that rises at all members for `ok-to-stop` would reject the proposes in flight.
- **`ok-to-stop` needs every running peer, not a majority.** In a cell of three, the reader and one peer are a majority, but the reader needs both peers to recover anything.
- **A renewal that a member would forget starts another pass.** Without it, a volume that was created in the joint epoch and lost its holder froze at the end (`TestVolumeThatStartsInJointEpochFailsOver`).
- **A skip from a stable configuration to the same old set keeps the generations.** A pod that is cut off during an aborted change would otherwise forget them all. The earlier rule for this needed the map's history.
  The search finds a stale grant if the exception also covers a skip from a joint configuration, or to another set. A majority that skips like that forgets, and G4 applies.
- **An acceptor without the endpoint has answered, and knows nothing.** Otherwise the first acceptor of an upgrade would never be `ready`.
- **The map has each cell's previous epoch.** The cells of a wave finish in several versions. Without that field, a member that missed an unrelated version could not rule out a skipped configuration.
