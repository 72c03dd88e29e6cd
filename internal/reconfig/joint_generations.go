package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/wire"
)

// JointImporter is an optional part of an Environment. Without it, joining members learn generations only from holders until the step copy.
type JointImporter interface {
	// ImportJointGenerations calls acceptor.Engine.ImportJointGenerations at each target. It ignores those that fail.
	ImportJointGenerations(version uint64, targets []PushTarget, imports GenerationsByMember) error
}

// copyJointGenerations makes one attempt to give the joining members the old members' generations for the joint configuration, so
// that a volume can fail over whose holder stopped before it had that version (G6). It needs no barrier.
func (p *procedure) copyJointGenerations() error {
	importer, found := p.environment.(JointImporter)
	if !found {
		return nil
	}
	sources, targets := p.listCopyParticipants()
	exports, err := p.environment.ExportGenerations(p.head.Version, sources)
	if err != nil {
		return err
	}
	imports := MergeGenerations(p.head, exports)
	for member, generations := range imports {
		imports[member] = slices.DeleteFunc(generations, func(imported wire.VolumeGeneration) bool { return !p.head.Cells[imported.Cell].IsJoining(member) })
	}
	targets = slices.DeleteFunc(targets, func(target PushTarget) bool { return len(imports[target.Acceptor.ID]) == 0 })
	if len(targets) == 0 {
		return nil
	}
	// This reads the store after the incarnations, so no earlier incarnation has voted in the next version.
	if latest, err := p.environment.LoadMap(); err != nil || latest.Version != p.head.Version {
		return err
	}
	return importer.ImportJointGenerations(p.head.Version, targets, imports)
}
