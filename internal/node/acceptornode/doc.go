// Package acceptornode is a running acceptor: the engine of package acceptor on an event
// loop, its stored map, the catch-up of package reconfig and the control API.
//
// Guarantees:
//   - The state directory is locked and the address is bound exclusively before the restart
//     wait begins (C5).
//   - The engine votes in a cell only while reconfig.CatchUp allows it (C4), and after
//     tokenfloor.Keeper has raised its floor.
//   - A map is reported as stored only after the engine enforces it and it is durable (C3).
//   - The only files that are ever written are the map and its provisional mark, once per
//     version, and never on the event loop (P8).
//   - When idle, the node contacts one peer every 30 s and checks its keyring file every 5 s.
//
// The caller must call Close, and should exit when Done is closed.
package acceptornode
