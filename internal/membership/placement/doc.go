// Package placement decides which acceptors vote on which volume: it defines the topology,
// volume IDs, homes, cells and the signed cluster map.
//
// Guarantees:
//   - A volume ID resolves to the same cell in every map version that has its home.
//     [ValidateSuccessor] refuses a version that would change this.
//   - [BuildMap] and [PlanMap] are deterministic. They satisfy the placement rules where
//     the topology allows, and return a [Warning] where it does not.
//   - [VerifyMap] returns only maps that carry a valid signature and are consistent.
//
// The package has no sockets, goroutines, clock reads or global randomness.
//
// Callers never modify a [Map]; [Map.DeriveNext] builds the next version. Callers store a
// volume's ID once and never generate it again, because two IDs are two leases.
package placement
