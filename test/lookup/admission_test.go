package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

const largeWatchCount = 30_000

// The first queries take longer than a watch's timeout.
func TestLargeNewWatchReportsNoHeldVolumeAsUnknown(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	claims := acquireRange(c.a, 0, largeWatchCount)
	c.RunFor(leaseDuration)
	reader := c.AddReader("reader")
	c.AddBottleneck([]*kernel.Host{reader.Host()}, 400, 200*time.Millisecond)
	watches := watchAll(reader, claims)
	c.RunFor(2 * leaseDuration)
	unknownCount := 0
	for _, answers := range watches {
		if len(answers.All) == 0 || answers.All[0].Holder != "a" {
			unknownCount++
		}
	}
	if unknownCount > 0 {
		t.Errorf("%d of %d watches did not first name the holder", unknownCount, largeWatchCount)
	}
}

func TestLargeNewWatchOfSilentHolderDoesNotBlockOtherVolumes(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	claims := append(acquireRange(c.a, 0, largeWatchCount), acquireRange(c.b, largeWatchCount, 1)...)
	c.RunFor(leaseDuration)
	reader := c.AddReader("reader")
	c.Block(from(reader), to(c.a))
	watches := watchAll(reader, claims)
	c.RunFor(maxAnswerGap)
	hasNoAnswer := func(answers *testbed.Answers) bool { return len(answers.All) == 0 }
	if holder := watches[largeWatchCount].GetLastHolder(); holder != "b" || slices.ContainsFunc(watches, hasNoAnswer) {
		t.Errorf("the last watch names %q, expected \"b\" and an answer for every other one", holder)
	}
}
