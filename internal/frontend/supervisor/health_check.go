package supervisor

import (
	"cmp"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxCheckInterval, or a quarter of a shorter Config.HealthTimeout, is the time between two checks.
const maxCheckInterval = time.Second

// healthChecker has the check runner, a child of the wrapper, run Config.HealthCheck, one run at a time.
type healthChecker struct {
	config      Config
	runner      channel
	runnerPID   int
	startedAt   time.Time
	succeededAt time.Time
	isPending   bool
	// requests has one value for each check. It is nil without a runner.
	requests chan struct{}
	// results delivers the argument of finishCheck.
	results chan checkMessage
}

// startHealthChecker must precede the start of the command, because it forks.
func startHealthChecker(config Config, guardArguments []string) (h *healthChecker, err error) {
	h = &healthChecker{config: config}
	h.restartTimeout()
	if config.HealthCheck == "" {
		return h, nil
	}
	// A check gets none of the wrapper's standard streams: a write to one can block, and so can closing it.
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	output, err := startOutputRelay(DuplicateStandardError())
	if err != nil {
		return nil, err
	}
	defer output.Close()
	h.runner, h.runnerPID, err = startChild(guardArguments, &syscall.ProcAttr{
		Env: buildAuxiliaryEnvironment(), Files: []uintptr{null.Fd(), null.Fd(), output.Fd()}, Sys: &syscall.SysProcAttr{Setpgid: true},
	})
	if err != nil {
		return nil, err
	}
	h.requests, h.results = make(chan struct{}, 1), make(chan checkMessage, 1)
	go h.relayRequests(startMessage{
		Version: protocolVersion, Role: roleCheckRunner, Path: "/bin/sh", Environment: config.Environment,
		Arguments: []string{"sh", "-c", config.HealthCheck},
	})
	return h, nil
}

// relayRequests does all I/O on h.runner, so that a blocked runner blocks nothing else.
func (h *healthChecker) relayRequests(start startMessage) {
	startError := h.runner.Encode(start)
	for range h.requests {
		var result checkMessage
		if err := cmp.Or(startError, h.runner.Encode(true), h.runner.Decode(&result)); err != nil {
			result.Error = "the check runner has exited: " + err.Error()
		}
		h.results <- result
	}
}

func (h *healthChecker) restartTimeout() { h.startedAt, h.succeededAt = time.Now(), time.Now() }

func (h *healthChecker) hasTimedOut() bool {
	return h.config.HealthCheck != "" && time.Since(h.succeededAt) > h.config.HealthTimeout
}

// startCheckIfDue does not block.
func (h *healthChecker) startCheckIfDue() {
	if h.requests != nil && !h.isPending && time.Since(h.startedAt) >= min(maxCheckInterval, h.config.HealthTimeout/4) {
		h.startedAt, h.isPending = time.Now(), true
		h.requests <- struct{}{}
	}
}

func (h *healthChecker) finishCheck(result checkMessage) {
	h.isPending = false
	switch {
	case result.Error != "":
		h.config.Logger.Warn("cannot execute /bin/sh for the health check", "error", result.Error)
	case result.ExitCode != 0:
		h.config.Logger.Warn("the health check failed", "exit_code", result.ExitCode)
	default:
		h.succeededAt = time.Now()
	}
}

func (h *healthChecker) recordExit(pid int) {
	if pid == h.runnerPID {
		h.runnerPID = 0
	}
}

// stopRunner gives the runner at most cleanupTimeout to kill a running check and exit.
func (h *healthChecker) stopRunner() {
	if h.requests == nil {
		return
	}
	close(h.requests)
	_ = h.runner.Close() // The runner exits at the end of its input.
	if h.runnerPID != 0 && !waitForCleanup(func() bool { return hasExited(h.runnerPID) }) {
		_ = unix.Kill(h.runnerPID, unix.SIGKILL) // A check that survives does not act as primary.
	}
}
