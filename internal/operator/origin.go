package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/mapstore"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// ErrUnverifiedStore means that the map store may have missed versions, and that too few acceptors can tell (C1).
var ErrUnverifiedStore = errors.New("too few acceptors answer with a stored map to show that the map store is current")

// checkStoreIsCurrent runs before each push and commit. No acceptor that answered contradicts the
// store by then, but a store that has gone back may list only acceptors that are retired, off or wiped.
func (e *environment) checkStoreIsCurrent(isCommit bool) error {
	head := e.head.Map
	hasMap := func(member placement.MemberID) bool { return e.storedVersions[member] > 0 }
	isVerified := slices.ContainsFunc(head.Cells, func(cell placement.Cell) bool {
		return reconfig.HasQuorum(placement.Cell{Members: cell.Members}, hasMap)
	})
	if isVerified && !isCommit {
		return nil
	}
	if err := e.compareWithMapFile(); err != nil || isVerified || e.hasCommitted {
		return err
	}
	if err := e.compareWithSeeds(); err != nil || e.IsStoreCurrent {
		return err
	}
	origin, err := e.Store.GetOrigin(e.ctx)
	if err != nil || origin == mapstore.OriginOriginal {
		return err
	}
	if origin == mapstore.OriginCopy {
		return fmt.Errorf("%w, and the store, at version %d, was copied or restored", ErrUnverifiedStore, head.Version)
	}
	if isCommit && !slices.ContainsFunc(head.Cells, func(cell placement.Cell) bool { return slices.ContainsFunc(cell.Members, hasMap) }) {
		return fmt.Errorf("%w: no member of version %d does", ErrUnverifiedStore, head.Version)
	}
	return nil
}

// compareWithMapFile accepts any signer, because a host that has missed versions may have missed a key's replacement too.
// It ignores a file that cannot be decoded as a map of this cluster.
func (e *environment) compareWithMapFile() error {
	exported, err := placement.LoadUnverifiedMap(e.MapFile)
	if err == nil && exported.ClusterID == e.head.Map.ClusterID {
		return e.checkIsAncestor(exported, "map_file "+e.MapFile)
	}
	return nil
}

// compareWithSeeds asks every seed, because the first to answer may be a retired acceptor with the store's version. It also
// asks the map's acceptors, because a host that has missed a key's replacement may have missed versions too.
func (e *environment) compareWithSeeds() error {
	addresses := slices.Clone(e.Seeds)
	for _, acceptor := range e.head.Map.Acceptors {
		if address := acceptor.Address.String(); e.storedVersions[acceptor.ID] == 0 && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for index, result := range control.CallEach(addresses, e.fetchTrustedMap) {
		source := addresses[index]
		if index < len(e.Seeds) {
			source += " in the setting acceptors"
		}
		hasOtherKeys := errors.Is(result.Err, control.ErrUnauthenticated) || errors.Is(result.Err, placement.ErrBadSignature)
		if hasOtherKeys && !e.IsStoreCurrent {
			return fmt.Errorf("%w, and %s has other keys than this host (%w)", ErrUnverifiedStore, source, result.Err)
		}
		if result.Err != nil {
			continue
		}
		if err := e.checkIsAncestor(result.Value.Map, source); err != nil {
			return err
		}
	}
	return nil
}

// fetchTrustedMap returns the map at address if SigningKey or TrustedKeys verifies it. An acceptor keeps a map of the
// previous signer for as long as the first version of SigningKey is withheld (C2).
func (e *environment) fetchTrustedMap(address string) (control.SignedMap, error) {
	client := e.client
	signed, err := client.GetMap(e.ctx, address, 0)
	if !errors.Is(err, placement.ErrBadSignature) || e.TrustedKeys == nil {
		return signed, err
	}
	client.PublicKey = *e.TrustedKeys
	return client.GetMap(e.ctx, address, 0)
}

// checkIsAncestor requires that m, which was obtained from source, is in the store's chain.
func (e *environment) checkIsAncestor(m *placement.Map, source string) error {
	// The store is read after m, and e.head stays the version that the procedure expects.
	stored, err := e.readStore()
	if err == nil && (m.Version > stored.Map.Version || placement.CheckSameChain(m, stored.Map) != nil) {
		return fmt.Errorf("%w: %s has a version %d that the map store, at version %d, never committed",
			placement.ErrForkedChain, source, m.Version, stored.Map.Version)
	}
	return err
}

// markConfirmedStore marks the store as original if a majority of every cell has its version. If that fails,
// as in a read-only directory, checkStoreIsCurrent is only stricter.
func (e *environment) markConfirmedStore() {
	head := e.head.Map
	hasHead := func(member placement.MemberID) bool { return e.storedVersions[member] == head.Version }
	if slices.ContainsFunc(head.Cells, func(cell placement.Cell) bool { return !reconfig.HasQuorum(cell, hasHead) }) {
		return
	}
	if origin, err := e.Store.GetOrigin(e.ctx); err == nil && origin != mapstore.OriginOriginal {
		_ = e.Store.MarkOriginal(e.ctx, e.head.Document)
	}
}

// push runs procedure, and then markConfirmedStore.
func (e *environment) push(procedure func(reconfig.Environment) (reconfig.Result, error)) (reconfig.Result, error) {
	result, err := procedure(e.addHolderMonitor())
	if err == nil {
		e.markConfirmedStore()
	}
	return result, err
}
