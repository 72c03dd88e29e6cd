# Bug 1081: a map that retires a server's monitor ended its terms

- **Found by:** `volease-bench random --failover --transitions`, in 6 of 1,500 dense schedules. Two needed no fault but the replacement of a rack.
- **Cause:** The owner left its monitor at once, without a fallback, although a change of the monitor causes a lapse (F1). The same map often changes the cells. An owner that has
  skipped a version must then attach its terms anew, and a term before its first renewal did not even begin with that. A lapse ends a term that a majority lacks (F7).
- **Fix:** The owner falls back, and keeps the monitor until that fallback would end. A new term in a changed cell is renewed at once.
- **What failed:** A fallback together with the change saved none of the six, because the terms need up to three round trips, or had not been renewed.
- **Tests:** `map-retires-monitor.yaml` and `map-retires-monitor-of-new-term.yaml` in `TestRegressionSchedules`. The latter also passes without the early renewal, which
  `TestNewTermIsRenewedRightAfterChangeOfItsCell` requires. The two traces of the gap between monitors now use a slow monitor
  instead of a new map, because a monitor reports no owner in a fallback. They missed a gap that was 50 ms too short, so they now also measure it.
- **On real processes:** Nine replacements of a rack lost no lease before the fix, but three suspended 3 to 23 terms. Nine after it suspended none.
- **Cost:** The servers of a retiring monitor have plain failover for about 1 s longer.
