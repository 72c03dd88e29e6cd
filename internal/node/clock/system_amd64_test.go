package clock

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func requireVDSO(t *testing.T) {
	t.Helper()
	if findVDSOImage() == nil {
		testenv.SkipUnlessCI(t, "the kernel provides no vDSO")
	}
	if vdsoClockGettime == 0 {
		t.Fatal("clock_gettime was not found in the vDSO")
	}
}

func TestVDSOAgreesWithSystemCall(t *testing.T) {
	requireVDSO(t)
	for _, clockID := range []int32{unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME, unix.CLOCK_PROCESS_CPUTIME_ID} {
		before, reading, after := readBySystemCall(clockID), callClockGettime(vdsoClockGettime, clockID), readBySystemCall(clockID)
		if reading < before || reading > after {
			t.Errorf("clock %d: the vDSO returned %d, expected %d to %d", clockID, reading, before, after)
		}
	}
	if reading := callClockGettime(vdsoClockGettime, 1000); reading != -1 {
		t.Errorf("an invalid clock returned %d, expected -1", reading)
	}
}

// readAtDepth reads the clock below depth stack frames, and reports whether they are intact.
func readAtDepth(depth int) bool {
	canary := [4]int{depth, depth, depth, depth}
	isIntact := readSystemClock(unix.CLOCK_BOOTTIME) > 0 && (depth == 0 || readAtDepth(depth-1))
	return isIntact && canary == [4]int{depth, depth, depth, depth}
}

func TestVDSOCallSurvivesStackGrowthCollectionAndProfiling(t *testing.T) {
	requireVDSO(t)
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	for range 20 {
		var readers sync.WaitGroup
		for depth := range 500 {
			readers.Go(func() {
				if !readAtDepth(depth) {
					t.Errorf("a stack of depth %d was corrupted", depth)
				}
			})
		}
		runtime.GC()
		readers.Wait()
	}
}
