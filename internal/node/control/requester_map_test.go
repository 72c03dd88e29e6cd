package control

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 987.
func TestLowerRequesterVersionOutlastsHigherOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record requesterMapRecord
		for _, version := range []uint64{9, 7} {
			record.observeRequest(&http.Request{}, version)
			time.Sleep(requesterMapLifetime / 3)
		}
		for _, expected := range []uint64{9, 7, 0} {
			if actual := record.findNewerThan(1).Version; actual != expected {
				t.Errorf("version = %d, expected %d", actual, expected)
			}
			time.Sleep(requesterMapLifetime * 2 / 5)
		}
	})
}
