# Bug 1001: `key rotate` skipped a listed acceptor that was not in the map yet

- **Found by:** a tester (a model), by reading.
- **How it showed:** An acceptor was deployed, and the key was rotated before `map apply`. The command exited with 0, but that acceptor kept the removed key, and could not join.
- **Cause:** To keep the new key from retired acceptors, the command omitted each acceptor that the map lacks.
- **Fix:** It also includes those of `topology_file`, unless the map names them as retired.
- **Test:** `TestKeyRotationIncludesAcceptorThatIsAboutToJoin`.
- **Cost:** None. An acceptor that rejoins under a retired name is still omitted until `map apply`, and then needs `hosts deploy`.
