package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// progressPrinter prints each distinct step of a procedure once.
type progressPrinter struct {
	output   io.Writer
	last     reconfig.Progress
	lastText string
	// causes holds the latest error of each acceptor that a call failed for.
	causes map[placement.MemberID]error
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, causes: map[placement.MemberID]error{}}
}

func (p *progressPrinter) recordError(acceptor placement.Acceptor, err error) {
	p.causes[acceptor.ID] = err
}

func (p *progressPrinter) printProgress(progress reconfig.Progress) {
	hasSameBlockers := slices.Equal(p.last.Blockers, progress.Blockers)
	p.last = progress
	text := fmt.Sprintf("%s: ", progress.Step)
	switch progress.Step {
	case reconfig.StepPrepare, reconfig.StepProbe, reconfig.StepConfirm:
		if len(progress.Servers) > 0 {
			text += fmt.Sprintf("%d cells wait for %d servers to reach the new members", progress.CellCount, len(progress.Servers))
		} else {
			text += fmt.Sprintf("%d cells wait for %d new or remaining members", progress.CellCount, len(progress.Blockers))
		}
	case reconfig.StepVerify:
		text += fmt.Sprintf("%d cells wait for %d current members to answer", progress.CellCount, len(progress.Blockers))
	case reconfig.StepJoint:
		text += fmt.Sprintf("committed version %d, in which %d cells need both member sets", progress.Version, progress.CellCount)
	case reconfig.StepBarrier:
		text += fmt.Sprintf("%d cells wait for %d old members to store version %d", progress.CellCount, len(progress.Blockers), progress.Version)
	case reconfig.StepWait:
		text += fmt.Sprintf("the old members have stored version %d; waiting %v for older leases to expire", progress.Version, progress.Duration)
	case reconfig.StepExpire:
		text += fmt.Sprintf("waiting %v for leases that the acceptors in --off may have granted in a lost version", progress.Duration)
	case reconfig.StepAnnounce:
		text += fmt.Sprintf("%d cells wait for %d members to store version %d before homes are added", progress.CellCount, len(progress.Blockers), progress.Version)
	case reconfig.StepRecover:
		text += fmt.Sprintf("%d cells wait for %d members to recover generations", progress.CellCount, len(progress.Blockers))
	case reconfig.StepPublish:
		text += fmt.Sprintf("pushing version %d", progress.Version)
		if progress.CellCount > 0 {
			text += fmt.Sprintf("; %d cells wait for %d members", progress.CellCount, len(progress.Blockers))
		}
	}
	if text == p.lastText && hasSameBlockers {
		return
	}
	p.lastText = text
	fmt.Fprintln(p.output, text)
	for _, blocker := range progress.Blockers[:min(len(progress.Blockers), control.MaxListedCount)] {
		fmt.Fprintf(p.output, "  %s\n", p.describeBlocker(blocker))
	}
}

func (p *progressPrinter) describeBlocker(blocker reconfig.Blocker) string {
	text := fmt.Sprintf("%s at %v: %s", blocker.Acceptor.Name, blocker.Acceptor.Address, blocker.Reason)
	if cause := p.causes[blocker.Acceptor.ID]; cause != nil && slices.Contains([]reconfig.Reason{reconfig.ReasonUnreachable, reconfig.ReasonNotStored}, blocker.Reason) {
		text += fmt.Sprintf(" (%v)", cause)
	}
	return text
}

// explainInterruption describes the state that a timeout or a signal left behind.
func (p *progressPrinter) explainInterruption(err error) error {
	names := slices.Clone(p.last.Servers)
	for _, blocker := range p.last.Blockers {
		names = append(names, blocker.Acceptor.Name)
	}
	switch p.last.Step {
	case reconfig.StepProbe:
		return fmt.Errorf("stopped while waiting for %s: %w; the cells still use only their old members; apply again, or run \"volease map abort\"",
			control.JoinLimited(names), err)
	case reconfig.StepPrepare:
		return fmt.Errorf("stopped while waiting for %s: %w; start them, or correct their names, addresses, keys and firewalls, and apply again",
			control.JoinLimited(names), err)
	case reconfig.StepVerify, reconfig.StepAnnounce:
		return fmt.Errorf("stopped while waiting for %s: %w; run the command again when they answer, or \"volease map apply\" with --off if they are off for good",
			control.JoinLimited(names), err)
	case reconfig.StepPublish:
		return fmt.Errorf("stopped: %w; version %d is committed and cannot be aborted, but the acceptors have not confirmed it; "+
			"stop no acceptor, and run the command again", err, p.last.Version)
	case reconfig.StepBarrier, reconfig.StepRecover:
		return fmt.Errorf("stopped while waiting for %s: %w; apply again when they are back, or with --off if they are off for good, or run \"volease map abort\"",
			control.JoinLimited(names), err)
	case reconfig.StepConfirm:
		return fmt.Errorf("stopped while waiting for %s: %w; apply again when they can vote, or run \"volease map abort\", "+
			"which with etcd needs --%s while a new majority is down; until then their cells may grant nothing",
			control.JoinLimited(names), err, storeIsCurrentFlag)
	default:
		return fmt.Errorf("stopped: %w; stop no acceptor, and run the command again or run \"volease map abort\"", err)
	}
}
