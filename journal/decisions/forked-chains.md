# Votes across forked chains

**Problem.** A recovery from an outdated map signs a second map for versions that already exist (bug 702). It cannot be ruled out, because the only
node with the newest map may be off. So a vote under one chain must be worthless under another, also in a rolling upgrade.

| Option | Result |
| --- | --- |
| Put the hash of the cell's epoch version into the member hash | Acceptors of `d0ca6e42` would refuse every request. A map also keeps only 1,025 hashes, and an epoch can be older, so this needs map format 5. |
| The acceptor checks the volume's cell in its own map | It has only the key, and the home cell depends on the ID. |
| Refuse every server with a later version | An acceptor that cannot fetch the map would end the leases of cells that have not changed (P7). |
| **The side with the later version compares hashes** | Chosen. Servers already sent their hash, and a map has those of its ancestors. No format changes. |

With this rule, every vote that counts is between two maps of one chain, for which the argument of the design holds. Two chains can each have a majority
only if acceptors of both run. A recovery enrols or declares lost every acceptor that its map lists, so that needs a false statement, or unlisted acceptors that
no listed one hears from (bug 822).

**Finding the newest map.** Servers could upload their map to the acceptors. Those of `d0ca6e42` would not, and it would give a server credential
a request of 16 MiB. The acceptors therefore only report the version, and the operator copies one file.

**Leaving a fork.** A running engine cannot change chains: its terms refer to cells, and its volume IDs to homes, that the other chain may lack or
number differently. Closing the client would leave an agent running without one. So the client only replaces `map_file`, and a restart does the rest. It does so
if most of a sample of the other map's acceptors vote under that map and most of its own do not, so one stray acceptor moves no server.
