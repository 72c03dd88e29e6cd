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
	// AllowsUncontained permits descendants that the kernel would not kill when the guard exits. It is off by default, because they can
	// outlive the lease. It suits storage that enforces tokens (journal/bugs/fixed/bug-64-run-descendant-survives.md).
	AllowsUncontained bool
}

// Host has the results of the trials, and the resources for one call of Run.
type Host struct {
	guardArguments    []string
	allowsUncontained bool
	capabilities      capabilities
	selection         selection
	shared            *sharedDeadlines
	sharedDescriptor  int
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
	host := &Host{guardArguments: options.GuardArguments, allowsUncontained: options.AllowsUncontained, capabilities: sets}
	if host.selection, err = selectMechanism(options.GuardArguments, listCandidates(options, sets)); err != nil {
		return nil, fmt.Errorf("test the containment of the command: %w", err)
	}
	if err := host.checkContainment(); err != nil && !options.AllowsUncontained {
		return nil, fmt.Errorf("%w; allow ptrace, or pass --allow-uncontained if the storage enforces VOLEASE_TOKEN", err)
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

const uncontainedRisk = "it can outlive the lease if both the guard and the wrapper fail"

// checkContainment returns an error if a descendant can evade the mechanism without the guard's knowledge.
func (h *Host) checkContainment() error {
	var cause string
	switch {
	case h.selection.mechanism == mechanismNone:
		cause = "neither seccomp nor ptrace is usable to contain a new process group"
	case h.selection.mechanism == mechanismFilter && h.capabilities.canEvadeKillPipe():
		cause = "ptrace is not usable to contain a descendant of another user"
	default:
		return nil
	}
	return fmt.Errorf("%s: %s (output of the trials: %q)", cause, uncontainedRisk, h.selection.denials)
}

func (h *Host) logRestrictions(logger *slog.Logger) {
	if h.capabilities.mustDropSetUID() {
		logger.Warn("the command runs without CAP_SETUID, because stopping another user's process requires CAP_KILL")
	}
	if err := h.checkContainment(); err != nil {
		logger.Warn("the command runs with --allow-uncontained", "error", err)
	}
}
