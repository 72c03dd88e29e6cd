# Bug 715: the C header gave up a term that resumed, and could combine two epochs

- **Found by:** an independent tester (a model).
- **How it showed:** A client without a session exited in a suspension of 700 ms. By reading, `volease_lease_is_valid` could also take a deadline of one epoch for that of another.
- **Causes:** `volease_lease_may_resume` tested the lease's own deadline, which passes in every suspension without a session, and with a short keep-alive timeout in long ones. A reader compared the epoch before and
  after the deadline, but two responses that arrive out of order restore the first epoch.
- **Fix:** A lease may resume for 10 s after the last entry in `STATE_HELD`, which is the longest keep-alive timeout. A sequence number guards each deadline.
- **Tests:** `TestHeaderWaitsDuringSuspension`, and `TestHeaderNeverCombinesEpochs`, which applies the responses between every two loads. One assertion of `session.c` demanded the old result, and was removed.
- **Cost:** If the agent is dead, I/O waits for up to 10 s before it fails, also with shorter leases.
