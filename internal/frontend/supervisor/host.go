package supervisor

import (
	"fmt"
	"log/slog"
	"slices"
)

// HostOptions limit how the command is contained.
type HostOptions struct {
	// GuardArguments is the argv with which the current executable calls RunGuard.
	GuardArguments []string
	// IsSeccompDisabled omits the filter that reports new process groups to the guard.
	IsSeccompDisabled bool
	// IsPtraceDisabled forbids tracing the command where the filter is unavailable or insufficient.
	IsPtraceDisabled bool
}

// Host has the results of the trials, and the resources for one call of Run.
type Host struct {
	guardArguments   []string
	capabilities     capabilities
	selection        selection
	shared           *sharedDeadlines
	sharedDescriptor int
}

// PrepareHost makes this process a subreaper and runs the trials. Call it before acquiring the lease, so that
// a host that cannot run the command takes no lease, and the trials' processes never coexist with the guard.
func PrepareHost(options HostOptions) (*Host, error) {
	if err := checkKernelSupport(); err != nil {
		return nil, err
	}
	if err := becomeSubreaper(); err != nil {
		return nil, err
	}
	sets, err := readCapabilities()
	if err != nil {
		return nil, err
	}
	host := &Host{guardArguments: options.GuardArguments, capabilities: sets}
	if host.selection, err = selectMechanism(options.GuardArguments, listCandidates(options, sets)); err != nil {
		return nil, fmt.Errorf("test the containment of the command: %w", err)
	}
	if host.shared, host.sharedDescriptor, err = createSharedDeadlines(options.GuardArguments); err != nil {
		return nil, fmt.Errorf("create the memory that is shared with the guard: %w", err)
	}
	return host, nil
}

// listCandidates prefers the filter, which unlike tracing leaves signals, forks and debuggers alone.
func listCandidates(options HostOptions, sets capabilities) (candidates []mechanism) {
	if !options.IsSeccompDisabled {
		candidates = append(candidates, mechanismFilter)
	}
	if !options.IsPtraceDisabled {
		candidates = append(candidates, mechanismTracer)
	}
	if sets.canEvadeKillPipe() {
		slices.Reverse(candidates)
	}
	return candidates
}

func (h *Host) isContainmentPartial() bool {
	return h.selection.mechanism == mechanismNone || h.selection.mechanism == mechanismFilter && h.capabilities.canEvadeKillPipe()
}

func (h *Host) logRestrictions(logger *slog.Logger) {
	if h.capabilities.mustDropSetUID() {
		logger.Warn("the command runs without CAP_SETUID, because stopping another user's process requires CAP_KILL")
	}
	if h.selection.mechanism == mechanismNone {
		logger.Warn("neither seccomp nor ptrace is usable: a new process group may survive if both the guard and the wrapper are killed", "trials", h.selection.denials)
	} else if h.isContainmentPartial() {
		logger.Warn("ptrace is unusable: a descendant of another user may survive if both the guard and the wrapper are killed", "trials", h.selection.denials)
	}
}
