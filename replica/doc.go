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
//
// The write-intent bitmap has at most 16,384 regions of at least 1 MiB. A mark is cleared 30 to 60 s after the region's
// last write. The primary retries a failed or slow secondary with a backoff of up to a minute.
//
// RepairLocal takes a block from a stale copy only if that provably has its current data. It refuses a block that was
// written since, and after a restart every block of a marked region.
//
// A Copy from Open reaches only one other copy, so a write during a replacement makes the old copy stale.
package replica
