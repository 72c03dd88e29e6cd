package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease"
)

// slowPeer is a Peer whose AdoptGeneration takes two fsync calls of syncDuration each.
type slowPeer struct {
	Peer
	syncDuration time.Duration
}

func (p slowPeer) AdoptGeneration(ctx context.Context, _ Session, _ volease.Generation) error {
	sleep(ctx, 2*p.syncDuration)
	return ctx.Err()
}

func TestAdoptionGetsPeerTimeoutForEachSync(t *testing.T) {
	for syncDuration, expected := range map[time.Duration]error{
		DefaultPeerTimeout - time.Millisecond: nil,
		DefaultPeerTimeout + time.Millisecond: context.DeadlineExceeded,
	} {
		synctest.Test(t, func(t *testing.T) {
			term := &Term{owner: &Copy{config: Config{Peer: slowPeer{syncDuration: syncDuration}}}}
			m := &mirror{timeout: DefaultPeerTimeout}
			m.ctx, m.fail = context.WithCancelCause(t.Context())
			requireError(t, term.sendGeneration(m, volease.Generation{Token: 1}), expected)
			requireError(t, context.Cause(m.ctx), expected)
		})
	}
}
