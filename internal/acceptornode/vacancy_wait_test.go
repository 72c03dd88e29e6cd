package acceptornode

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/jinhae-cloud/volease/internal/reconfig"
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
