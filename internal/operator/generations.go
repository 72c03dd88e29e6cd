package operator

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func (e *environment) ExportGenerations(version uint64, sources []placement.Acceptor) (reconfig.GenerationsByMember, error) {
	exports := reconfig.GenerationsByMember{}
	for index, result := range control.CallEach(sources, func(source placement.Acceptor) ([]wire.VolumeGeneration, error) {
		return e.client.ExportGenerations(e.ctx, source, version)
	}) {
		if result.Err != nil {
			e.reportAcceptorError(sources[index], result.Err)
		} else {
			exports[sources[index].ID] = result.Value
		}
	}
	return exports, context.Cause(e.ctx)
}

func (e *environment) ImportGenerations(version uint64, targets []reconfig.PushTarget, imports reconfig.GenerationsByMember) ([]reconfig.PushTarget, error) {
	var confirmed []reconfig.PushTarget
	for index, result := range control.CallEach(targets, func(target reconfig.PushTarget) (struct{}, error) {
		return struct{}{}, e.client.ImportGenerations(e.ctx, target.Acceptor, target.Incarnation, version, imports[target.Acceptor.ID])
	}) {
		if result.Err != nil {
			e.reportAcceptorError(targets[index].Acceptor, result.Err)
		} else {
			confirmed = append(confirmed, targets[index])
		}
	}
	return confirmed, context.Cause(e.ctx)
}
