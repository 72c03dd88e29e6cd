// Package inventory keeps the list of a cluster's volumes in a file, and finds those without a primary.
//
// The file has one ID per name. Writers take a lock, and report an ID only once it is durable, so neither a crash, a
// concurrent command, nor a change of the map or of a volume's replicas gives a name a second ID. Readers need no lock.
//
// Acceptors know only which volumes have a lease now. Which ones should have one is the operator's intent, and the
// inventory is its only record. The caller must keep the file.
package inventory
