package acceptor

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func TestRequestsAfterPauseVerifyOnlyEarlierRequests(t *testing.T) {
	var evidence pathEvidence
	convertSeconds := func(seconds int) clock.Instant { return clock.Instant(0).Add(time.Duration(seconds) * time.Second) }
	for _, step := range []struct {
		sentAt, expectedVerifiedAt int
		lacksReply                 bool
	}{{1, 0, false}, {4, 0, false}, {7, 1, false}, {13, 7, false}, {16, 7, false}, {19, 7, true}, {22, 7, true}, {25, 19, false}} {
		now := convertSeconds(step.sentAt)
		evidence.observeRequest(now, &wire.Header{Class: transport.ClassRenewal, Packet: 1, SentAt: now, LacksRenewalReply: step.lacksReply}, 4*time.Second)
		if evidence.verifiedAt != convertSeconds(step.expectedVerifiedAt) {
			t.Errorf("verifiedAt = %v after the request at %d s, expected %d s", evidence.verifiedAt, step.sentAt, step.expectedVerifiedAt)
		}
	}
}
