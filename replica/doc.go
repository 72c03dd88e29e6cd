// Package replica is the failover logic of a volume with one to three copies: the candidacy loop, a durable fence
// for tokens, replica sets, and a write-intent bitmap. The caller supplies the data path and the transport, as
// docs/guides/replicas.md describes. A server opens one Host, and a Copy for each volume. Open is the short form for a single pair.
//
// Guarantee: a copy that lacks a write for which Term.Write has returned nil, or data for which Term.Read has,
// never becomes primary, unless an operator calls Copy.Promote.
//
// Caller's duties: change the data only inside Term.Write and Copy.ApplyWrite, only within the stated extent, and make
// it durable there; order overlapping writes, including those of Resynchronize; have the client open a new Session after
// a write whose outcome it does not know; and empty the copy's directory whenever the data is lost or restored
// from a backup.
package replica
