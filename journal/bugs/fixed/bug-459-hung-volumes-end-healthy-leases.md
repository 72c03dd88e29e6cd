# Bug 459: a few hung volumes ended the healthy leases of a large server

- **Found by:** an independent tester (a model).
- **How it showed:** A server held 200,000 leases of 1 s, 2 ms from its acceptors. When 400 of them lacked their keep-alive, 78,000 healthy ones expired.
- **Cause:** A suspended term's records had to expire, so all other terms of its group moved to a new one. That took up to 1,023 entries per hung volume and member, and a term is not renewed until its entries arrive.
- **Fix:** The suspended term moves instead, to a group that is never renewed. The request is an ordinary single renewal for the term's time left, so acceptors of the previous release understand it.
  The other terms still move if the request stays unanswered while the server is not loaded, or if they fit one datagram. In the same run no healthy lease expired.
- **Considered:** Only releasing the term at its deadline. If the holder crashed just before, the takeover would come a lease duration late. Holding the group's renewal back until the request is
  acknowledged would again let many hung volumes end the healthy ones.
- **Test:** `test/protocol`: `TestFewAbandonedTermsEndNoOtherTerm`, and the other tests in its file.
- **Cost:** A missing keep-alive is noticed on a tick, whose renewal overtakes the request. If the holder then crashes before it releases the term, the takeover comes 3.2 s after the deadline instead of 0.2 s.
