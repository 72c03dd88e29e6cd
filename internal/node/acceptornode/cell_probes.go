package acceptornode

import (
	"context"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// ProbeCellMembers is ProbePeers for all acceptors that share a cell with n. Each member of a healthy majority then has a healthy
// prober, and a member without a running prober is in no cell with a majority.
func (n *Node) ProbeCellMembers(ctx context.Context) map[string]bool {
	m := n.GetMap()
	if m == nil {
		return nil
	}
	sharesCell := map[placement.MemberID]bool{}
	for _, cell := range m.Cells {
		if cell.HasMember(n.id) {
			for _, member := range slices.Concat(cell.Members, cell.NextMembers) {
				sharesCell[member] = member != n.id
			}
		}
	}
	peers := slices.DeleteFunc(slices.Clone(m.Acceptors), func(member placement.Acceptor) bool { return !sharesCell[member.ID] })
	isReachable := map[string]bool{}
	for _, result := range control.CallEach(peers, func(peer placement.Acceptor) (control.Status, error) { return n.newClient().ProbeStatus(ctx, peer) }) {
		if result.Err == nil && result.Value.State != control.StateNoMap {
			isReachable[result.Value.Name] = result.Value.State != control.StateUDPUnreachable
		}
	}
	return isReachable
}
