# Bug 91: the snippet for many volumes undid `Cancel`

**Found by** an independent tester (a model). A replica that had withdrawn with `LeaseSet.Cancel` became primary.

**Cause.** The snippet added a volume again after every final event, also after `ErrCancelled` and `ErrReleased`.

**Fix.** It does so only after `ErrExpired`. The guide says how to withdraw when a grant is already on its way. `ExampleLeaseSet` had the same mistake.

**Test.** `TestLeaseSetSnippetRepeatsOnlyExpiredLeases` in `test/snippets`.

**Cost.** None.
