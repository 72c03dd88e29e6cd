package replica

import (
	"context"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/platform"
)

// Bug 1300.
func TestPrimaryThatOnlyTransmitsLeavesSecondaryCurrent(t *testing.T) {
	for name, fail := range map[string]func(*testTerm) error{
		"write": func(term *testTerm) error { return term.writeBlock(0, 2) },
		"advance": func(term *testTerm) error {
			return term.advanceUnless(context.Background(), func() bool { return false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTestVolume(t, modeLog, 3*time.Second)
			a, b, filter := v.servers[0], v.servers[1], &partitionFilter{}
			config := v.cluster.NewConfig(a.name)
			config.Harness = &volease.Harness{Platform: platform.Platform{Filter: filter}}
			var err error
			a.hostConfig.Client, err = volease.Open(config)
			requireError(t, err, nil)
			v.createCopies(2)
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)

			filter.dropsIncoming.Store(true)
			b.interceptCalls(func(context.Context, request, func() error) error { return errUnreachable })
			requireError(t, fail(term), ErrNotPrimary)
			a.crashProcess()
			b.startRun()
			b.waitUntil("b is primary or stale", func() bool { return b.getCopy().GetStatus().Role != RoleSecondary })
			requireEqual(t, "the role of b", b.getCopy().GetStatus().Role, RolePrimary)
			successor := b.waitForTerm()
			successor.requireBlock(0, 1)
			successor.requireWrite(0, 3)
		})
	}
}
