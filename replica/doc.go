// Package replica is the failover logic of a volume with two copies: the candidacy loop, a durable fence
// for tokens, and the generation steps of docs/replicas.md. The caller supplies the data path and the transport.
//
// Guarantee: a copy that lacks a write for which Term.Write has returned nil, or data for which Term.Read has,
// never becomes primary, unless an operator calls Copy.Promote.
//
// Caller's duties: change the data only inside Term.Write and Copy.ApplyWrite, and make it durable there;
// order overlapping writes, including those of Config.Resynchronize; have the client open a new Session after
// a write whose outcome it does not know; and empty Config.Directory whenever the data is lost or restored
// from a backup.
package replica
