package steps

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	// agentLeaseLimit and agentWatchLimit are the limits of an agent.
	agentLeaseLimit, agentWatchLimit = 200_000, 500_000
	// claimBatchSize is the number of tasks in one iteration of a transport.Loop.
	claimBatchSize = 1024
	leaseDuration  = placement.DefaultLeaseDuration
)

// cluster is one cell of three acceptors, and servers that claim leaseCount volumes in it.
type cluster struct {
	*testbed.Testbed
	t          testing.TB
	meter      *meter
	leaseCount int
	acceptors  []*meteredNode
	servers    []*server
}

type server struct {
	*testbed.Server
	metered *meteredNode
	claims  []*testbed.Claim
	// isHung stops the keep-alives.
	isHung bool
}

func newCluster(t testing.TB, m *meter, leaseCount int) *cluster {
	t.Helper()
	c := &cluster{Testbed: testbed.New(t, 3, placement.Timing{}), t: t, meter: m, leaseCount: leaseCount}
	for _, a := range c.Acceptors {
		c.acceptors = append(c.acceptors, m.attachNode("acceptor", a.Node, a.Engine))
	}
	return c
}

func (c *cluster) addServer(name string) *server {
	s := &server{Server: c.AddServer(name, func(config *clientengine.Config) {
		config.FailoverTimeout, config.KeepAliveTimeout = timing.DefaultFailoverTimeout, time.Second
		config.OnDeadline = nil // Only tests and benchmarks set it.
	})}
	s.metered = c.meter.attachNode(name, s.Node, s.Engine)
	c.servers = append(c.servers, s)
	var keepAlive func()
	keepAlive = func() {
		if !s.isHung {
			s.Engine.KeepAlive(s.Host().Now())
		}
		c.Schedule(c.Now()+100*time.Millisecond, keepAlive)
	}
	keepAlive()
	return s
}

// claimVolumes gives the claims generations, which makes them the most expensive kind.
func (c *cluster) claimVolumes(s *server) {
	s.claims = nil
	for index := range c.leaseCount {
		s.claims = append(s.claims, s.Acquire(testbed.MakeVolume(index), func(claim *proposer.Claim) {
			claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: paxoslease.Generation{IsSet: true}, IsSoleCopy: true}}
		}))
		if index%claimBatchSize == 0 {
			c.RunFor(time.Millisecond)
		}
	}
}

// ignoredAnswers is a lookup.Listener.
type ignoredAnswers struct{}

func (ignoredAnswers) OnAnswer(clock.Instant, lookup.Answer) {}

func (c *cluster) watchVolumes(s *server, watchCount int) {
	for index := range watchCount {
		s.Submit(func(now clock.Instant) {
			s.Engine.Watch(now, &lookup.Watch{Volume: testbed.MakeVolume(index), Listener: ignoredAnswers{}})
		})
		if index%claimBatchSize == 0 {
			c.RunFor(time.Millisecond)
		}
	}
}

// runPhase calls begin, runs for duration, and then expects that holder, which may be nil, has all leases and the others none.
func (c *cluster) runPhase(name string, duration time.Duration, holder *server, begin func()) {
	c.t.Helper()
	c.meter.beginPhase(name)
	begin()
	c.RunFor(duration)
	for _, s := range c.servers {
		s.metered.submitTask("GetStatus", func(now clock.Instant) { s.Engine.GetStatus(now) })
		if slices.ContainsFunc(s.claims, func(claim *testbed.Claim) bool { return claim.IsHeld() != (s == holder) }) {
			c.t.Fatalf("%s: %s has %+v, expected all leases: %t", name, s.metered.name, s.GetStatus(), s == holder)
		}
	}
	c.RunFor(time.Millisecond)
}

// changeMap gives all nodes the next version at once.
func (c *cluster) changeMap(edit func(next *placement.Map)) {
	c.t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	derived, err := c.Map.DeriveNext(func(next *placement.Map) {
		next.Membership.Signer, next.Membership.CellsPerPod, next.Membership.CellsPerPodPair = placement.DeriveSigner(key), 1, 1
		edit(next)
	})
	if err != nil {
		c.t.Fatal(err)
	}
	next, err := placement.VerifyMap(placement.SignMap(derived, key), placement.DerivePublicKey(key))
	if err != nil {
		c.t.Fatal(err)
	}
	c.Map = next
	for index, a := range c.Acceptors {
		engine := a.Engine
		c.acceptors[index].submitTask("Configure", func(clock.Instant) { engine.Configure(next, func(placement.CellID) bool { return true }) })
	}
	for _, s := range c.servers {
		s.metered.submitTask("SetMap", func(now clock.Instant) { s.Engine.SetMap(now, next) })
	}
}

// rebindVolumes gives placement.MaxForwardedCount volumes of cell 0 to a new transit cell.
func rebindVolumes(next *placement.Map) {
	transit := placement.CellID(len(next.Cells))
	next.Cells = append(next.Cells, placement.Cell{Members: next.Cells[0].Members})
	next.Forwarding.TransitTargets[transit] = 0
	for index := range placement.MaxForwardedCount {
		next.Forwarding.Volumes = append(next.Forwarding.Volumes, placement.ForwardedVolume{Key: testbed.MakeVolume(index).Key, Cell: transit})
	}
	slices.SortFunc(next.Forwarding.Volumes, func(a, b placement.ForwardedVolume) int { return slices.Compare(a.Key[:], b.Key[:]) })
}

func TestStepsOfFullServersAndTheirCellAreShort(t *testing.T) {
	err := checkStepTimes(t, func(m *meter) {
		c := newCluster(t, m, agentLeaseLimit)
		first, second := c.addServer("first"), c.addServer("second")
		c.runPhase("acquisition", 5*time.Second, first, func() { c.claimVolumes(first) })
		c.runPhase("registration of standbys", 5*time.Second, first, func() { c.claimVolumes(second) })
		c.runPhase("start of watches", leaseDuration, first, func() { c.watchVolumes(c.addServer("watcher"), agentLeaseLimit/2) })
		c.runPhase("rebinding", 5*time.Second, first, func() { c.changeMap(rebindVolumes) })
		c.runPhase("failure of a member", 5*time.Second, first, c.Acceptors[0].Stop)
		c.runPhase("restart of a member", 2*leaseDuration, first, func() {
			c.Acceptors[0].Restart()
			c.acceptors[0] = m.attachNode("acceptor", c.Acceptors[0].Node, c.Acceptors[0].Engine)
		})
		c.runPhase("suspension", 3*time.Second, first, func() {
			for _, a := range c.Acceptors {
				a.Host().Pause(false)
			}
			c.RunFor(time.Second)
			for _, a := range c.Acceptors {
				a.Host().Resume()
			}
		})
		c.runPhase("takeover after a pause", 3*time.Second, second, func() {
			first.Host().Pause(false)
			c.RunFor(leaseDuration + time.Second)
			first.Host().Resume()
		})
		c.runPhase("return as standby", 5*time.Second, second, func() { c.claimVolumes(first) })
		c.runPhase("close of the standby", 3*time.Second, second, func() { first.metered.submitTask("BeginClose", first.Engine.BeginClose) })
		c.runPhase("hung application", leaseDuration+time.Second, nil, func() { second.isHung = true })
		c.runPhase("idle records", time.Minute, nil, func() {
			for _, s := range c.servers {
				s.Stop()
			}
		})
	})
	if err != nil {
		t.Error(err)
	}
}

// BenchmarkStepsAtWatchLimit takes too long for CI.
func BenchmarkStepsAtWatchLimit(b *testing.B) {
	for b.Loop() {
		testenv.ExpectFailure(b, 950, checkStepTimes(b, func(m *meter) {
			c := newCluster(b, m, agentWatchLimit)
			holder := c.addServer("holder")
			c.runPhase("acquisition", 5*time.Second, holder, func() { c.claimVolumes(holder) })
			c.runPhase("start of watches", 2*leaseDuration, holder, func() { c.watchVolumes(c.addServer("watcher"), agentWatchLimit) })
		}))
	}
}
