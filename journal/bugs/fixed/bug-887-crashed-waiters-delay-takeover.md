# Bug 887: crashed waiters delayed the takeover after an expiry

- **Found by:** a tester (a model) who checked the fix of [bug 727](bug-727-crashed-waiters-freeze-volume.md).
- **How it showed:** With fast failover, 250 waiters that crashed together with the holder delayed the takeover by 4 to 8 s. A test showed the
  same for waiters that crash just before a plain expiry.
- **Cause:** The promises of the last turn overdrew the window only after a release. After an expiry the live standby's still waited behind
  those to dead waiters.
- **Fix:** The last turn overdraws the window however the term has ended (`promiser.promise`). The same takeover took 1.2 s.
- **Test:** `TestTakeoverBehindCrashedWaitersIsTimely`.
- **Cost:** A takeover that six waiters have missed sends up to 250 datagrams at once, ahead of the acceptor's other promises.
