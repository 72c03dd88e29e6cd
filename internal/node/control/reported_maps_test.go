package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestReportedMapPersistsUntilItIsExplainedOrExpires(t *testing.T) {
	var table reportedMapTable
	start := time.Now()
	requireUnknown := func(version uint64, elapsed time.Duration, expected ...UnknownMap) {
		t.Helper()
		if actual := table.listUnknown(&placement.Map{Version: version}, start.Add(elapsed)); !slices.Equal(actual, expected) {
			t.Errorf("listUnknown at version %d after %s = %v, expected %v", version, elapsed, actual, expected)
		}
	}
	table.recordReport("::1", 5, "", start)
	requireUnknown(4, 0, UnknownMap{Server: "the host ::1", Version: 5})
	table.recordReport("::1", 5, "", start.Add(6*time.Second))
	requireUnknown(4, 16*time.Second, UnknownMap{Server: "the host ::1", Version: 5, IsPersistent: true})
	requireUnknown(5, 16*time.Second)
	requireUnknown(4, 17*time.Second)
}
