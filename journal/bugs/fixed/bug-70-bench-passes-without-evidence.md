# Bug 70: `volease-bench` passed runs that proved nothing

- **Found by:** an independent tester (a model).
- **How it showed:** It printed "every promise held" for a run with no term, with only "unknown" answers, with an event that selected no host, and with excused late grants. A scenario could deselect `no_overlap`. One fault with `in_model: false` excused its volumes for the whole run, even before it began.
- **Cause:** The verdict was the absence of violations, whatever had been judged.
- **Fix:** Only the two checks of timeliness can be deselected. A fault outside the model excuses what ends within its own period, one lease duration and 5 s. A run without evidence exits with 2. The verdict names the checks without a case and counts every exemption. `token_order`, the bound on a catch-up and the colours of `report.html` came with the second engine. The checker sees no protocol messages, so its exemption for a faulty third candidate still rests on that fault and not on a propose; it is bounded and counted. A fault that begins only at the end of the run still counts as injected.
- **Test:** `bench/checker/evidence_test.go`, `TestVerdictStatesWhatItDoesNotCover`, and `TestRunThatProvesNothingIsNotJudged` in `cmd/volease-bench`.
- **Cost:** A scenario with an empty set, or one that relied on a deselected safety check, no longer passes.
