package launcher

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

// standbyLeadRenewalCount is how many renewal intervals before time 0 the standbys have been added
// in a run across machines.
const standbyLeadRenewalCount = 3

// fleetReplicasPerSecond is the rate at which all machines together add replicas during the warm-up.
const fleetReplicasPerSecond = 200_000

// MachineConfig makes a launcher run one machine's share of a scenario. Fixed times replace
// the waits for the whole fleet.
type MachineConfig struct {
	// IsLocal selects the hosts that run on this machine.
	IsLocal func(scenario.HostIndex) bool
	// IsOperator is set on the one machine that starts the cluster and runs the controller.
	IsOperator bool
	// External lists the actions that the real network or the real machines carry out.
	External []scenario.Action
	// PlannedTimeZero is an estimate of time 0 on the local reference clock. MeasureTimeZero
	// is called shortly before it, and returns a better one.
	PlannedTimeZero history.Time
	MeasureTimeZero func() (history.Time, error)
	// ObserveCommand is called for every command of the scenario, whichever machine carries it out.
	ObserveCommand func(*director.Command)
}

// isExternal reports whether command belongs to an action that is only recorded.
func (m *MachineConfig) isExternal(command *director.Command) bool {
	var action scenario.Action
	switch {
	case command.Kind == director.StopHost && command.IsPowerCycle:
		action = scenario.ActionPowerOff
	case command.Kind == director.AddNetworkRule && command.Rule.Kind == netfault.KindPartition:
		action = scenario.ActionPartition
	case command.Kind == director.AddNetworkRule && command.Rule.Kind == netfault.KindLink:
		action = scenario.ActionLink
	}
	return slices.Contains(m.External, action)
}

func (l *launcher) getStandbyTime() history.Time {
	return l.config.Machine.PlannedTimeZero.Add(-standbyLeadRenewalCount*l.layout.Scenario.Timing.Renew.Duration() - l.getReplicaRampDuration())
}

// getReplicaRampDuration returns how long the fleet takes to add one replica of every volume.
func (l *launcher) getReplicaRampDuration() time.Duration {
	return time.Duration(len(l.layout.Volumes)) * time.Second / fleetReplicasPerSecond
}

// waitForReplicaTurn waits until the server at position in the warm-up order may add its replicas.
func (l *launcher) waitForReplicaTurn(rampStart history.Time, position int) error {
	if l.config.Machine == nil {
		return nil
	}
	return l.sleepUntil(rampStart.Add(l.getReplicaRampDuration() * time.Duration(position) / time.Duration(l.layout.InitialServerCount)))
}

// acquireInitialLeasesOnSchedule is acquireInitialLeases for one machine of several. It cannot
// see the other machines' leases, so it adds the standbys at a fixed time.
func (l *launcher) acquireInitialLeasesOnSchedule() error {
	expectedCount := l.sendInitialReplicas(true)
	l.printStep("acquiring %d leases, %.1f s before time 0", expectedCount, l.config.Machine.PlannedTimeZero.Sub(sharedstate.ReadReferenceClock()).Seconds())
	if err := l.sleepUntil(l.getStandbyTime()); err != nil {
		return err
	}
	if heldCount := l.sumCounters().heldCount; heldCount < expectedCount {
		l.printStep("only %d of %d leases are held when the standbys are added", heldCount, expectedCount)
		l.recorder.RecordFigure("leases_not_held_after_warm_up", float64(expectedCount-heldCount))
	}
	l.sendInitialReplicas(false)
	return nil
}

// waitForTimeZero returns time 0 once it has come, and sets the base of the resource usage.
func (l *launcher) waitForTimeZero() (history.Time, error) {
	machine := l.config.Machine
	if machine == nil {
		l.runOnHosts((*host).recordUsage)
		return sharedstate.ReadReferenceClock(), nil
	}
	if err := l.sleepUntil(machine.PlannedTimeZero.Add(-time.Second)); err != nil {
		return 0, err
	}
	timeZero, err := machine.MeasureTimeZero()
	if err != nil {
		return 0, err
	}
	if delay := sharedstate.ReadReferenceClock().Sub(timeZero); delay > 0 {
		return 0, fmt.Errorf("this machine was ready %v after the start time; choose a later one, and synchronize the wall clocks to within 1 s", delay.Round(time.Millisecond))
	}
	// The history of a machine that loses power must be complete without a later record.
	l.recorder.MarkEnd(timeZero.Add(l.layout.Scenario.Duration.Duration()))
	err = l.sleepUntil(timeZero)
	l.runOnHosts((*host).recordUsage)
	return timeZero, err
}
