// Package control is the HTTP API that an acceptor serves on the TCP port of its base
// address, and its client. It distributes cluster maps and reports acceptor state; no
// lease operation passes through it.
//
// Guarantees:
//   - Every request and every response is authenticated with a key of the cluster's
//     keyring. A response is bound to the random nonce of its request, so it was produced
//     after the request was sent. Authentication uses no clock. Traffic is not encrypted.
//     Only GET keyless-map needs no key. It gives the signed map to an acceptor's IP address, for the hash of an ancestor (M10).
//   - A server's or a reader's credential can fetch maps, read state and report its own failed paths, and nothing else.
//     A denied server can only fetch maps and read the status.
//   - A request to vote on a map also carries the operator's signature, so no other node can forge one (M3).
//   - Header, body and concurrency limits are fixed. The server reads a body only after
//     it has authenticated the headers, and refuses a recent nonce. Connections that have
//     not authenticated cannot keep others out.
//
// The format version is the first path segment. Within one version, clients ignore unknown
// response fields, so that a cluster can be upgraded one node at a time.
//
// Requests, all under /v1:
//   - GET map, status, census and record read an acceptor's state. GET and POST paths carry the clients' reports of unreachable
//     members.
//   - Acceptors use GET floor, POST compare (C1) and POST recovery/page (G6) among themselves.
//   - Operators use POST commit (M3), reach and recovery/pass, and candidates for handovers. The inventory uses live-keys,
//     idle-keys, deletions and inventory-check.
package control
