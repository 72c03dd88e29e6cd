# Bug 1005: `key rotate` skipped a listed host whose acceptor this host's topology lacked

- **Found by:** an independent tester (a model), after the fix of [bug 1001](bug-1001-rotation-skips-joining-acceptor.md).
- **How it showed:** Another admin host had deployed the acceptor. The rotation exited with 0, and `map apply` then failed. No lease was lost.
- **Cause:** The command omitted the keyring of every unknown acceptor without a message, even if the host had no other file.
- **Fix:** It refuses before any change if a listed host would get no key, unless the map names its acceptor as retired.
- **Rejected fix:** An unknown acceptor gets no key, because it may be a retired one that the map's history lacks.
- **Test:** `TestKeyRotationIncludesAcceptorThatIsAboutToJoin` and `TestKeyRotationOmitsRetiredAcceptorOfOutdatedTopology`.
- **Cost:** None. On a host that also has a server, an unknown acceptor still counts as retired, and then needs `hosts deploy`.
