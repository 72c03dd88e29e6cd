# Drains end on an observed successor

## The problem

A drain returned when its releases were acknowledged, or after 2 s. A draining standby that had confirmed a handover stayed for 15 s.
Both inferred from a timer that the volume had a primary, so two drains could exit with 0 and leave it on neither server
([412](../bugs/fixed/bug-412-drain-cancels-standby-before-grant.md)). The wait was spread over two flags per claim, a timer per standby and a map in the agent,
which a restarted client ([398](../bugs/fixed/bug-398-client-restart-during-drain.md)) and `Resume` ([413](../bugs/fixed/bug-413-resume-keeps-withdrawal.md)) left inconsistent.

## Options

| Option | Result |
| --- | --- |
| A timeout of 25 s | Tried. It left a primary with 10 s leases, and none with 20 s leases. |
| Clearing the flags in `Resume` | Tried. The standby still ended, or the next drain did not return. |
| The standby leaves as soon as the holder reports no pending handover | Not built. A holder decides only some time after `ConfirmStandby` returns, and one of the previous release never reports it. |
| The question to the standby carries the holder's token | Not built. It adds 8 bytes to each question of a mass drain, and only saves time with three or more candidates. |
| One set of pending handovers, which only lookups empty | Chosen. |

## The design

The agent keeps one `Handover` per volume that it has released in a drain, or for which it has confirmed. `Client.CheckHandovers` ends one when a lookup shows a
higher token. A standby's also ends when the holder answers without `FlagStopping` at least 15 s after the confirmation. That time is now only the period in which a holder must
declare its handover with `ExpectSuccessor`. An unknown holder ends nothing.

A drain repeats one step: it withdraws the standbys without a handover, stops the new leases whose standbys confirm, and looks up the handovers. Its timeout makes the call fail, and changes no state.

## Cost

A drain takes one more lookup per volume. A server whose standby confirmed within the last 15 s, without a handover following, waits for the rest of that time, as before.
