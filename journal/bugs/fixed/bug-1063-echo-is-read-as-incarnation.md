# Bug 1063: a watch floods acceptors of `4ef5e91` with registrations

- **Found by:** an independent tester (a model), in the fix of [bug 1062](bug-1062-registrations-starve-acceptors.md).
- **How it showed:** One `volease watch` of 10 volumes caused 17,000 to 26,000 datagrams a second, without a fault and without end.
- **Cause:** Such an acceptor answers a registration as a locate, and echoes its handle and token. The client read each token as a new incarnation, and registered all watches again.
- **Fix:** The entry with the incarnation has a handle that no request has (`incarnationHandle`).
- **Test:** `TestEchoOfRegistrationCausesNoRegistration`.
- **Cost:** None.
