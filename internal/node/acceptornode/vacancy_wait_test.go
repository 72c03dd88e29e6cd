package acceptornode

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// No copy is pending, so the first survey is the last. No acceptor learns of the commit.
func TestVacancyWaitDetectsCommitDuringLastSurvey(t *testing.T) {
	c := startActiveCluster(t)
	commitOnce := sync.OnceFunc(c.commitNextVersion)
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		commitOnce()
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if err := c.operator.WaitForVacancyCopies(t.Context(), c.first); !errors.Is(err, reconfig.ErrConflict) {
		t.Fatalf("WaitForVacancyCopies returned %v, expected ErrConflict", err)
	}
}

func TestVacancyWaitReportsBlockerAndEndsAtConflict(t *testing.T) {
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.nodes[2].hasPendingVacancies.Store(true)
	c.operator.OnProgress = func(progress reconfig.Progress) {
		if progress.Step != reconfig.StepVacancies || len(progress.Blockers) != 1 || progress.Blockers[0].Acceptor.ID != c.nodes[2].id {
			t.Errorf("progress = %+v, expected StepVacancies with the blocker a2", progress)
		}
		c.commitNextVersion()
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if err := c.operator.WaitForVacancyCopies(ctx, c.first); !errors.Is(err, reconfig.ErrConflict) {
		t.Fatalf("WaitForVacancyCopies returned %v, expected ErrConflict", err)
	}
}

// The surveys find a2 copying, unreachable and finished, in that order. a1 never answers.
func TestVacancyWaitRetainsUnreachableBlocker(t *testing.T) {
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.nodes[2].hasPendingVacancies.Store(true)
	var reportCount atomic.Int32
	c.operator.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if reportCount.Load() == 1 || address == c.first.Acceptors[1].Address.String() {
			return nil, errors.New("injected partition")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c.operator.OnProgress = func(progress reconfig.Progress) {
		if len(progress.Blockers) != 1 || progress.Blockers[0].Acceptor.ID != c.nodes[2].id {
			t.Errorf("progress = %+v, expected the blocker a2", progress)
		}
		c.nodes[2].hasPendingVacancies.Store(reportCount.Add(1) < 2)
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	requireNoError(t, c.operator.WaitForVacancyCopies(ctx, c.first))
	if actual := reportCount.Load(); actual != 2 {
		t.Fatalf("reportCount = %d, expected 2", actual)
	}
}

func TestVacancyWaitDetectsCopyAfterUnansweredFirstSurvey(t *testing.T) {
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.nodes[2].hasPendingVacancies.Store(true)
	c.operator.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("injected partition")
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var failure error
	if c.operator.WaitForVacancyCopies(ctx, c.first) == nil {
		failure = errors.New("WaitForVacancyCopies succeeded without any answer while a2 was copying")
	}
	testenv.ExpectFailure(t, 411, failure)
}
