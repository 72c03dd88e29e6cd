package replica

import (
	"context"
	"log/slog"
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

func newTestMirror(ctx context.Context, transport transport) *mirror {
	m := newMirror(ctx, &Copy{host: &Host{config: HostConfig{PeerTimeout: time.Second}, transport: transport, ctx: ctx, logger: slog.New(slog.DiscardHandler)}}, newDetector())
	m.report.ID = "b"
	return m
}

func TestAdoptionGetsPeerTimeoutForEachSync(t *testing.T) {
	for syncDuration, expected := range map[time.Duration]error{999 * time.Millisecond: nil, 1001 * time.Millisecond: errSlowPeer} {
		synctest.Test(t, func(t *testing.T) {
			m := newTestMirror(t.Context(), pairTransport{slowPeer{syncDuration: syncDuration}})
			requireError(t, m.sendUpdate(update{}), expected)
			requireError(t, context.Cause(m.ctx), expected)
		})
	}
}

// Bug 455.
func TestLargeWriteFailsOnlyWithoutProgress(t *testing.T) {
	for _, transport := range []transport{pairTransport{}, callTransport(nil)} {
		for pieceDuration, expected := range map[time.Duration]error{900 * time.Millisecond: nil, 1200 * time.Millisecond: errSlowPeer} {
			synctest.Test(t, func(t *testing.T) {
				w := mirroredWrite{Extent: Extent{Size: 64 << 20}}
				requireError(t, newTestMirror(t.Context(), transport).sendWrite(w, func() bool { return false }, func(ctx context.Context, _ Session) error {
					for range 8 {
						sleep(ctx, pieceDuration)
						ReportProgress(ctx)
					}
					return ctx.Err()
				}), expected)
			})
		}
	}
}

func TestWriteThatMissesJoiningCopyNeedsAnotherAdvance(t *testing.T) {
	mirrors := newMirrorSet(state{ID: "a", replicaSet: replicaSet{Members: []CopyID{"a"}}}, newDataVersion(), nil)
	keepAll := func(string) bool { return true }
	mirrors.finishAdvance(mirrors.planAdvance(keepAll))
	m := newTestMirror(t.Context(), nil)
	mirrors.attachMirror(m, bitmap{}, false)
	joining := mirrors.planAdvance(keepAll)
	requireEqual(t, "canAcknowledgeWrite before the miss", mirrors.canAcknowledgeWrite(), true)
	m.state.hasServedData = false
	requireEqual(t, "canAcknowledgeWrite during the advance", mirrors.canAcknowledgeWrite(), false)
	mirrors.finishAdvance(joining)
	requireEqual(t, "canAcknowledgeWrite after the advance", mirrors.canAcknowledgeWrite(), false)
	mirrors.finishAdvance(mirrors.planAdvance(keepAll))
	requireEqual(t, "canAcknowledgeWrite after the next advance", mirrors.canAcknowledgeWrite(), true)
}

func TestWriteLostDuringResynchronizationKeepsCopyStale(t *testing.T) {
	a, b := createPair(t, modeLog)
	isCopied, hasWritten := make(chan struct{}, 1), make(chan struct{})
	a.getCopy().config.Resynchronize = func(ctx context.Context, _ Session, _ []Extent) error {
		if a.resynchronizationCount.Add(1) > 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		isCopied <- struct{}{}
		<-hasWritten
		return nil
	}
	term := a.waitForCompleteTerm()
	b.stopProcess()
	term.requireWrite(0, 0)
	b.openCopy()
	<-isCopied
	err := term.Write(t.Context(), term.session, getBlockExtent(2), a.buildWrite(2, 1), func(context.Context, Session) error { return errUnreachable })
	close(hasWritten)
	requireError(t, err, nil)
	a.waitUntil("the next session has begun", func() bool { return a.resynchronizationCount.Load() > 1 || !a.getCopy().GetStatus().IsDegraded })
	a.requireMembers(a)
}

// The transport reports the delivery of a call to the kernel of a hung server.
func TestOnlyProgressOfLongCallKeepsServerAlive(t *testing.T) {
	for reportDelay, expected := range map[time.Duration]bool{25 * time.Millisecond: true, 600 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			m := newTestMirror(t.Context(), callTransport(nil))
			requireError(t, m.callForState(func(ctx context.Context) error {
				time.Sleep(reportDelay)
				ReportProgress(ctx)
				time.Sleep(time.Second - reportDelay)
				requireEqual(t, "the result of recordFailure", m.detector.recordFailure(errUnreachable, time.Second), expected)
				return nil
			}), nil)
		})
	}
}
