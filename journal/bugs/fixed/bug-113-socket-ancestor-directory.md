# Bug 113: another user could replace the agent's socket

**Found by** an independent tester (a model).

**Symptom.** With the socket at `shared/volease/agent.sock` and `shared` writable by all, another user renamed `volease`, bound a socket at the
same path, and answered the agent's clients.

**Cause.** The agent checked only the socket's own directory.

**Fix.** It checks every directory that the lookup of the path passes, including those of symbolic links and of the working directory. In a
sticky directory such as `/tmp`, the next entry must belong to root or to the agent's user, because anyone could have created it first.

**Tests.** `internal/frontend/agent/socket_directory_test.go`.

**Cost.** An agent with such a path no longer starts. The error names the directory.
