package reconfig

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// JointImporter is an optional part of an Environment. Without it, joining members learn generations only from holders until the step copy.
type JointImporter interface {
	// ImportJointGenerations calls acceptor.Engine.ImportJointGenerations at each target. It returns the targets at which that has succeeded.
	ImportJointGenerations(version uint64, targets []PushTarget, imports GenerationsByMember) ([]PushTarget, error)
}

// jointCopyState has the successful calls of copyJointGenerations, which later passes do not repeat.
type jointCopyState struct {
	importer JointImporter
	exports  GenerationsByMember
	// confirmed has the incarnations that have imported their part of exports, or have no part in it.
	confirmed  []PushTarget
	isFinished bool
}

func (s *jointCopyState) isPending() bool { return s.importer != nil && !s.isFinished }

// startJointCopy makes each pass run copyJointGenerations until that is finished. A second call has no effect.
func (p *procedure) startJointCopy() {
	if importer, found := p.environment.(JointImporter); found && p.jointCopy.importer == nil {
		p.jointCopy = jointCopyState{importer: importer, exports: GenerationsByMember{}}
	}
}

// copyJointGenerations makes one attempt to give the joining members the old members' generations for the joint configuration, so
// that a volume can fail over whose holder stopped before it had that version (G6). It needs no barrier.
func (p *procedure) copyJointGenerations() error {
	state := &p.jointCopy
	if !state.isPending() || IsChangeUnstarted(p.head, p.reports) {
		return nil
	}
	sources, targets := p.listCopyParticipants()
	exports, err := p.environment.ExportGenerations(p.head.Version, slices.DeleteFunc(sources, func(source placement.Acceptor) bool {
		_, hasExported := state.exports[source.ID]
		return hasExported
	}))
	if err != nil {
		return err
	}
	if len(exports) > 0 {
		maps.Copy(state.exports, exports)
		state.confirmed = nil
	}
	imports := MergeGenerations(p.head, state.exports)
	for member, generations := range imports {
		imports[member] = slices.DeleteFunc(generations, func(imported wire.VolumeGeneration) bool { return !p.head.Cells[imported.Cell].IsJoining(member) })
	}
	var unconfirmed []PushTarget
	for _, target := range targets {
		switch {
		case slices.ContainsFunc(state.confirmed, func(other PushTarget) bool {
			return other.Acceptor.ID == target.Acceptor.ID && other.Incarnation == target.Incarnation
		}):
		case len(imports[target.Acceptor.ID]) == 0:
			state.confirmed = append(state.confirmed, target)
		default:
			unconfirmed = append(unconfirmed, target)
		}
	}
	if len(unconfirmed) > 0 {
		// This reads the store after the incarnations, so no earlier incarnation has voted in the next version.
		if latest, err := p.environment.LoadMap(); err != nil || latest.Version != p.head.Version {
			return err
		}
		confirmed, err := state.importer.ImportJointGenerations(p.head.Version, unconfirmed, imports)
		if err != nil {
			return err
		}
		state.confirmed = append(state.confirmed, confirmed...)
	}
	pendingCount, _ := p.findUncopiedCells(state.exports, state.confirmed)
	state.isFinished = pendingCount == 0
	return nil
}

// sleepAndRetryJointCopy is Environment.Sleep, with a pass every pollInterval while the joint copy is pending.
func (p *procedure) sleepAndRetryJointCopy(duration time.Duration) error {
	monitor, hasClock := p.environment.(HolderMonitor)
	for hasClock && p.jointCopy.isPending() && duration > pollInterval {
		startedAt := monitor.GetTime()
		if err := p.environment.Sleep(pollInterval); err != nil {
			return err
		}
		if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
			return err
		}
		duration -= monitor.GetTime().Sub(startedAt)
	}
	return p.environment.Sleep(max(duration, 0))
}
