# Bug 1130: `key rotate` used a key that a listed server lacked

**Found by** an independent tester (a model).

**Symptom.** A daemon read a bind mount of its credential file. The rotation failed in its second step, and lookups then found 0 of its 50 volumes' holders.

**Cause.** The first step probed only the servers whose names no edited file covered.

**Fix.** It probes every connected server. The same run now fails in the first step, names the server, and 50 of 50 holders stay known.

**Test.** `TestKeyRotationFindsListedServerWithStaleKeyFile`.

**Cost.** One datagram per server. A server that does not answer the admin host on UDP adds 3 s per 256 such servers, and only the second step can detect it.
