package controller_test

import (
	"cmp"
	"errors"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	replaceAfter = time.Minute
	stepInterval = time.Second
)

var errKilled = errors.New("the process was killed")

// command is the main function of a process.
type command func(*process) error

// process runs a controller as a coroutine, and implements its controller.Environment. A step is the delivery of one of its
// requests, the arrival of a reply or the end of a wait.
type process struct {
	*controller.Controller
	cluster *cluster
	// config and address may be changed until the world runs.
	config  controller.Config
	address netip.AddrPort
	status  controller.Status
	// err is the result of the last Step, and then that of the command.
	err error
	// changeVersion is the version at which the process first examined the servers.
	changeVersion uint64

	stepCount, killAtStep, pauseAtStep int
	isPaused, hasExited                bool
	pausedSteps                        []func()
	// yield suspends the coroutine until resume, and returns false after stop.
	yield        func(struct{}) bool
	resume, stop func()
}

// startProcess runs main on the admin host, with the newest map.
func (c *cluster) startProcess(main command) *process {
	p := &process{cluster: c, address: adminAddress}
	p.config = controller.Config{
		Environment: p, SigningKey: signingKey, TrustedKeys: bothKeys, Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		Map: c.getSignedHead(), ReplaceAfter: replaceAfter,
	}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		p.yield, p.Controller = yield, controller.New(p.config)
		p.err = main(p)
		p.hasExited = true
	})
	p.resume, p.stop = func() { next() }, stop
	c.t.Cleanup(stop)
	p.scheduleStep(0, p.resume)
	return p
}

// startFromBackup runs main on the backup host, with the map backup.
func (c *cluster) startFromBackup(backup placement.SignedMap, main command) *process {
	p := c.startProcess(main)
	p.address, p.config.Map = backupAddress, backup
	return p
}

func (c *cluster) runToSuccess(main command) {
	c.t.Helper()
	requireNoError(c.t, c.startProcess(main).waitForExit())
}

// runAndKill runs main, and reports whether it was killed at the given step. It must succeed otherwise.
func (c *cluster) runAndKill(step int, main command) bool {
	c.t.Helper()
	p := c.startProcess(main)
	p.killAtStep = step
	err := p.waitForExit()
	if err != nil {
		requireErrorIs(c.t, err, errKilled)
	}
	return err != nil
}

func (p *process) waitForExit() error {
	t := p.cluster.t
	t.Helper()
	defer func() {
		if !p.hasExited {
			t.Logf("the last status is %q, with the error %v", p.status, p.err)
		}
	}()
	p.cluster.runUntil("the process exits", func() bool { return p.hasExited })
	return p.err
}

func (p *process) kill() {
	p.stop()
	p.hasExited, p.err = true, errKilled
}

func (p *process) unpause() {
	steps := p.pausedSteps
	p.isPaused, p.pausedSteps = false, nil
	for _, step := range steps {
		p.scheduleStep(p.cluster.drawDelay(), step)
	}
}

func (p *process) scheduleStep(delay time.Duration, step func()) {
	p.cluster.runAfter(delay, func() {
		p.stepCount++
		p.isPaused = p.isPaused || p.stepCount == p.pauseAtStep
		switch {
		case p.hasExited:
		case p.stepCount == p.killAtStep:
			p.kill()
		case p.isPaused:
			p.pausedSteps = append(p.pausedSteps, step)
		default:
			step()
		}
	})
}

func (p *process) suspend() error {
	if !p.yield(struct{}{}) {
		return errKilled
	}
	return nil
}

func (p *process) Now() clock.Instant { return clock.Instant(p.cluster.world.Now()) }

func (p *process) Sleep(duration time.Duration) error {
	p.scheduleStep(duration, p.resume)
	return p.suspend()
}

func (p *process) StoreMap(signed placement.SignedMap) error {
	p.cluster.recordSignedMap(signed)
	return p.Sleep(maxDiskDelay)
}

func (p *process) Send(acceptors []placement.Acceptor, request consensus.Request, observe func(consensus.Reply) bool) error {
	c, pendingCount, isDone := p.cluster, len(acceptors), false
	complete := func(reply *consensus.Reply) {
		if pendingCount--; !isDone && (reply != nil && observe(*reply) || pendingCount == 0) {
			isDone = true
			p.resume()
		}
	}
	for _, acceptor := range acceptors {
		p.scheduleStep(c.drawDuration(maxDelay+maxDiskDelay), func() {
			if target := c.connectToAcceptor(p.address, acceptor.ID); target != nil && c.random.Float64() >= c.lossRate {
				if reply := target.handleRequest(request); c.random.Float64() >= c.lossRate {
					p.scheduleStep(c.drawDelay(), func() { complete(&reply) })
					return
				}
			}
			p.scheduleStep(callTimeout, func() { complete(nil) })
		})
	}
	if pendingCount == 0 {
		return nil
	}
	return p.suspend()
}

func (p *process) Observe(m *placement.Map) (controller.Observation, error) {
	c, reports, duration := p.cluster, map[placement.MemberID]controller.Report{}, 2*maxDelay
	for _, acceptor := range m.Acceptors {
		if a := c.connectToAcceptor(p.address, acceptor.ID); a != nil {
			reports[a.ID] = a.makeReport()
		} else {
			duration = callTimeout
		}
	}
	isReady := func(member placement.MemberID, cell placement.CellID) bool {
		_, hasReport := reports[member]
		return hasReport && c.findAcceptor(member).isReadyIn(m, cell)
	}
	getCensuses := sync.OnceValues(func() (control.Survey, []control.Result[control.Census]) { return c.readCensuses(m, reports) })
	getPaths := sync.OnceValue(func() controller.HolderPaths {
		survey, censuses := getCensuses()
		return controller.HolderPaths(survey.ComputeHolderPaths(censuses))
	})
	followMap := func(cell placement.CellID) bool {
		p.changeVersion = cmp.Or(p.changeVersion, m.Version)
		_, censuses := getCensuses()
		return control.ComputeConfirmedVersions(m, censuses).HasConfirmed(cell, max(p.changeVersion, m.Cells[cell].Epoch))
	}
	return controller.Observation{
		Reports: reports, IsReady: isReady,
		GetHolderPaths: func() controller.HolderPaths {
			if !c.checksServers {
				return controller.HolderPaths{}
			}
			return getPaths()
		},
		HoldersFollowMap: func(cell placement.CellID) bool { return !c.checksServers || followMap(cell) },
		HoldersReachJoiningMembers: func(cell placement.CellID) bool {
			if !c.checksServers {
				return true
			}
			survey, _ := getCensuses()
			return survey.ComputeHealth().HoldersReachJoiningMembers(cell) && followMap(cell)
		},
		ListRunning: func(acceptors []placement.Acceptor) (running []placement.MemberID, err error) {
			for _, acceptor := range acceptors {
				if slices.ContainsFunc(m.Acceptors, func(peer placement.Acceptor) bool {
					return c.connectToAcceptor(p.address, peer.ID) != nil && c.connectToAcceptor(peer.Address, acceptor.ID) != nil
				}) {
					running = append(running, acceptor.ID)
				}
			}
			return running, p.Sleep(callTimeout)
		},
	}, p.Sleep(duration)
}

// readCensuses collects the censuses of the voting acceptors in reports as package operator does.
func (c *cluster) readCensuses(m *placement.Map, reports map[placement.MemberID]controller.Report) (control.Survey, []control.Result[control.Census]) {
	survey := control.Survey{Map: m, Statuses: make([]control.Result[control.Status], len(m.Acceptors))}
	censuses := make([]control.Result[control.Census], len(m.Acceptors))
	for index, acceptor := range m.Acceptors {
		survey.Statuses[index].Value.ID = acceptor.ID
		if report, found := reports[acceptor.ID]; found && report.Problem == "" {
			a := c.findAcceptor(acceptor.ID)
			rows, _ := a.engine.AppendCensusPage(a.node.Host().Now(), 0, nil)
			censuses[index].Value = control.Census{}
			for _, row := range rows {
				acceptornode.AddCensusRow(censuses[index].Value, row)
			}
		}
	}
	survey.AddCensuses(censuses)
	return survey, censuses
}

// stepUntil repeats Step until isDone holds for a step without an error or an action.
func (p *process) stepUntil(isDone func(controller.Status) bool) error {
	for {
		p.status, p.err = p.Step()
		switch {
		case errors.Is(p.err, errKilled):
			return p.err
		case p.status.Action != "":
			continue
		case p.err == nil && isDone(p.status):
			return nil
		}
		if err := p.Sleep(stepInterval); err != nil {
			return err
		}
	}
}

// runController is the command "controller".
func runController(p *process) error {
	return p.stepUntil(func(controller.Status) bool { return false })
}

// applyTopology starts the new acceptors of topology, and returns the command "map apply".
func (c *cluster) applyTopology(topology placement.Topology) command {
	c.startAcceptors(topology.Acceptors)
	return func(p *process) error {
		if err := p.DeclareTopology(topology); err != nil {
			return err
		}
		return p.stepUntil(func(status controller.Status) bool { return status.MatchesTopology })
	}
}

func (c *cluster) applyCell(names string) command { return c.applyTopology(makeCell(names)) }

// declareLost returns the first part of the command "cluster recover" for one-letter names.
func declareLost(names string) command {
	return func(p *process) error { return p.DeclareLost(listMembers(names)) }
}

// denyServer returns the command "key deny".
func denyServer(name string) command {
	return func(p *process) error { return p.SetServersDenied([]string{name}, true) }
}
