// Package acceptornode is a running acceptor: the engine of package acceptor on an event
// loop, its state file, its votes on maps (package consensus) and the control API.
//
// Guarantees:
//   - The state directory is locked and the address is bound exclusively before the restart
//     wait begins (C5).
//   - The engine votes in a cell only while the map lists the ID of the state directory (M2), and after
//     tokenfloor.Keeper has raised its floor.
//   - A map or a vote on one is durable before the node enforces or reports it (M2, M3).
//   - The only file that is ever written is the state file: when it is created, three times per
//     version, and never on the event loop (P8).
//   - When idle, the node contacts one peer every 30 s and checks its keyring file every 5 s.
//
// The caller must call Close, and should exit when Done is closed.
package acceptornode
