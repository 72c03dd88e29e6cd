# Bug 1225: `key rotate` skipped a listed acceptor that was about to join under a retired name

- **Found by:** an independent tester (a model).
- **How it showed:** The command exited with 0, that acceptor kept the removed key, and `map apply` timed out. No lease was lost.
- **Cause:** A retired name in `topology_file` counted as an outdated topology, and its host was omitted without a message.
- **Fix:** The two states look the same, and a retired acceptor must not get the key. The command now refuses before any change, and says to omit the host and deploy it afterwards.
- **Test:** `TestKeyRotationOmitsRetiredAcceptorOfOutdatedTopology`, which expected the silent omission, now expects the refusal, and the omission with a current topology.
- **Cost:** An admin host with an outdated topology must omit the retired host. A host that also has a server is still handled as in [bug 1005](bug-1005-rotation-skips-unknown-acceptor.md).
