// Package wire encodes and authenticates lease datagrams. A datagram is a Header, any number
// of Entries and a 16-byte HMAC-SHA256 tag, in at most transport.MaxDatagramSize bytes.
// docs/reference/wire-format.md describes the layout.
//
// The tag's key is bound to the cluster, and the tag covers the sender, the receiver and the
// traffic class. Datagrams are not encrypted, and the package does not detect replays: the
// protocol tolerates them. An Endpoint is not safe for concurrent use.
package wire
