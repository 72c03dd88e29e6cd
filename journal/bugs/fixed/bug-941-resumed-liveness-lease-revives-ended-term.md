# Bug 941: a resumed liveness lease revived the validity of an ended term

- **Found by:** an independent tester (a model), in the first version of F15 (`c1271ca6`). No release had it.
- **How it showed:** A holder that missed one of three members paused for 600 ms, 3.5 s after its monitor's restart. Its term ended and went to the standby.
  By the documented rule of `volease.Validity`, it stayed valid for 2.9 and 4.4 s after the standby's grant. 6 of 240 sessions of an agent got such a deadline too.
- **Cause:** An unreported lapse extended the liveness lease that had ended, with the same epoch. Callers combine that epoch's deadline with a term's last validity.
- **Fix:** Every lapse begins a new epoch. After an unreported one, the new lease keeps the former `lastLapse`, so the terms still need no round.
- **Test:** `TestTermAtBareMajoritySurvivesUnreportedLapse`.
- **Cost:** None that was measured.
