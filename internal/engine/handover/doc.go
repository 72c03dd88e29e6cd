// Package handover moves primaries on request, without I/O. A Coordinator asks the holders at a bounded rate, one batch at
// a time, and observes the successors. A Responder passes each request to the holder's application.
//
// Guarantees (H1 to H5 in docs/design/lookups.md):
//   - Only the application ends a term. A Responder never releases a lease.
//   - A request names one term by its token, and carries a nonce that its holder has issued within NonceLifetime. So it
//     affects no other term, starts at most one action, and has no effect if it is late.
//   - OutcomeMoved follows only a lookup that has shown another holder with a higher token.
//
// The caller passes to a Responder only the requests that the members' keyring has signed.
package handover
