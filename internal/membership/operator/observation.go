package operator

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// maxRelayCount limits the acceptors that are asked whether they reach an unresponsive one.
const maxRelayCount = 16

var (
	errUnresponsive = errors.New("the acceptor has not answered")
	errCannotWrite  = errors.New("cannot write to its state directory")
)

// observation has the statuses of the acceptors of one map, and fetches their censuses on demand.
type observation struct {
	session *session
	m       *placement.Map
	// statuses is parallel to m.Acceptors.
	statuses   []control.Result[control.Status]
	getHolders func() holderState
}

// holderState is the evaluation of the censuses.
type holderState struct {
	health   control.Health
	versions control.ConfirmedVersions
	paths    control.HolderPaths
}

func (s *session) observeStatuses(m *placement.Map, probesUDP bool) *observation {
	o := &observation{session: s, m: m, statuses: slices.Repeat([]control.Result[control.Status]{{Err: errUnresponsive}}, len(m.Acceptors))}
	o.getHolders = sync.OnceValue(o.fetchHolders)
	getStatus := control.Client.GetStatus
	if probesUDP {
		getStatus = control.Client.ProbeStatus
	}
	callAll(s, m.Acceptors, func(client control.Client, acceptor placement.Acceptor) (control.Status, error) {
		status, err := getStatus(client, s.ctx, acceptor)
		if status.StoreError != "" { // It can neither vote on a map nor drain one.
			err = fmt.Errorf("%w: %s", errCannotWrite, status.StoreError)
		}
		return status, err
	}, func(index int, status control.Status) bool {
		o.statuses[index] = control.Result[control.Status]{Value: status}
		return false
	})
	return o
}

func (s *session) observeNewest() (*observation, error) {
	if err := s.refreshMap(); err != nil {
		return nil, err
	}
	return s.observeStatuses(s.getMap(), false), nil
}

// Observe implements controller.Environment.
func (s *session) Observe(m *placement.Map) (controller.Observation, error) {
	o := s.observeStatuses(m, !s.status.IsConverged || s.status.Map != m)
	reports, statuses := map[placement.MemberID]controller.Report{}, map[placement.MemberID]control.Status{}
	for _, result := range o.statuses {
		if status := result.Value; result.Err == nil {
			statuses[status.ID] = status
			reports[status.ID] = controller.Report{
				DirectoryID: status.DirectoryID, IsUpgraded: m.IsLegacy() && status.IsEnrolled, Problem: o.describeProblem(status),
				Current: decodeMapID(status.MapVersion, status.MapHash), Drained: decodeMapID(status.DrainedVersion, status.DrainedHash),
				IsInRestartWait: status.RestartWaitLeft > 0,
			}
		}
	}
	storeErrors := map[placement.MemberID]string{}
	for member, err := range s.failures.Range {
		if errors.Is(err.(error), errCannotWrite) || errors.Is(err.(error), control.ErrKeyRejected) {
			storeErrors[member.(placement.MemberID)] = err.(error).Error()
		}
	}
	return controller.Observation{
		Reports: reports, StoreErrors: storeErrors, ListRunning: o.listRunning, HoldersFollowMap: o.holdersFollowMap,
		IsReady: func(member placement.MemberID, cell placement.CellID) bool {
			return statuses[member].IsReadyIn(cell, m.Cells[cell].Epoch)
		},
		GetHolderPaths: func() controller.HolderPaths { return controller.HolderPaths(o.getHolders().paths) },
		HoldersReachJoiningMembers: func(cell placement.CellID) bool {
			return o.getHolders().health.HoldersReachJoiningMembers(cell) && o.holdersFollowMap(cell)
		},
	}, context.Cause(s.ctx)
}

// decodeMapID returns the zero value for a malformed hash.
func decodeMapID(version uint64, hash string) (id consensus.MapID) {
	if decoded, _ := hex.DecodeString(hash); copy(id.Hash[:], decoded) == len(id.Hash) {
		id.Version = version
	}
	return id
}

// describeProblem returns a controller.Report.Problem.
func (o *observation) describeProblem(status control.Status) string {
	switch {
	case status.DirectoryID == placement.DirectoryID{}:
		return "runs an earlier release"
	case status.State == control.StateUDPUnreachable:
		return fmt.Sprintf("does not answer on UDP ports %v", status.UnreachablePorts)
	case !status.IsEnrolled:
		return "is not enrolled"
	case status.RestartWaitLeft > 0:
		return "is in its restart wait"
	case o.lacksKeyInUse(status):
		return "lacks a key that current members send with"
	}
	return ""
}

// lacksKeyInUse reports whether an acceptor in no cell would drop the servers' datagrams. This host's keyring may be outdated too.
func (o *observation) lacksKeyInUse(status control.Status) bool {
	return !o.m.IsCellMember(status.ID) && slices.ContainsFunc(o.statuses, func(other control.Result[control.Status]) bool {
		return other.Err == nil && !slices.Contains(status.KeyIDs, other.Value.PrimaryKeyID) && o.m.IsCellMember(other.Value.ID)
	})
}

func (o *observation) fetchHolders() holderState {
	survey := control.Survey{Map: o.m, Statuses: slices.Clone(o.statuses)}
	censuses := o.session.client.SurveyHolders(o.session.ctx, &survey)
	return holderState{survey.ComputeHealth(), control.ComputeConfirmedVersions(o.m, censuses), survey.ComputeHolderPaths(censuses)}
}

// holdersFollowMap reports whether each holder and standby of cell has fetched a map since the change began. It need not be the
// newest, so that other commits do not delay the change.
func (o *observation) holdersFollowMap(cell placement.CellID) bool {
	s := o.session
	s.changeVersion = cmp.Or(s.changeVersion, o.m.Version)
	return o.getHolders().versions.HasConfirmed(cell, max(s.changeVersion, o.m.Cells[cell].Epoch))
}

// hasOutdatedHolder reports whether a holder or a standby lacks the current configuration of a cell.
func (o *observation) hasOutdatedHolder() bool {
	versions := o.getHolders().versions
	for id, cell := range o.m.Cells {
		if !versions.HasConfirmed(placement.CellID(id), cell.Epoch) {
			return true
		}
	}
	return false
}

func (o *observation) listResponsive() (responsive []placement.Acceptor) {
	for index, status := range o.statuses {
		if status.Err == nil && status.Value.MapVersion > 0 && status.Value.DirectoryID != (placement.DirectoryID{}) {
			responsive = append(responsive, o.m.Acceptors[index])
		}
	}
	return responsive
}

// listLegacyServers returns the names of the live servers that cannot read map format 4.
func (o *observation) listLegacyServers() []string {
	names := map[string]bool{}
	callAll(o.session, o.listResponsive(), func(client control.Client, acceptor placement.Acceptor) (control.Census, error) {
		return client.GetCensus(o.session.ctx, acceptor)
	}, func(_ int, census control.Census) bool {
		for name, server := range census {
			if server.NeedsLegacyMap {
				names[name] = true
			}
		}
		return false
	})
	return slices.Sorted(maps.Keys(names))
}

// listRunning implements controller.Observation.ListRunning. This host may be the only one that is cut off from acceptors.
func (o *observation) listRunning(acceptors []placement.Acceptor) ([]placement.MemberID, error) {
	s, relays := o.session, o.listResponsive()
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	var members, running []placement.MemberID
	var calls []func() ([]placement.MemberID, error)
	for _, acceptor := range acceptors {
		members = append(members, acceptor.ID)
		calls = append(calls, func() ([]placement.MemberID, error) {
			if _, err := s.client.GetStatus(s.ctx, acceptor); err != nil && !errors.Is(err, control.ErrKeyRejected) {
				return nil, err
			}
			return []placement.MemberID{acceptor.ID}, nil
		})
	}
	for chunk := range slices.Chunk(members, control.MaxReachCount) {
		for _, relay := range relays[:min(len(relays), maxRelayCount)] {
			calls = append(calls, func() ([]placement.MemberID, error) { return s.client.ListReached(s.ctx, relay, chunk) })
		}
	}
	for _, result := range control.CallEach(calls, func(call func() ([]placement.MemberID, error)) ([]placement.MemberID, error) { return call() }) {
		running = append(running, result.Value...)
	}
	return slices.Compact(slices.Sorted(slices.Values(running))), context.Cause(s.ctx)
}
