package acceptornode

import (
	"context"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// collectDigests asks the members of cellIDs, except failedMembers, to which it adds those that do not answer.
// mapVersion is that of the queries.
func (n *Node) collectDigests(m *placement.Map, cellIDs []placement.CellID, mapVersion uint64, failedMembers map[placement.MemberID]bool) map[placement.CellID]acceptor.CellDigests {
	cells := map[placement.CellID]acceptor.CellDigests{}
	for _, cell := range cellIDs {
		cells[cell] = acceptor.CellDigests{}
	}
	cellsByMember := map[placement.MemberID][]placement.CellID{}
	for cell := range cells {
		for _, id := range m.Cells[cell].Members {
			if !failedMembers[id] {
				cellsByMember[id] = append(cellsByMember[id], cell)
			}
		}
	}
	members := slices.Collect(maps.Keys(cellsByMember))
	results := control.CallEach(members, func(id placement.MemberID) (map[placement.CellID]wire.ExpiryDigest, error) {
		return n.requestDigests(m, id, cellsByMember[id], mapVersion)
	})
	answers := map[placement.MemberID]map[placement.CellID]wire.ExpiryDigest{}
	for index, result := range results {
		if answers[members[index]] = result.Value; result.Err != nil {
			failedMembers[members[index]] = true
		}
	}
	for cell := range cells {
		var digests []wire.ExpiryDigest
		for _, id := range m.Cells[cell].Members {
			if digest, found := answers[id][cell]; found {
				digests = append(digests, digest)
			}
		}
		cells[cell] = acceptor.NewCellDigests(digests, len(m.Cells[cell].Members))
	}
	return cells
}

func (n *Node) requestDigests(m *placement.Map, id placement.MemberID, cells []placement.CellID, mapVersion uint64) (map[placement.CellID]wire.ExpiryDigest, error) {
	member, _ := m.FindAcceptor(id)
	digestsByCell := map[placement.CellID]wire.ExpiryDigest{}
	for chunk := range slices.Chunk(cells, control.MaxDigestQueryCells) {
		query := control.DigestQuery{MapVersion: mapVersion, Cells: chunk}
		var digests []wire.ExpiryDigest
		var err error
		if size := query.ComputeExchangeSize(); id == n.id {
			digests, err = backend{n}.GetExpiryDigests(n.ctx, query)
		} else {
			err = n.expiryPacer.runExchange(n.ctx, countPeers(m, id), size, func() (_ exchangeResult, err error) {
				digests, err = n.newClient().GetExpiryDigests(n.ctx, *member, query)
				return exchangeResult{size: size}, err
			})
		}
		if err != nil {
			return nil, err
		}
		for index, cell := range chunk {
			digestsByCell[cell] = digests[index]
		}
	}
	return digestsByCell, nil
}

func (b backend) GetExpiryDigests(ctx context.Context, query control.DigestQuery) ([]wire.ExpiryDigest, error) {
	n := b.node
	m := n.GetMap()
	if m == nil {
		return nil, errNoMap
	}
	for _, cell := range query.Cells {
		if query.MapVersion != control.RepairMapVersion && int(cell) < len(m.Cells) {
			n.checkedCells.Store(cell, nil)
		}
	}
	isComplete := n.isExpiryLogComplete(query.MapVersion)
	digests := make([]wire.ExpiryDigest, len(query.Cells))
	err := n.runOnLoop(ctx, func(clock.Instant) {
		for index, cell := range query.Cells {
			digests[index] = n.voter.engine.GetExpiryDigest(cell)
			digests[index].IsComplete = isComplete
		}
	})
	if err != nil {
		return nil, err
	}
	return digests, nil
}
