# Bug 361: a resumed term inherited another term's expiry

- **Found by:** an independent tester (a model).
- **How it showed:** Two terms with lapsed keep-alives resumed at a server that could send but not receive, and that then crashed. The takeover of the shorter came 9.45 s after its deadline. That breaks P4 and R7.
- **Cause:** `Renewer.collect` admitted any term to a collector before its first round, although the renewal of a single term had already given it a later expiry.
- **Fix:** A group records the latest expiry that such a renewal has requested. An unsettled term joins only if R7 allows it that expiry, and otherwise starts a new collector. That covers all callers of `collect`.
- **Test:** `test/protocol`: `TestResumedTermDoesNotInheritLaterExpiry`. On real processes the takeover is within 5 s of the deadline.
- **Cost:** By reasoning: 8 bytes per group, and more collectors until they merge.
- **Since fixed:** The takeover of a resumed term was still late in bugs [427](../fixed/bug-427-retransmissions-extend-abandoned-term.md) and [434](../fixed/bug-434-expired-term-inherits-long-expiry.md).
