// Package reconfig implements the rules C1 to C6 for changing cells; docs/reconfiguration.md
// states them and argues their safety. It has no sockets, goroutines, clock reads or
// randomness, so the commands, the acceptor process and the simulator run the same code.
//
// [CatchUp] is the acceptor's side. [Apply], [Abort] and [Push] are the operator's side. They
// form a state machine whose only durable state is the newest map in the store:
//
//	stable --(new members ready)--> probe --(servers reach them, C2)--> joint --(barrier, C3 or C6)--> stable, new members
//	                                  \-----------------------------------\----(Abort)---------------> stable, old members
//
// Each transition is one compare-and-swap (C1), so a caller may be killed at any point and any
// operator can resume or abort. The caller supplies an [Environment] that keeps the duties
// listed on its methods.
package reconfig
