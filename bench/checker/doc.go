// Package checker judges a recorded history against the promises P1 to P7 and P9, and measures
// takeover lag, freeze, handover and lookup latency. It imports none of the protocol code:
// its only input is a history.History. docs/design/verification.md defines each check.
//
// Safety checks cover everything recorded, the warm-up included. Checks of progress and
// all measurements cover time 0 to the end of the run. Time and memory are linear in the
// size of the history, and the result does not depend on the number of cores.
package checker
