package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jinhae-cloud/volease"
)

// maxHandoverCount limits the handovers of a Host whose successors have not begun. The writes of a volume stall from its
// release, so a volume should wait for a busy successor before that.
const maxHandoverCount = 8

// Transfer is Lease.Transfer after the writes in progress. Every current copy stays current, and nothing is resynchronized.
// server is a volease.Config.Name, or empty for the first standby. After volease.ErrNoStandby, the term goes on.
// A Host runs a few transfers at a time, and the other volumes serve requests until it is their turn.
func (t *Term) Transfer(ctx context.Context, server string) error {
	return t.transferWith(ctx, server, t.transferInSlot)
}

// transferWith calls transfer once server has confirmed, so that no write waits for a standby that does not answer.
func (t *Term) transferWith(ctx context.Context, server string, transfer func(context.Context, string) error) error {
	var deadline time.Time
	// A copy that has just stored a generation is no standby until it has repeated its request.
	for ; ; sleep(ctx, t.owner.host.getRetryInterval()) {
		err := t.lease.ConfirmTransfer(ctx, server)
		if err == nil {
			err = transfer(ctx, server)
		}
		deadline = cmp.Or(deadline, time.Now().Add(t.owner.host.config.PeerTimeout))
		successors := t.mirrors.selectMirrors(func(m *mirror) bool { return m.state.hasServedData })
		if !errors.Is(err, volease.ErrNoStandby) || len(successors) == 0 || time.Now().After(deadline) {
			return err
		}
	}
}

// transferInSlot keeps one of the host's slots until the successor has opened a session with this copy.
func (t *Term) transferInSlot(ctx context.Context, server string) error {
	host := t.owner.host
	if err := host.handoverSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	// A volume whose disk or successor hangs must not keep the slot.
	slotContext, releaseSlot := context.WithTimeout(context.Background(), host.config.PeerTimeout/promptAnswersPerTimeout)
	hasSuccessor := t.owner.newSessions.getChannel()
	go func() {
		defer releaseSlot()
		_ = waitForClose(slotContext, hasSuccessor) // Either outcome frees the slot.
		host.handoverSlots.Release(1)
	}()
	return t.transferLease(ctx, server)
}

func (t *Term) transferLease(ctx context.Context, server string) (err error) {
	t.excludeChanges(func() { err = t.lease.Transfer(ctx, server) })
	return err
}
