package control

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	candidatesPath = "/v1/candidates"
	// A candidate is the key, the cell in 4 bytes, the rank, 1 for a holder, the length of the name, and the name.
	candidateHeaderSize = volumeKeySize + 4 + 3
	// maxCandidatesSize admits all records of an acceptor.
	maxCandidatesSize = int64(candidateHeaderSize+wire.MaxNameLength) << 25
)

// Candidate is acceptor.Candidate.
type Candidate struct {
	Volume   placement.VolumeRef
	Server   string
	Rank     uint8
	IsHolder bool
}

// Candidates is an encoded list.
type Candidates []byte

// AppendCandidate returns c with one more element.
func (c Candidates) AppendCandidate(added Candidate) Candidates {
	var role byte
	if added.IsHolder {
		role = 1
	}
	c = binary.LittleEndian.AppendUint32(append(c, added.Volume.Key[:]...), uint32(added.Volume.Cell))
	return append(append(c, added.Rank, role, byte(len(added.Server))), added.Server...)
}

// Decode calls visit with the argument of each call of AppendCandidate.
func (c Candidates) Decode(visit func(Candidate)) error {
	names := map[string]string{}
	for len(c) > 0 {
		if len(c) < candidateHeaderSize || len(c) < candidateHeaderSize+int(c[candidateHeaderSize-1]) {
			return fmt.Errorf("a list of candidates ends with an incomplete element of %d bytes", len(c))
		}
		fields, name := c[volumeKeySize:candidateHeaderSize], c[candidateHeaderSize:][:c[candidateHeaderSize-1]]
		server, isKnown := names[string(name)]
		if !isKnown {
			server = string(name)
			names[server] = server
		}
		volume := placement.VolumeRef{Key: placement.VolumeKey(c), Cell: placement.CellID(binary.LittleEndian.Uint32(fields))}
		visit(Candidate{Volume: volume, Server: server, Rank: fields[4], IsHolder: fields[5] == 1})
		c = c[candidateHeaderSize+len(name):]
	}
	return nil
}

// ListCandidates returns the volumes that server holds or waits for at member or, if server is empty, the best-ranked
// standby of each held volume.
func (c Client) ListCandidates(ctx context.Context, member placement.Acceptor, server string) (Candidates, error) {
	return c.send(ctx, call{
		method: http.MethodGet, address: member.Address.String(), path: candidatesPath, query: url.Values{"server": {server}},
		timeout: documentTimeout, maxResponseSize: maxCandidatesSize,
	})
}
