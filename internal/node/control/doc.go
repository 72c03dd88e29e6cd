// Package control is the HTTP API that an acceptor serves on the TCP port of its base
// address, and its client. It distributes cluster maps and reports acceptor state; no
// lease operation passes through it.
//
// Guarantees:
//   - Every request and every response is authenticated with a key of the cluster's
//     keyring. A response is bound to the random nonce of its request, so it was produced
//     after the request was sent. Authentication uses no clock. Traffic is not encrypted.
//   - A read-only credential can fetch maps and read state, and nothing else.
//   - A request to vote on a map also carries the operator's signature, so no other node can forge one (M3).
//   - Header, body and concurrency limits are fixed. The server reads a body only after
//     it has authenticated the headers, and refuses a recent nonce. Connections that have
//     not authenticated cannot keep others out.
//
// The format version is the first path segment. Within one version, clients ignore unknown
// response fields, so that a cluster can be upgraded one node at a time.
package control
