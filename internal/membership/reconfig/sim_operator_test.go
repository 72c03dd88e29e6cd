package reconfig_test

import (
	"errors"
	"iter"
	"maps"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxProcedureTime is how long a test waits for a procedure that should end.
const maxProcedureTime = 3 * time.Minute

var errKilled = errors.New("the command was killed")

type procedure = func(reconfig.Environment) (reconfig.Result, error)

// command is one run of an operator's procedure, as a coroutine that yields the time that each
// of its calls takes. It is the procedure's reconfig.Environment.
type command struct {
	// beforeCommit, if set, runs before each compare-and-swap.
	beforeCommit func()

	cluster *cluster
	yield   func(time.Duration) bool
	// killAtWait kills the command at that wait, counted from 1. Every effect of the procedure has
	// a wait before and after it.
	killAtWait, waitCount int
	isKilled              bool
	// beforeQuery, if set, runs before each QueryAcceptors.
	beforeQuery func()

	progress reconfig.Progress
	isDone   bool
	result   reconfig.Result
	err      error
}

func (c *cluster) startCommand(run procedure) *command {
	o := &command{cluster: c}
	resume, stop := iter.Pull(func(yield func(time.Duration) bool) {
		o.yield = yield
		var environment reconfig.Environment = o
		if c.checksServers {
			environment = monitoringCommand{o}
		}
		o.result, o.err = run(environment)
		o.isDone = true
	})
	c.t.Cleanup(stop)
	var step func()
	step = func() {
		if delay, isRunning := resume(); isRunning {
			c.runAfter(delay, step)
		}
	}
	c.runAfter(0, step)
	return o
}

// runUntil advances the simulation until condition holds.
func (c *cluster) runUntil(description string, condition func() bool) {
	c.t.Helper()
	for end := c.world.Now() + maxProcedureTime; !condition(); c.world.RunFor(maxDelay) {
		if c.world.Now() > end {
			c.t.Fatalf("timeout after %v waiting until %s", maxProcedureTime, description)
		}
	}
}

func (o *command) waitForBarrier() {
	o.cluster.t.Helper()
	o.cluster.runUntil("the command has passed the barrier and waits", func() bool { return o.progress.Step == reconfig.StepWait })
}

func (o *command) waitForExit() error {
	o.cluster.t.Helper()
	o.cluster.runUntil("the command ends", func() bool { return o.isDone })
	return o.err
}

func (c *cluster) runToSuccess(run procedure) reconfig.Result {
	c.t.Helper()
	o := c.startCommand(run)
	requireNoError(c.t, o.waitForExit())
	return o.result
}

// applyTopology returns the procedure of "volease map apply".
func applyTopology(topology placement.Topology, request reconfig.Request) procedure {
	request.Plan = func(current *placement.Map) (*placement.Map, error) {
		target, _, err := placement.PlanMap(current, topology)
		return target, err
	}
	return func(environment reconfig.Environment) (reconfig.Result, error) {
		return reconfig.Apply(environment, request)
	}
}

// Sleep runs on the fastest permitted clock.
func (o *command) Sleep(duration time.Duration) error { return o.wait(duration / 101 * 100) }

func (o *command) wait(duration time.Duration) error {
	o.waitCount++
	if o.waitCount == o.killAtWait || !o.yield(duration) || o.isKilled {
		o.isKilled = true // SurveyServers returns no error, so the next call must.
		return errKilled
	}
	return nil
}

func (o *command) LoadMap() (*placement.Map, error) {
	if err := o.wait(o.cluster.drawDelay()); err != nil {
		return nil, err
	}
	return o.cluster.getHead(), o.wait(o.cluster.drawDelay())
}

func (o *command) CommitMap(next *placement.Map) error {
	if err := o.wait(o.cluster.drawDelay()); err != nil {
		return err
	}
	if o.beforeCommit != nil {
		o.beforeCommit()
	}
	if o.cluster.getHead().ComputeHash() != next.PreviousHash {
		return reconfig.ErrConflict
	}
	o.cluster.commitMap(next)
	return o.wait(o.cluster.drawDelay())
}

func (o *command) QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]reconfig.Report, error) {
	if o.beforeQuery != nil {
		o.beforeQuery()
	}
	reports := map[placement.MemberID]reconfig.Report{}
	for _, entry := range acceptors {
		o.cluster.callAcceptor(operatorAddress, entry.ID, func(a *simAcceptor) func() {
			report := a.makeReport()
			return func() { reports[entry.ID] = report }
		})
	}
	err := o.wait(3 * maxDelay)
	if err == nil && len(reports) < len(acceptors) {
		err = o.wait(callTimeout)
	}
	return maps.Clone(reports), err
}

func (o *command) PushMap(m *placement.Map, targets []reconfig.PushTarget) error {
	for _, target := range targets {
		if o.waitCount+1 == o.killAtWait && o.cluster.random.IntN(2) == 0 {
			continue // killed in the middle of the push
		}
		o.cluster.callAcceptor(operatorAddress, target.Acceptor.ID, func(a *simAcceptor) func() {
			if a.incarnation == target.Incarnation {
				requireNoError(o.cluster.t, a.catchUp.ObservePush(m))
				a.applyCatchUp()
			}
			return nil
		})
	}
	return o.wait(2 * (maxDelay + maxDiskDelay))
}

// monitoringCommand is a command that implements reconfig.HolderMonitor and reconfig.JointImporter.
type monitoringCommand struct{ *command }

func (o monitoringCommand) SurveyServers(acceptors []placement.Acceptor) map[placement.MemberID]reconfig.ProcessStates {
	censuses := map[placement.MemberID]reconfig.ProcessStates{}
	for _, entry := range acceptors {
		o.cluster.callAcceptor(operatorAddress, entry.ID, func(a *simAcceptor) func() {
			states := a.readProcessStates()
			return func() { censuses[entry.ID] = states }
		})
	}
	if o.wait(3*maxDelay+o.cluster.censusDelay) != nil || o.cluster.isCensusFailing {
		return nil
	}
	return maps.Clone(censuses)
}

func (o monitoringCommand) GetTime() clock.Instant { return clock.Instant(o.cluster.world.Now()) }

func (o *command) ReportProgress(progress reconfig.Progress) { o.progress = progress }
