package controller_test

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// server is a storage server that wants one volume of every cell that it knows.
type server struct {
	cluster *cluster
	name    string
	node    *kernel.Node
	engine  *clientengine.Engine
	m       *placement.Map
	// isMapFrozen keeps the server on its map, as a broken TCP path would.
	isMapFrozen bool
	nextFetchAt time.Duration
	// deadlines holds, by cell, the reference time of the last deadline that the server was given.
	deadlines []time.Duration
	lostCount int
	// candidate, if set, makes the claims use generations. claim is the latest one.
	candidate *paxoslease.Candidate
	claim     *proposer.Claim
}

// startServer starts a server with the map m.
func (c *cluster) startServer(m *placement.Map) *server { return c.startReplica(m, nil) }

// startReplica is startServer for a server whose claims state candidate, which may be nil.
func (c *cluster) startReplica(m *placement.Map, candidate *paxoslease.Candidate) *server {
	index := byte(len(c.servers) + 1)
	s := &server{
		cluster: c, name: fmt.Sprint("server-", index), m: m, candidate: candidate,
		node: c.addNode(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, index}), 7400)),
	}
	s.engine = clientengine.New(clientengine.Config{
		Name: s.name, Location: m.Acceptors[0].Location, Incarnation: [16]byte{index}, Map: m, Keyring: c.keys,
		Sender: s.node, Seed: c.random.Uint64(), OnDeadline: s.recordDeadline,
		OnNewerMap: func(netip.AddrPort) { s.node.ScheduleAction(0, s.fetchMap) },
	}, s.node.Host().Now())
	s.node.Start(s.engine)
	s.node.Submit(s.claimNewCells)
	c.servers = append(c.servers, s)
	return s
}

// startHolder starts a server and waits until it holds every volume.
func (c *cluster) startHolder() *server {
	c.t.Helper()
	s := c.startServer(c.getHead())
	c.world.RunFor(5 * time.Second)
	s.requireUninterrupted()
	return s
}

func (s *server) claimNewCells(now clock.Instant) {
	for len(s.deadlines) < len(s.m.Cells) {
		s.deadlines = append(s.deadlines, 0)
		s.claimCell(now, placement.CellID(len(s.deadlines)-1))
	}
}

func (s *server) claimCell(now clock.Instant, cell placement.CellID) {
	s.claim = &proposer.Claim{Volume: placement.VolumeRef{Key: placement.VolumeKey{1, byte(cell)}, Cell: cell}, Listener: s}
	if s.candidate != nil {
		s.claim.Replica = &proposer.Replica{Candidate: *s.candidate}
	}
	s.engine.Acquire(now, s.claim)
}

func (s *server) fetchMap() {
	if now := s.cluster.world.Now(); now >= s.nextFetchAt && !s.isMapFrozen {
		s.nextFetchAt = now + fetchInterval
		s.cluster.fetchMap(s.node.Address(), s.m, s.setMap)
	}
}

func (s *server) setMap(signed placement.SignedMap) {
	m := signed.Map
	s.node.Submit(func(now clock.Instant) {
		if m.Version > s.m.Version {
			s.m = m
			s.engine.SetMap(now, m)
			s.claimNewCells(now)
		}
	})
}

// recordDeadline checks P1. The servers never release, so a term lasts until its last deadline.
func (s *server) recordDeadline(claim *proposer.Claim, deadline clock.Instant) {
	host, cell := s.node.Host(), claim.Volume.Cell
	s.deadlines[cell] = host.ConvertToReference(deadline)
	for _, other := range s.cluster.servers {
		if other != s && int(cell) < len(other.deadlines) && other.deadlines[cell] > host.GetTime() {
			s.cluster.t.Fatalf("at %v: two holders in cell %d: %s (map %d) and, until %v, %s (map %d)",
				host.GetTime(), cell, s.name, s.m.Version, other.deadlines[cell], other.name, other.m.Version)
		}
	}
}

func (s *server) OnGranted(clock.Instant, *proposer.Claim)         {}
func (s *server) OnReleaseComplete(clock.Instant, *proposer.Claim) {}

func (s *server) OnEnded(_ clock.Instant, claim *proposer.Claim, reason proposer.EndReason) {
	if reason == proposer.EndExpired {
		s.lostCount++
	}
	s.node.ScheduleAction(maxDelay, func() {
		s.node.Submit(func(now clock.Instant) { s.claimCell(now, claim.Volume.Cell) })
	})
}

func (s *server) isHolding(cell int) bool {
	return cell < len(s.deadlines) && s.deadlines[cell] > s.cluster.world.Now()
}

// requireUninterrupted requires that s holds every volume that it has held, and holds the first.
func (s *server) requireUninterrupted() {
	s.cluster.t.Helper()
	if s.lostCount > 0 || !s.isHolding(0) {
		s.cluster.t.Fatalf("at %v: %s lost %d healthy leases; holds cell 0: %t", s.cluster.world.Now(), s.name, s.lostCount, s.isHolding(0))
	}
}

func (c *cluster) requireEveryVolumeHeld() {
	c.t.Helper()
	for cell := range c.getHead().Cells {
		if !slices.ContainsFunc(c.servers, func(s *server) bool { return s.isHolding(cell) }) {
			c.t.Fatalf("at %v: the volume of cell %d has no holder", c.world.Now(), cell)
		}
	}
}
