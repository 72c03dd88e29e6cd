package volease_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
)

func TestTransferRefusesInvalidServerName(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	for _, name := range []string{strings.Repeat("x", 2000), "two words"} {
		for _, err := range []error{lease.Transfer(f.ctx, name), lease.ConfirmTransfer(f.ctx, name)} {
			if !errors.Is(err, volease.ErrNoStandby) || !strings.Contains(err.Error(), "invalid server name") {
				t.Errorf("the error for a name of %d bytes is %v, expected ErrNoStandby for an invalid name", len(name), err)
			}
		}
	}
	if !lease.IsHeld() {
		t.Errorf("the lease has ended with error %v", lease.Err())
	}
}
