# Bug 780: a pod's outage raised no critical alert

**Found by** an independent tester, a model.

**Symptom.** `VoleaseCellWithoutMajority` fired with three of a cell's five members down, but not with all five, nor with UDP blocked.

**Cause.** The rules looked for bad values, and a member that is down exports none. The controller's `unchecked` volumes were only a warning.

**Fix.** The rule subtracts the cells with a majority from the cells in the map, so it needs no controller. The other silent outages were:

| Outage | Now |
| --- | --- |
| All acceptors | `VoleaseAllAcceptorsDown` |
| A joint cell's whole next set | The leaving members export a 0 for it. |
| UDP to a majority | A member that no peer's probe reaches does not count. |
| A holder without a standby, while no controller checks the inventory | Open as [bug 929](../open/bug-929-crash-without-inventory-raises-only-warning.md) |

**Test.** `TestAlertRules` has a case for each, in `alerts_test.yaml`.

**Cost.** Prometheus must scrape a majority of every cell, and a job whose name starts with `volease` must have acceptors. Each acceptor exports five more series.
