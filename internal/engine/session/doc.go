// Package session is a server's side of its sessions with acceptors. Table sends the heartbeats and detects
// that an acceptor has lost the server's state. Renewer renews the server's ballots in groups, and computes
// their deadlines (R2, R7, R10) and suspensions (F6, F7). The package does not decide who gets a lease, and has no I/O, goroutines or clock.
//
// Caller's duties: call Renewer.ExpireDue before handling a datagram, and handle only the entries of
// datagrams that Table.Observe has admitted.
//
// A record only moves to a higher group ID. An acceptor ends a session that has been silent for about 30 s, and a reply with a
// new session ID voids that member's attachments and waiters.
package session
