package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// ErrUnverifiedStore means that the map store may have missed versions, and that too few acceptors can tell (C1).
var ErrUnverifiedStore = errors.New("too few acceptors answer with a stored map to show that the map store is current")

// checkStoreBeforePush needs a confirmation of each cell of targets, because a push makes wiped members vote in it. No acceptor
// that answered contradicts the store by then, but a store that has gone back may list members that are retired, off or wiped.
func (e *environment) checkStoreBeforePush(targets []reconfig.PushTarget) error {
	cells := e.head.Map.Cells
	isConfirmed := reconfig.MakeTargetCheck(e.head.Map, e.isCellConfirmed)
	areTargetsConfirmed := slices.ContainsFunc(cells, e.isCellConfirmed) &&
		!slices.ContainsFunc(targets, func(target reconfig.PushTarget) bool { return !isConfirmed(target.Acceptor.ID) })
	// C4: no barrier has retired a confirmed cell, so a file that may only be damaged does not stop a push to it.
	if err := e.compareWithMapFile(areTargetsConfirmed); err != nil {
		return err
	}
	return e.checkStoreIsCurrent(areTargetsConfirmed && slices.ContainsFunc(cells, e.hasStoredQuorum), e.head.Map)
}

// checkStoreBeforeCommit needs a quorum of every cell, because a later version may be in force in any single one.
func (e *environment) checkStoreBeforeCommit(next *placement.Map) error {
	if err := e.compareWithMapFile(false); err != nil {
		return err
	}
	return e.checkStoreIsCurrent(!slices.ContainsFunc(e.head.Map.Cells, func(cell placement.Cell) bool { return !e.hasStoredQuorum(cell) }), next)
}

// checkStoreIsCurrent compares the store with the seeds. Unless the members' answers suffice (isVerified), it also
// checks the store's origin. next is the version to commit, or the head for a push.
func (e *environment) checkStoreIsCurrent(isVerified bool, next *placement.Map) error {
	if e.hasCommitted && e.checkedCells != nil {
		return e.checkChangedCells(next)
	}
	// A silent seed must not delay the later steps of a procedure, such as an abort.
	if e.hasCommitted || isVerified && e.hasComparedSeeds {
		return nil
	}
	isVerified = isVerified || e.IsStoreCurrent
	if err := e.compareWithSeeds(isVerified); err != nil || isVerified {
		return err
	}
	origin, err := e.Store.GetOrigin(e.ctx)
	if err != nil || origin == mapstore.OriginOriginal {
		return err
	}
	if origin == mapstore.OriginCopy {
		return fmt.Errorf("%w, and the store, at version %d, was copied or restored", ErrUnverifiedStore, e.head.Map.Version)
	}
	return e.checkChangedCells(next)
}

// checkChangedCells is the check for a store that would not notice a restore. It is limited to the cells that next
// changes, so that such a store stays usable while other cells are down. A procedure checks each cell at its first commit that changes it.
func (e *environment) checkChangedCells(next *placement.Map) error {
	head := e.head.Map
	hasStoredMember := func(cell placement.Cell) bool { return slices.ContainsFunc(cell.Members, e.hasStoredMap) }
	if next != head && e.checkedCells == nil {
		if !slices.ContainsFunc(head.Cells, hasStoredMember) {
			return fmt.Errorf("%w: no member of version %d does", ErrUnverifiedStore, head.Version)
		}
		e.checkedCells = map[int]bool{}
	}
	for index, cell := range head.Cells {
		switch {
		case e.checkedCells[index]:
		case cell.Epoch == next.Cells[index].Epoch && (cell.IsChanging() || !next.Cells[index].IsChanging()):
		case !hasStoredMember(cell):
			return fmt.Errorf("%w: no member of cell %d in version %d does", ErrUnverifiedStore, index, head.Version)
		case cell.IsJoint() && e.mayHaveCompletedChange(cell):
			return fmt.Errorf("%w: no majority of the new members of cell %d in version %d does", ErrUnverifiedStore, index, head.Version)
		default:
			e.checkedCells[index] = true
		}
	}
	return nil
}

func (e *environment) hasStoredMap(member placement.MemberID) bool {
	return e.storedVersions[member] > 0
}

// hasStoredQuorum reports whether the answers show that cell has no later version than the store's in force.
func (e *environment) hasStoredQuorum(cell placement.Cell) bool {
	return reconfig.HasQuorum(placement.Cell{Members: cell.Members}, e.hasStoredMap) && (!cell.IsJoint() || !e.mayHaveCompletedChange(cell))
}

// mayHaveCompletedChange reports whether the new members of the joint cell may vote alone. Old members
// with the joint version do not exclude that, because they need not receive the final one.
func (e *environment) mayHaveCompletedChange(cell placement.Cell) bool {
	lacksJointVersion := func(member placement.MemberID) bool {
		return e.hasStoredMap(member) && e.storedVersions[member] < cell.Epoch
	}
	return !reconfig.HasQuorum(placement.Cell{Members: cell.NextMembers}, e.hasStoredMap) &&
		!reconfig.HasQuorum(placement.Cell{Members: cell.Members}, lacksJointVersion)
}

// isCellConfirmed reports whether the answers show that no barrier has retired the configuration of cell.
func (e *environment) isCellConfirmed(cell placement.Cell) bool {
	return e.hasStoredQuorum(cell) || reconfig.IsCellConfirmed(cell, func(member placement.MemberID) uint64 { return e.storedVersions[member] })
}

// compareWithMapFile ignores a file that cannot be decoded as a map of this cluster. If neither SigningKey nor TrustedKeys verifies the
// file, it is damaged or this host has missed a key's replacement. Such a file is ignored only if needsTrustedSigner is set.
func (e *environment) compareWithMapFile(needsTrustedSigner bool) error {
	exported, err := placement.LoadMap(e.MapFile, e.client.PublicKey)
	if errors.Is(err, placement.ErrBadSignature) {
		if !needsTrustedSigner {
			exported, err = placement.LoadUnverifiedMap(e.MapFile)
		} else if e.TrustedKeys != nil {
			exported, err = placement.LoadMap(e.MapFile, *e.TrustedKeys)
		}
	}
	if err == nil && exported.ClusterID == e.head.Map.ClusterID {
		return e.checkIsAncestor(exported, "map_file "+e.MapFile)
	}
	return nil
}

// compareWithSeeds asks every seed, because the first to answer may be a retired acceptor with the store's version. It also
// asks the map's acceptors, because a host that has missed a key's replacement may have missed versions too. If isVerified is set,
// an address with other keys is ignored. An address whose status request has just timed out is not asked again.
func (e *environment) compareWithSeeds(isVerified bool) error {
	addresses := slices.Clone(e.Seeds)
	for _, acceptor := range e.head.Map.Acceptors {
		if address := acceptor.Address.String(); e.storedVersions[acceptor.ID] == 0 && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return e.isSilent[address] })
	for index, result := range control.CallEach(addresses, e.fetchTrustedMap) {
		source := addresses[index]
		if slices.Contains(e.Seeds, source) {
			source += " in the setting acceptors"
		}
		hasOtherKeys := errors.Is(result.Err, control.ErrUnauthenticated) || errors.Is(result.Err, placement.ErrBadSignature)
		if hasOtherKeys && !isVerified {
			return fmt.Errorf("%w, and %s has other keys than this host (%w)", ErrUnverifiedStore, source, result.Err)
		}
		if result.Err != nil {
			continue
		}
		if err := e.checkIsAncestor(result.Value.Map, source); err != nil {
			return err
		}
	}
	e.hasComparedSeeds = true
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
	if err != nil {
		return err
	}
	return CheckIsInChain(m, stored.Map, source)
}

// CheckIsInChain requires that m, which was obtained from source, is stored or an ancestor of it. stored must have been read after m.
func CheckIsInChain(m, stored *placement.Map, source string) error {
	if m.Version > stored.Version || placement.CheckSameChain(m, stored) != nil {
		return fmt.Errorf("%w: %s has a version %d that the map store, at version %d, never committed",
			placement.ErrForkedChain, source, m.Version, stored.Version)
	}
	return nil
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
	e.hasComparedSeeds = false
	result, err := procedure(e.addHolderMonitor())
	if err == nil {
		e.markConfirmedStore()
	}
	return result, err
}
