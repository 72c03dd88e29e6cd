package wire

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// serverIDOffset is where an owner with a server credential has its server ID.
	serverIDOffset = 8
	keyIDSize      = 4
	proofContext   = "volease release proof v1"
)

// BindOwner returns the owner as which the process with the random incarnation may send under keys.
func BindOwner(incarnation paxoslease.Owner, keys *keyring.Keyring) paxoslease.Owner {
	if keys.ServerID != 0 {
		binary.LittleEndian.PutUint64(incarnation[serverIDOffset:], keys.ServerID)
	}
	return incarnation
}

// MayActFor reports whether the credential of an opened header could also send as owner.
func (h *Header) MayActFor(owner paxoslease.Owner) bool {
	return h.ServerID == 0 || binary.LittleEndian.Uint64(owner[serverIDOffset:]) == h.ServerID
}

// isPermitted reports whether the credential that has authenticated header may send it.
func (e *Endpoint) isPermitted(header *Header) bool {
	isFromReader := e.IsFromReader(header)
	switch {
	case header.ServerID == 0 && !isFromReader:
		return true
	case header.FromAcceptor:
		return false
	case header.ServerID != 0:
		return !isFromReader && e.hasOwnIdentity(header)
	default:
		return header.Class == transport.ClassLookup && header.Layer == LayerLookup && !header.IsReply
	}
}

// hasOwnIdentity reports whether the owner and the name in header belong to its ServerID.
func (e *Endpoint) hasOwnIdentity(header *Header) bool {
	if binary.LittleEndian.Uint64(header.Sender[serverIDOffset:]) != header.ServerID {
		return false
	}
	state := e.findKeyState(header.getKeyName())
	if state.serverName == "" && keyring.ComputeServerID(string(header.Name)) == header.ServerID {
		state.serverName = string(header.Name)
	}
	return state.serverName != "" && state.serverName == string(header.Name)
}

// IssueReleaseProof returns the Data of tombstone, which the receiver needs to forward it (R6). The result
// is empty for a member, and valid until the next use of the Endpoint other than Append.
func (b *Batch) IssueReleaseProof(tombstone *Entry) []byte {
	if b.Header.ServerID == 0 {
		return nil
	}
	return b.endpoint.computeReleaseProof(b.Header.KeyID, tombstone)
}

// IsReleaseProven reports whether the sender of header is a member, or an acceptor has reported the release
// that it forwards. Otherwise a server could end another's lease.
func (e *Endpoint) IsReleaseProven(header *Header, forwarded *Entry) bool {
	if header.ServerID == 0 {
		return true
	}
	proof := forwarded.Data
	return len(proof) == keyIDSize+tagSize && hmac.Equal(proof, e.computeReleaseProof(binary.LittleEndian.Uint32(proof), forwarded))
}

func (e *Endpoint) computeReleaseProof(keyID uint32, release *Entry) []byte {
	content := append(e.workspace.content[:0], proofContext...)
	content = append(content, release.Key[:]...)
	content = append(content, release.Ballot.Owner[:]...)
	content = binary.LittleEndian.AppendUint64(content, release.Ballot.Counter)
	proof := binary.LittleEndian.AppendUint32(e.workspace.entryData[:0], keyID)
	return append(proof, e.computeTag(keyName{keyID: keyID}, content)...)
}
