package agent

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// These responses have one element per element of the request, so they cannot be split.
func TestLargestUnaryResponsesFitDefaultReceiveLimit(t *testing.T) {
	const defaultReceiveLimit = 4 << 20
	holder := &voleasev1.Holder{
		Server: strings.Repeat("n", wire.MaxNameLength), Token: paxoslease.MaxCounter, ServiceAddress: strings.Repeat("a", wire.MaxServiceAddressLength),
	}
	lease := &voleasev1.Lease{
		LeaseId: 1, State: stateHeld, Reason: reasonNoStandby, Token: paxoslease.MaxCounter, Version: math.MaxUint64, GenerationPublished: true,
		ValidForMs: math.MaxUint32, DeadlineBoottimeNs: math.MaxInt64, DeadlineMonotonicRawNs: math.MaxInt64, PeerQuestion: 1,
	}
	for _, response := range []proto.Message{
		&voleasev1.LookupResponse{Holders: slices.Repeat([]*voleasev1.Holder{holder}, maxBatchSize)},
		&voleasev1.LeaseResponse{Leases: slices.Repeat([]*voleasev1.Lease{lease}, maxBatchSize)},
	} {
		if size := proto.Size(response); size > defaultReceiveLimit {
			t.Errorf("%T has %d bytes, expected at most %d", response, size, defaultReceiveLimit)
		}
	}
}
