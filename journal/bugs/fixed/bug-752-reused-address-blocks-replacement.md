# Bug 752: a dead acceptor is never replaced if anything answers HTTP at its address

- **Found by:** an independent tester (a model).
- **How it showed:** With a web server or another cluster's acceptor at the address, the controller did nothing and raised no alert. `cluster recover --lost` refused too.
- **Cause:** Every response that failed authentication counted as a running acceptor with another key.
- **Fix:** An acceptor's rejection names its cluster, and only a rejection from the caller's cluster counts (`control.ErrKeyRejected`), also in `key rotate` and the edits of a keyring.
  Such an acceptor still stops `cluster recover`, because it may vote. The controller now excludes it after `--replace-after`, as it does one with a failed disk.
- **Test:** `TestAcceptorIsReplacedIfAnotherProgramHasItsAddress`.
- **Cost:** One more header in a rejection. Another cluster's acceptor of `d0ca6e42` names no cluster, and still stops `cluster recover`. Peers of `d0ca6e42` still report a web server as running.
