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
}

func newHealthChecker(config Config) *healthChecker {
	checker := &healthChecker{config: config}
	checker.restartTimeout()
	return checker
}

func (h *healthChecker) restartTimeout() { h.startedAt, h.succeededAt = time.Now(), time.Now() }

func (h *healthChecker) hasTimedOut() bool {
	return h.config.HealthCheck != "" && time.Since(h.succeededAt) > h.config.HealthTimeout
}

func (h *healthChecker) startCheckIfDue() {
	if h.config.HealthCheck == "" || h.pid != 0 || time.Since(h.startedAt) < min(maxCheckInterval, h.config.HealthTimeout/4) {
		return
	}
	h.startedAt = time.Now()
	// Standard input and output belong to the command.
	arguments := []string{"sh", "-c", "exec </dev/null >/dev/null; " + h.config.HealthCheck}
	pid, err := startWithTimeout(h.config.HealthTimeout, func() (int, error) {
		return syscall.ForkExec("/bin/sh", arguments, &syscall.ProcAttr{
			Env:   h.config.Environment,
			Files: []uintptr{0, 1, 2},
			Sys:   &syscall.SysProcAttr{Setpgid: true},
		})
	})
	if err != nil {
		h.config.Logger.Warn("cannot execute /bin/sh for the health check", "error", err)
		return
	}
	h.pid = pid
}

func (h *healthChecker) recordExit(pid int, status unix.WaitStatus) {
	if pid != h.pid {
		return
	}
	h.pid = 0
	if code := getExitCode(status); code != 0 {
		h.config.Logger.Warn("the health check failed", "exit_code", code)
		return
	}
	h.succeededAt = time.Now()
}

func (h *healthChecker) killCheck() {
	if h.pid != 0 {
		_ = unix.Kill(-h.pid, unix.SIGKILL) // A check that survives does not act as primary.
	}
}
