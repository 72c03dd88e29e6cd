package agent

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// GenerateVolumeID implements voleasev1.AgentServiceHandler.
func (a *Agent) GenerateVolumeID(_ context.Context, request *voleasev1.GenerateVolumeIDRequest) (*voleasev1.GenerateVolumeIDResponse, error) {
	volume, err := a.config.Client.GenerateVolumeID(request.Name, request.ReplicaLocations)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	return &voleasev1.GenerateVolumeIDResponse{VolumeId: volume.String()}, nil
}

// admitLookups parses the IDs and counts them against maxLookupCount. The caller returns them
// to lookupQuota.
func (a *Agent) admitLookups(texts []string) ([]volease.VolumeID, error) {
	volumes, err := a.parseVolumeIDs(texts)
	if err == nil && !a.lookupQuota.TryAcquire(int64(len(volumes))) {
		err = connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("running Lookup and Watch calls would exceed the limit of %d volumes", maxLookupCount))
	}
	return volumes, err
}

// Lookup implements voleasev1.AgentServiceHandler.
func (a *Agent) Lookup(ctx context.Context, request *voleasev1.LookupRequest) (*voleasev1.LookupResponse, error) {
	volumes, err := a.admitLookups(request.VolumeIds)
	if err != nil {
		return nil, err
	}
	defer a.lookupQuota.Release(int64(len(volumes)))
	holders, err := a.config.Client.LookupBatch(ctx, volumes)
	if err != nil {
		return nil, err
	}
	storage := make([]voleasev1.Holder, len(holders))
	response := &voleasev1.LookupResponse{Holders: make([]*voleasev1.Holder, len(holders))}
	for i, holder := range holders {
		storage[i].Server, storage[i].Token = holder.Server, holder.Token
		response.Holders[i] = &storage[i]
	}
	return response, nil
}

// Watch implements voleasev1.AgentServiceHandler.
func (a *Agent) Watch(ctx context.Context, request *voleasev1.WatchRequest, stream *connect.ServerStream[voleasev1.WatchResponse]) error {
	return a.streamObservations(ctx, request, stream.Send)
}

// streamObservations disconnects a client that stops reading, instead of queueing for it.
func (a *Agent) streamObservations(ctx context.Context, request *voleasev1.WatchRequest, send func(*voleasev1.WatchResponse) error) error {
	volumes, err := a.admitLookups(request.VolumeIds)
	if err != nil {
		return err
	}
	defer a.lookupQuota.Release(int64(len(volumes)))
	watcher, err := a.config.Client.Watch(ctx, volumes)
	if err != nil {
		return err
	}
	defer watcher.Close()
	controller := ctx.Value(responseControllerKey{}).(*http.ResponseController)
	for {
		observations, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		// An error in setting a deadline means that the connection is closed, which send reports.
		_ = controller.SetWriteDeadline(time.Now().Add(ioTimeout))
		if err := send(a.buildWatchResponse(observations)); err != nil {
			return err
		}
		_ = controller.SetWriteDeadline(time.Time{})
	}
}

func (a *Agent) buildWatchResponse(observations []volease.Observation) *voleasev1.WatchResponse {
	now := a.config.Client.Now()
	response := &voleasev1.WatchResponse{Observations: make([]*voleasev1.Observation, len(observations))}
	for i, observation := range observations {
		response.Observations[i] = &voleasev1.Observation{
			VolumeId: observation.ID.String(),
			Server:   observation.Holder.Server,
			Token:    observation.Holder.Token,
			AgeMs:    uint32(now.Sub(observation.AskedAt).Milliseconds() + 1),
		}
	}
	return response
}
