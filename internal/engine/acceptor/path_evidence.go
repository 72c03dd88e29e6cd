package acceptor

import (
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// maxPathSamples bounds the requests that a pathEvidence samples per replyTimeout.
const maxPathSamples = 8

// pathEvidence infers when a server last received replies from the renewal port.
type pathEvidence struct {
	// verifiedAt is the arrival of the latest sampled or session-opening request after which the server has received a reply, or 0.
	verifiedAt clock.Instant
	// samples has sampleCount unverified requests to the renewal port, oldest first.
	samples     [maxPathSamples]pathSample
	sampleCount int
}

// pathSample has sentAt on the server's clock and receivedAt on the acceptor's.
type pathSample struct{ sentAt, receivedAt clock.Instant }

// computeAge returns the age of verifiedAt, or the maximum duration without any evidence.
func (p *pathEvidence) computeAge(now clock.Instant) time.Duration {
	if p.verifiedAt == 0 {
		return math.MaxInt64
	}
	return now.Sub(p.verifiedAt)
}

// observeRequest must be called in the order of header.SentAt. A header without LacksRenewalReply proves that a
// reply has followed each request to the renewal port that was sent at least replyTimeout earlier.
func (p *pathEvidence) observeRequest(now clock.Instant, header *wire.Header, replyTimeout time.Duration) {
	for p.sampleCount > 0 && header.SentAt.Sub(p.samples[0].sentAt) >= replyTimeout {
		if !header.LacksRenewalReply {
			p.verifiedAt = p.samples[0].receivedAt
		}
		p.sampleCount = copy(p.samples[:], p.samples[1:p.sampleCount])
	}
	if header.Class != transport.ClassRenewal || header.Packet == 0 || p.sampleCount == maxPathSamples {
		return
	}
	if p.sampleCount == 0 || header.SentAt.Sub(p.samples[p.sampleCount-1].sentAt) >= replyTimeout/maxPathSamples {
		p.samples[p.sampleCount] = pathSample{header.SentAt, now}
		p.sampleCount++
	}
}
