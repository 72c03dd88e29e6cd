# Bug 99: leases were released without a live standby

**Found by** an independent tester (a model).

**Symptom.** Volumes lost their primary after a batch `Transfer` that took more than 2 s, after two servers that were each other's standbys
were drained together, and after Ctrl-C in a drain.

**Cause.** A `Transfer` whose timeout or context had ended counted as a release, and a drain then trusted the acceptors' last report of a
standby. A drain also withdrew standbys that had just confirmed to another drain, whose clients had already been told to stop.

**Fix.** Only a confirmation gives a lease up. Each lease has its own timeout, and the keep-alive timeout does not run during the call. A
drain runs to its end even if its caller has gone. It withdraws a standby that has confirmed only 15 s after that confirmation, which covers
the other server's stop. A lease that it wins meanwhile is handed on, or is listed as kept. Confirming and withdrawing both happen on the
standby's event loop, so one of them comes first.

**Tests.** `TestTransferOfUnknownOutcomeKeepsLease`, `TestKeepAliveTimeoutExcludesTransfer`, and the subtests "overlapping drains",
"cancelled drain" and "drain withdraws" of `TestHandover`. The audit no longer expects a confirmation from a standby whose drain has begun.

**Cost** (by reasoning). A drain asks for every lease, also if no standby is reported. With dead standbys it takes 300 ms per 4,096 leases.
It takes up to 15 s longer if a holder has had one of the server's standbys confirm, and then does not hand over.

**Limit.** A standby that crashes or gets SIGTERM after its confirmation still leaves the volume without a primary, as it would just after the takeover.
