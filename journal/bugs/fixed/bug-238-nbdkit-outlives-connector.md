# Bug 238: the nbdkit of a stopped connector hung or failed the VM's request

- **Found by:** an independent tester (a model).
- **How it showed:** After about 1 of 8 kills of the connector, `qemu-io` got neither a reply nor the end of its connection. After SIGINT to the connector's process group it sometimes got ESHUTDOWN.
- **Cause:** nbdkit handles SIGTERM, which it requests for its parent's exit, and SIGINT: it fails new requests, and stays in its `read`. Since [bug 206](bug-206-killed-connector-answers-eio.md) a reply could die with the connector.
- **Fix:** The connector relays requests too, so only it has the client's socket. nbdkit starts with the termination signals blocked, and ends with its input.
- **Test:** `TestNbdkitEndsOnlyWithConnector`.
- **Cost:** Each request passes through a pipe.
