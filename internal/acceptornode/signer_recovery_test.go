package acceptornode

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestLostSigningKeyIsReplacedWithAllAcceptorsOff(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	newOperator, trusted := c.trustNewSigningKey(0)
	var off []placement.MemberID
	for index, acceptor := range c.first.Acceptors {
		c.stopNodes(index)
		off = append(off, acceptor.ID)
	}
	newOperator.IsPreviousKeyLost, newOperator.IsStoreCurrent = true, true
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := newOperator.ReplaceSigningKey(ctx, trusted, off...)
	testenv.ExpectFailure(t, 319, err)
}
