# Bug 741: `WaitUntilValid` hung on a valid lease

- **Found by:** an independent tester (a model).
- **How it showed:** In 6 of 59 stalls that ended just at the deadline, a request stayed blocked while `IsValid` was true. `Term.Read` did the same.
- **Cause:** The deadline passed between the event loop's clock reading and its store of the extension. The caller saw a suspension, but the engine saw none, and so announced no resumption.
- **Fix:** Until the engine has noticed the suspension, the call also waits for any change of the client's liveness.
- **What failed:** The first fix always waited for that, and deleted the broadcast per lease. A second tester found that 64,000 waiting requests then used up to 4.3 CPU-seconds in 2.5 s, and caused a hold-down in 10 of 15 trials.
- **Tests:** `TestWaitUntilValidReturnsWithoutResumption` blocks the loop in that window. `TestWaitDuringKnownSuspensionIgnoresLiveness` covers the first fix's fault.
