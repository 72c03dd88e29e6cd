# Bug 863: `explain` blamed a running server that waited for the other copy

**Found by** an independent tester, a model.

**Symptom.** After a power loss, one copy ran and waited for the other (G4). `explain` said `holder_silent`, whose remedy is to wait, which never helps.

**Cause.** Such a candidate keeps winning short records, and a record did not show whether its term had begun. The status page also took a majority of records for a holder.

**Fix.** A record now says whether it has been renewed. If a responsive server has a majority but no renewal, the diagnosis is `awaiting_copy`.

**Test.** `TestCopyThatWaitsForItsPeerIsNeitherHolderNorSilent`.

**Cost.** The control API has one more field, without which old acceptors give the old diagnosis. The status page names a new holder only from its first renewal.
