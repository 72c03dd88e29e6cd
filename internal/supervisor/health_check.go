package supervisor

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxCheckInterval, or a quarter of a shorter Config.HealthTimeout, is the time between two checks.
const maxCheckInterval = time.Second

// healthChecker runs Config.HealthCheck as a child of the wrapper, one run at a time.
type healthChecker struct {
	config Config
	// pid is also the process group of the running check. It is 0 between checks.
	pid         int
	startedAt   time.Time
	succeededAt time.Time
	// starts delivers the argument of recordStart.
	starts chan int
	// earlyExitCodes has, by PID, the children reaped during a start. It is nil unless a start is in progress.
	earlyExitCodes map[int]int
}

func newHealthChecker(config Config) *healthChecker {
	checker := &healthChecker{config: config, starts: make(chan int, 1)}
	checker.restartTimeout()
	return checker
}

func (h *healthChecker) restartTimeout() { h.startedAt, h.succeededAt = time.Now(), time.Now() }

func (h *healthChecker) hasTimedOut() bool {
	return h.config.HealthCheck != "" && time.Since(h.succeededAt) > h.config.HealthTimeout
}

func (h *healthChecker) isStarting() bool { return h.earlyExitCodes != nil }

// startCheckIfDue does not wait for ForkExec, which blocks if standard error is on a stalled file system.
func (h *healthChecker) startCheckIfDue() {
	if h.config.HealthCheck == "" || h.isStarting() || h.pid != 0 || time.Since(h.startedAt) < min(maxCheckInterval, h.config.HealthTimeout/4) {
		return
	}
	h.startedAt, h.earlyExitCodes = time.Now(), map[int]int{}
	// Standard input and output belong to the command.
	arguments := []string{"sh", "-c", "exec </dev/null >/dev/null; " + h.config.HealthCheck}
	go func() {
		pid, err := syscall.ForkExec("/bin/sh", arguments, &syscall.ProcAttr{
			Env:   h.config.Environment,
			Files: []uintptr{0, 1, 2},
			Sys:   &syscall.SysProcAttr{Setpgid: true},
		})
		if err != nil {
			h.config.Logger.Warn("cannot execute /bin/sh for the health check", "error", err)
		}
		h.starts <- pid
	}()
}

// recordStart ends a start. pid is 0 if ForkExec has failed.
func (h *healthChecker) recordStart(pid int) {
	code, isReaped := h.earlyExitCodes[pid]
	h.pid, h.earlyExitCodes = pid, nil
	if isReaped {
		h.finishCheck(code)
	}
}

func (h *healthChecker) recordExit(pid int, status unix.WaitStatus) {
	if h.isStarting() {
		h.earlyExitCodes[pid] = getExitCode(status)
	} else if pid == h.pid {
		h.finishCheck(getExitCode(status))
	}
}

func (h *healthChecker) finishCheck(exitCode int) {
	h.pid = 0
	if exitCode != 0 {
		h.config.Logger.Warn("the health check failed", "exit_code", exitCode)
		return
	}
	h.succeededAt = time.Now()
}

// killCheck waits at most cleanupTimeout for a start that is in progress.
func (h *healthChecker) killCheck() {
	if h.isStarting() {
		select {
		case pid := <-h.starts:
			h.recordStart(pid)
		case <-time.After(cleanupTimeout):
		}
	}
	if h.pid != 0 {
		_ = unix.Kill(-h.pid, unix.SIGKILL) // A check that survives does not act as primary.
	}
}
