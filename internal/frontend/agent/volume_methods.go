package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// GenerateVolumeID implements voleasev1.AgentServiceHandler.
func (a *Agent) GenerateVolumeID(_ context.Context, request *voleasev1.GenerateVolumeIDRequest) (*voleasev1.GenerateVolumeIDResponse, error) {
	var volume volease.VolumeID
	var err error
	if request.IdempotencyKey == "" {
		volume, err = a.config.Client.GenerateVolumeID(request.Name, request.ReplicaLocations)
	} else {
		volume, err = a.config.Client.DeriveVolumeID(request.Name, request.ReplicaLocations, request.IdempotencyKey)
	}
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
	if errors.Is(err, volease.ErrKeyRejected) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if err != nil {
		return nil, err
	}
	storage := make([]voleasev1.Holder, len(holders))
	response := &voleasev1.LookupResponse{Holders: make([]*voleasev1.Holder, len(holders))}
	for i, holder := range holders {
		storage[i].Server = holder.Server
		storage[i].Token = holder.Token
		storage[i].ServiceAddress = holder.ServiceAddress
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
	receivedAt := hostclock.Now()
	volumes, err := a.admitLookups(request.VolumeIds)
	if err != nil {
		return err
	}
	defer a.lookupQuota.Release(int64(len(volumes)))
	ctx.Value(reservationKey{}).(*reservation).release() // From here on, lookupQuota bounds the call.
	watcher, err := a.config.Client.Watch(ctx, volumes)
	if err != nil {
		return err
	}
	defer watcher.Close()
	controller := ctx.Value(responseControllerKey{}).(*http.ResponseController)
	for {
		observations, err := watcher.Next(ctx)
		if errors.Is(err, volease.ErrLimit) {
			return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("a volume has too many Watch calls: %w", err))
		}
		if err != nil {
			return err
		}
		for len(observations) > 0 {
			// Each message gets its own ages, because the previous one may have waited for the client.
			response := a.buildWatchResponse(observations, receivedAt)
			observations = observations[len(response.Observations):]
			// An error in setting a deadline means that the connection is closed, which send reports.
			_ = controller.SetWriteDeadline(time.Now().Add(ioTimeout))
			if err := send(response); err != nil {
				return err
			}
		}
		_ = controller.SetWriteDeadline(time.Time{})
	}
}

// buildWatchResponse encodes as many leading observations as fit in one message.
func (a *Agent) buildWatchResponse(observations []volease.Observation, receivedAt hostclock.Time) *voleasev1.WatchResponse {
	// A pause between these two readings makes the observations appear older.
	callDuration := time.Duration(hostclock.Now().Boottime - receivedAt.Boottime)
	now := a.config.Client.Now()
	response := &voleasev1.WatchResponse{Observations: make([]*voleasev1.Observation, len(observations))}
	for i, observation := range observations {
		age := now.Sub(observation.AskedAt)
		response.Observations[i] = &voleasev1.Observation{
			VolumeId:       observation.ID.String(),
			Server:         observation.Holder.Server,
			Token:          observation.Holder.Token,
			AgeMs:          uint32(age.Milliseconds() + 1),
			AskedAfterMs:   uint64(max(0, callDuration-age).Milliseconds()),
			ServiceAddress: observation.Holder.ServiceAddress,
		}
		if errors.Is(observation.Err, volease.ErrKeyRejected) {
			response.Observations[i].Error = observation.Err.Error()
		}
	}
	count := countFittingElements(response.Observations, estimateObservationSize)
	response.Observations = response.Observations[:count]
	return response
}
