package agent

import (
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

var errTooManyElements = fmt.Errorf("the request has more than %d elements, expected at most %d per field", maxElementCount, maxBatchSize)

func newArgumentError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, arguments...))
}

func checkBatchSize(field string, size int) error {
	if size < 1 || size > maxBatchSize {
		return newArgumentError("%s has %d elements, expected 1 to %d", field, size, maxBatchSize)
	}
	return nil
}

func (a *Agent) checkLeasesEnabled() error {
	if a.config.IsLookupOnly {
		return connect.NewError(connect.CodePermissionDenied, errors.New("the agent is in lookup-only mode"))
	}
	return nil
}

// parseVolumeIDs rejects the whole batch if one ID is invalid.
func (a *Agent) parseVolumeIDs(texts []string) ([]volease.VolumeID, error) {
	if err := checkBatchSize("volume_ids", len(texts)); err != nil {
		return nil, err
	}
	volumes := make([]volease.VolumeID, len(texts))
	for i, text := range texts {
		var err error
		if volumes[i], err = volease.ParseVolumeID(text); err == nil {
			err = a.config.Client.CheckVolumeID(volumes[i])
		}
		if err != nil {
			return nil, newArgumentError("volume_ids[%d]: %w", i, err)
		}
	}
	return volumes, nil
}

func (a *Agent) parseAcquireRequest(request *voleasev1.AcquireRequest) ([]acquisition, error) {
	volumes, err := a.parseVolumeIDs(request.VolumeIds)
	if err != nil {
		return nil, err
	}
	timeout := time.Duration(request.KeepAliveTimeoutMs) * time.Millisecond
	if timeout == 0 {
		timeout = maxKeepAliveTimeout
	}
	switch {
	case timeout < minKeepAliveTimeout || timeout > maxKeepAliveTimeout:
		return nil, newArgumentError("keep_alive_timeout_ms is %d, expected %d to %d",
			request.KeepAliveTimeoutMs, minKeepAliveTimeout.Milliseconds(), maxKeepAliveTimeout.Milliseconds())
	case request.Rank > math.MaxUint8:
		return nil, newArgumentError("rank is %d, expected 0 to %d", request.Rank, math.MaxUint8)
	case len(request.MinTokens) != 0 && len(request.MinTokens) != len(volumes):
		return nil, newArgumentError("min_tokens has %d elements, expected 0 or %d", len(request.MinTokens), len(volumes))
	}
	acquisitions := make([]acquisition, len(volumes))
	for i, volume := range volumes {
		acquisitions[i] = acquisition{volume: volume, isStandby: request.Standby, rank: uint8(request.Rank), timeout: timeout, sessionID: request.SessionId}
	}
	for i, minToken := range request.MinTokens {
		acquisitions[i].minToken = minToken
	}
	return acquisitions, parseReplicas(request, acquisitions)
}

func (a *Agent) resolveLeaseIDs(ids []uint64, from caller) ([]*claim, error) {
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	if err := checkBatchSize("lease_ids", len(ids)); err != nil {
		return nil, err
	}
	return a.table.findClaims(ids, from), nil
}
