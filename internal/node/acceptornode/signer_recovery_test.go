package acceptornode

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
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
	requireNoError(t, err)
	_, err = newOperator.LoadMap(ctx)
	requireNoError(t, err)
}

func TestSigningKeyReplacementWithoutAcceptorsNeedsBothStatements(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	newOperator, trusted := c.trustNewSigningKey(0)
	var off []placement.MemberID
	for index, acceptor := range c.first.Acceptors {
		c.stopNodes(index)
		off = append(off, acceptor.ID)
	}
	_, err := newOperator.ReplaceSigningKey(t.Context(), trusted, off...)
	requireErrorIs(t, err, operator.ErrUnverifiedStore)

	newOperator.IsStoreCurrent = true
	if _, err := newOperator.ReplaceSigningKey(t.Context(), trusted, off[1:]...); err == nil || !strings.Contains(err.Error(), "not all are declared off") {
		t.Fatalf("ReplaceSigningKey returned %v, expected a refusal because off lacks one acceptor", err)
	}

	later, err := c.first.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	newOperator.MapFile = filepath.Join(t.TempDir(), "cluster.map")
	requireNoError(t, os.WriteFile(newOperator.MapFile, placement.SignMap(later, newOperator.SigningKey), 0o600))
	_, err = newOperator.ReplaceSigningKey(t.Context(), trusted, off...)
	requireErrorIs(t, err, placement.ErrForkedChain)
	_, err = c.operator.LoadMap(t.Context())
	requireNoError(t, err)
}
