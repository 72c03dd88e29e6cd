# Replacing the signing key

A lost key froze the map, and a leaked one stayed valid for the life of the cluster.

| Option | Assessment |
| --- | --- |
| The old key signs its successor, in the map | No restart, but a new map format. It helps with neither a lost key nor a leaked one. |
| Public keys in the keyring, which nodes reload | No restart, but the last release refuses the unknown field, and whoever distributes keyrings could authorize maps. |
| Several keys in `cluster_public_key` | Chosen, and the only one built. No format changes and the old private key is not needed. It costs two rolling restarts. |

`signing-key use` must not commit a map that acceptors cannot verify. `reconfig.Push` looked like a sufficient check, but it
skips acceptors that have already had a push, which are exactly those that have not restarted. The command pushes to each one instead.
