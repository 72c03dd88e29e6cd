package agent

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const defaultReceiveLimit = 4 << 20

// These responses have one element per element of the request, so they cannot be split.
func TestLargestUnaryResponsesFitDefaultReceiveLimit(t *testing.T) {
	holder := &voleasev1.Holder{
		Server: strings.Repeat("n", wire.MaxNameLength), Token: paxoslease.MaxCounter, ServiceAddress: strings.Repeat("<", wire.MaxServiceAddressLength),
	}
	lease := &voleasev1.Lease{
		LeaseId: 1, State: stateHeld, Reason: reasonNoStandby, Token: paxoslease.MaxCounter, Version: math.MaxUint64, GenerationPublished: true,
		ValidForMs: math.MaxUint32, DeadlineBoottimeNs: math.MaxInt64, DeadlineMonotonicRawNs: math.MaxInt64, PeerQuestion: 1,
	}
	var sizeErrors []error
	for _, response := range []proto.Message{
		&voleasev1.LookupResponse{Holders: slices.Repeat([]*voleasev1.Holder{holder}, maxBatchSize)},
		&voleasev1.LeaseResponse{Leases: slices.Repeat([]*voleasev1.Lease{lease}, maxBatchSize)},
	} {
		if size := proto.Size(response); size > defaultReceiveLimit {
			t.Errorf("%T has %d bytes, expected at most %d", response, size, defaultReceiveLimit)
		}
		if encoded, _ := (jsonCodec{}).Marshal(response); len(encoded) > maxBatchSize<<10 {
			t.Errorf("%T has %d bytes in JSON, expected at most 1 KiB for each of %d IDs", response, len(encoded), maxBatchSize)
		} else if len(encoded) > defaultReceiveLimit {
			sizeErrors = append(sizeErrors, fmt.Errorf("%T has %d bytes in JSON, expected at most %d", response, len(encoded), defaultReceiveLimit))
		}
	}
	testenv.ExpectFailure(t, 1183, errors.Join(sizeErrors...))
}

func fillResponseField[T any](element T, estimateSize func(T) int) []T {
	elements := slices.Repeat([]T{element}, maxLeaseCount)
	return elements[:countFittingElements(elements, estimateSize)]
}

// Bug 1183.
func TestSplitResponsesFitDefaultReceiveLimitInBothEncodings(t *testing.T) {
	volume := strings.Repeat("v", 32)
	lease := &voleasev1.ListedLease{VolumeId: volume, State: voleasev1.State_STATE_STOPPING, Token: math.MaxUint64, HasStandby: true}
	observation := &voleasev1.Observation{
		VolumeId: volume, Server: "n", Token: math.MaxUint64, AgeMs: math.MaxUint32, AskedAfterMs: math.MaxUint64,
		ServiceAddress: strings.Repeat(`"`, wire.MaxServiceAddressLength), Error: `"`,
	}
	for _, response := range []proto.Message{
		&voleasev1.ListLeasesResponse{Leases: fillResponseField(lease, estimateListedLeaseSize)},
		&voleasev1.WatchResponse{Observations: fillResponseField(observation, estimateObservationSize)},
		&voleasev1.DrainResponse{KeptVolumeIds: fillResponseField(volume, estimateVolumeIDSize)},
	} {
		encoded, err := jsonCodec{}.Marshal(response)
		if size := max(len(encoded), proto.Size(response)); err != nil || size > defaultReceiveLimit {
			t.Errorf("%T has %d bytes and the error %v, expected at most %d", response, size, err, defaultReceiveLimit)
		}
	}
}
