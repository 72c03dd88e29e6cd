package agent

import (
	"testing"
	"time"
)

func TestWriterExitMarksLeaseAsFailedUnlessReleased(t *testing.T) {
	for _, isReleasedFirst := range []bool{false, true} {
		f := newFixture()
		claims := f.addHeldClaim(5 * time.Second)
		writer := &process{}
		claims[0].writer = writer
		if isReleasedFirst {
			f.releaseClaims(claims)
		}
		f.recordExit(writer)
		if !f.isReleased || f.hasFailed == isReleasedFirst {
			t.Errorf("isReleased = %t and hasFailed = %t, expected true and %t", f.isReleased, f.hasFailed, !isReleasedFirst)
		}
	}
}
