package supervisor

import (
	"sync"
	"syscall"
	"testing"
	"time"
)

// forkBlockingLease blocks each ForkExec after that of the guard, which precedes the first TimeLeft.
type forkBlockingLease struct{ once sync.Once }

func (l *forkBlockingLease) TimeLeft() time.Duration {
	l.once.Do(syscall.ForkLock.RLock)
	return testLeaseDuration
}

func TestCommandOutlivesBlockedStartOfHealthCheck(t *testing.T) {
	expectExitCode(t, startScript(t, "blocked-check", "sleep 4; exit 7"), 7)
}

func TestCheckReapedBeforeForkExecReturnsIsCounted(t *testing.T) {
	const pid = 100
	checker := healthChecker{config: Config{HealthCheck: "true", HealthTimeout: time.Hour}, earlyExitCodes: map[int]int{}}
	checker.recordExit(pid, 0)
	checker.recordStart(pid)
	if checker.hasTimedOut() || checker.pid != 0 {
		t.Errorf("hasTimedOut() = %v and pid = %d, expected false and 0", checker.hasTimedOut(), checker.pid)
	}
}
