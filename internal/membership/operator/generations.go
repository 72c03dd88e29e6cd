package operator

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func (e *environment) GetGenerationDigests(version uint64, sources []placement.Acceptor) (reconfig.DigestsByMember, error) {
	return querySources(e, version, sources, e.client.GetGenerationDigests)
}

func (e *environment) ExportGenerations(version uint64, sources []placement.Acceptor) (reconfig.GenerationsByMember, error) {
	return querySources(e, version, sources, e.client.ExportGenerations)
}

// querySources returns the results of the calls of query that succeed, and reports the errors of the others.
func querySources[T any](
	e *environment, version uint64, sources []placement.Acceptor, query func(context.Context, placement.Acceptor, uint64) (T, error),
) (map[placement.MemberID]T, error) {
	values := map[placement.MemberID]T{}
	for index, result := range control.CallEach(sources, func(source placement.Acceptor) (T, error) { return query(e.ctx, source, version) }) {
		if result.Err != nil {
			e.reportAcceptorError(sources[index], result.Err)
		} else {
			values[sources[index].ID] = result.Value
		}
	}
	return values, context.Cause(e.ctx)
}

func (e *environment) ImportGenerations(version uint64, targets []reconfig.PushTarget, imports reconfig.GenerationsByMember) ([]reconfig.PushTarget, error) {
	return e.importAtTargets(version, targets, imports, e.client.ImportGenerations)
}

var _ reconfig.JointImporter = (*environment)(nil)

func (e *environment) ImportJointGenerations(version uint64, targets []reconfig.PushTarget, imports reconfig.GenerationsByMember) ([]reconfig.PushTarget, error) {
	return e.importAtTargets(version, targets, imports, e.client.ImportJointGenerations)
}

// importAtTargets returns the targets at which send succeeds, and reports the errors of the others.
func (e *environment) importAtTargets(
	version uint64, targets []reconfig.PushTarget, imports reconfig.GenerationsByMember,
	send func(context.Context, placement.Acceptor, uint64, uint64, []wire.VolumeGeneration) error,
) ([]reconfig.PushTarget, error) {
	var confirmed []reconfig.PushTarget
	for index, result := range control.CallEach(targets, func(target reconfig.PushTarget) (struct{}, error) {
		return struct{}{}, send(e.ctx, target.Acceptor, target.Incarnation, version, imports[target.Acceptor.ID])
	}) {
		if result.Err != nil {
			e.reportAcceptorError(targets[index].Acceptor, result.Err)
		} else {
			confirmed = append(confirmed, targets[index])
		}
	}
	return confirmed, context.Cause(e.ctx)
}
