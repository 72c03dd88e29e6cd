package operator

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// maxRelayCount limits the acceptors that checkOffStatement asks.
const maxRelayCount = 16

// checkOffStatement asks some acceptors of next whether they reach one that is declared off,
// because this host may be the only one that is cut off from it (C3, C6).
func (e *environment) checkOffStatement(next *placement.Map) error {
	// An abort is safe without the statement.
	if next.History.IsChangeAborted && next.History.ChangeVersion == next.Version {
		return nil
	}
	relays := slices.DeleteFunc(slices.Clone(next.Acceptors), func(acceptor placement.Acceptor) bool { return e.storedVersions[acceptor.ID] == 0 })
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	relays = relays[:min(len(relays), maxRelayCount)]
	for members := range slices.Chunk(e.off, control.MaxReachCount) {
		results := control.CallEach(relays, func(relay placement.Acceptor) ([]placement.MemberID, error) {
			return e.client.ListReached(e.ctx, relay, members)
		})
		for index, result := range results {
			for _, member := range result.Value {
				if acceptor, found := e.head.Map.FindAcceptor(member); found {
					return fmt.Errorf("%w: %q at %v answers the acceptor %q", reconfig.ErrNotOff, acceptor.Name, acceptor.Address, relays[index].Name)
				}
			}
		}
	}
	return nil
}
