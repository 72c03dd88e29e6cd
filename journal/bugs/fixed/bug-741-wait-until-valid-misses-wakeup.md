# Bug 741: `WaitUntilValid` hung on a valid lease

- **Found by:** an independent tester (a model).
- **How it showed:** In 6 of 59 stalls that ended just at the deadline, a request stayed blocked while `IsValid` was true. `Term.Read` did the same.
- **Cause:** The deadline passed between the event loop's clock reading and its store of the extension. The caller saw a suspension, but the engine saw none, and so announced no resumption.
- **Fix:** The call waits for any change of the client's liveness. The broadcast per lease is deleted.
- **Test:** `TestWaitUntilValidReturnsWithoutResumption` blocks the loop in that window.
- **Cost:** A waiting call also wakes when another lease resumes, and at each beacon. That was not measured.
