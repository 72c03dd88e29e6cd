package acceptornode

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	// refreshInterval is the mean time between two checks for a map that no request has announced.
	refreshInterval = 30 * time.Second
	// bootstrapInterval replaces it while the acceptor has no map.
	bootstrapInterval = time.Second
	// A hint is followed up with at most hintAttemptCount fetches of at most maxFetchAddresses
	// addresses each.
	hintAttemptCount  = 4
	hintRetryInterval = 200 * time.Millisecond
	maxFetchAddresses = 16
)

// mapHint says that a map version exists. The acceptor at address has it, if address is valid.
type mapHint struct {
	version uint64
	address netip.AddrPort
}

// requestMap asks for a fetch if hint names a newer map. It does not block.
func (n *Node) requestMap(hint mapHint) {
	if hint.version <= getVersion(n.GetMap()) {
		return
	}
	for {
		pending := n.pendingHint.Load()
		if pending != nil && pending.version >= hint.version {
			return
		}
		if n.pendingHint.CompareAndSwap(pending, &mapHint{version: hint.version, address: hint.address}) {
			break
		}
	}
	select {
	case n.hintWake <- struct{}{}:
	default:
	}
}

// runMapRefresh fetches the first map from the seeds, and later ones from peers.
func (n *Node) runMapRefresh() {
	if n.GetMap() != nil {
		// The state directory may be older than its peers' maps. The restart wait leaves the time to learn that.
		_ = n.fetchMap(n.listFetchAddresses(netip.AddrPort{}, maxFetchAddresses))
	}
	for addressCount := maxFetchAddresses; n.GetMap() == nil; {
		err := n.fetchMap(n.listFetchAddresses(netip.AddrPort{}, addressCount))
		if err == nil {
			break
		}
		// Seeds without a map mean a new cluster, whose acceptors all poll the same few seeds.
		if addressCount = maxFetchAddresses; errors.Is(err, control.ErrNoNewerMap) {
			addressCount = 1
		}
		select {
		case <-n.ctx.Done():
			return
		case <-n.hintWake:
			n.followPendingHint()
		case <-time.After(bootstrapInterval/2 + rand.N(bootstrapInterval)):
		}
	}
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.hintWake:
			n.followPendingHint()
		case <-time.After(refreshInterval/2 + rand.N(refreshInterval)):
			_ = n.fetchMap(n.listFetchAddresses(netip.AddrPort{}, 1)) // usually there is no newer map
		}
	}
}

func (n *Node) followPendingHint() {
	hint := n.pendingHint.Swap(nil)
	for attempt := 0; hint != nil && attempt < hintAttemptCount && hint.version > getVersion(n.GetMap()); attempt++ {
		if n.fetchMap(n.listFetchAddresses(hint.address, maxFetchAddresses)) != nil && !n.sleep(hintRetryInterval) {
			return
		}
	}
}

// fetchMap returns nil if one of addresses had a newer map.
func (n *Node) fetchMap(addresses []string) error {
	m, err := n.newClient().FetchSignedMap(n.ctx, addresses, getVersion(n.GetMap()))
	if err != nil {
		n.logger.Debug("no map fetched", "error", err)
		return err
	}
	if err = n.adoptMap(m); err != nil && n.ctx.Err() == nil {
		n.logger.Error("map not updated", "error", err)
	}
	return err
}

// sleep returns false if the node closes first.
func (n *Node) sleep(duration time.Duration) bool {
	select {
	case <-n.ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// listFetchAddresses returns up to limit addresses: preferred, then a random sample of the
// members of the acceptor's own cells alternating with one of all acceptors and seeds.
func (n *Node) listFetchAddresses(preferred netip.AddrPort, limit int) []string {
	var addresses, peers []string
	others := slices.Clone(n.config.Seeds)
	if preferred.IsValid() {
		addresses = append(addresses, preferred.String())
	}
	if m := n.GetMap(); m != nil {
		isPeer := n.findPeers(m)
		for _, member := range m.Acceptors {
			switch address := member.Address.String(); {
			case member.ID == n.id || member.Address == preferred:
			case isPeer[member.ID]:
				peers = append(peers, address)
			default:
				others = append(others, address)
			}
		}
	}
	for len(addresses) < limit && len(peers)+len(others) > 0 {
		source := &others
		if len(peers) > 0 && (len(addresses)%2 == 0 || len(others) == 0) {
			source = &peers
		}
		index := rand.N(len(*source))
		addresses = append(addresses, (*source)[index])
		*source = slices.Delete(*source, index, index+1)
	}
	return addresses
}
