# Bug 204: under loss, `LookupBatch` answered "unknown" for a healthy holder

- **Found by:** an independent tester (a model).
- **How it showed:** With 8% loss, 0.2 to 0.5% of the answers in batches of 1,000 were "unknown". The target is 0.1%, and `27295ca` had none.
- **Causes:** The fix of [bug 172](bug-172-batch-keeps-unconfirmed-answer.md) dropped an answer whose refresh was late by one loss timeout, even if the call had time left.
  And a large datagram was never repeated early, so three or four losses in a row used up a call's second.
- **Fix:** A pass waits for overdue refreshes until it has lasted a lookup's timeout. A call's request to a holder is repeated early at any size
  once the call has been hedged, from the same credit and only without a backlog (N6). Freeing the slots of overtaken datagrams was tried, and did not help.
- **Tests:** `TestLookupBatchWaitsForDelayedConfirmation` and `TestBulkLookupsUnderLossAreRarelyUnknown`.
- **Cost** (by reasoning): A holder that fails during a second pass now keeps that pass running for its full second. A dead holder gets repeats of large datagrams too.

| Real processes, 8% loss | Unknown | Answers |
| --- | --- | --- |
| Before | 1,151 | 310,689 |
| With the first change | 1,425 | 1,325,673 |
| With both | 0 | 981,018 |

The second pass has its own cost: in the tester's runs `27295ca`, which has none, completed 2.4 to 3 times as many batches.
