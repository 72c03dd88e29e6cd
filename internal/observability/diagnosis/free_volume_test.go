package diagnosis

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestFreeVolumeNamesLatestRefusalOfEachStaleCopy(t *testing.T) {
	diagnosis, explanation := diagnoseFreeVolume([]Member{
		{Record: control.Record{StaleCopies: []control.StaleCopy{{Server: "b", Generation: "7.1", RefusedAgo: time.Minute}, {Server: "a"}}}},
		{Record: control.Record{StaleCopies: []control.StaleCopy{{Server: "b", Generation: "7.2", RefusedAgo: time.Second}}}},
	})
	const expected = "a (generation none, 0s ago), b (generation 7.2, 1s ago)."
	if diagnosis != StaleCopy || !strings.Contains(explanation, expected) {
		t.Errorf("diagnosis is %s (%s), expected %s with %q", diagnosis, explanation, StaleCopy, expected)
	}
}
