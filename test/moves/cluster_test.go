package moves

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	racksPerPod      = 5
	exchangeDuration = 2 * time.Millisecond
	stepInterval     = time.Second
	leaseDuration    = placement.DefaultLeaseDuration
	failoverTimeout  = 450 * time.Millisecond
	moveTimeout      = 5 * time.Minute
)

var errControllerCrashed = errors.New("the controller has crashed")

// cluster is three pods with one cell each, and the environment of a controller. The controller sees no holder, so that
// safety cannot rest on its waiting for them.
type cluster struct {
	*testbed.Testbed
	t          *testing.T
	random     *rand.Rand
	signingKey ed25519.PrivateKey
	members    []*member
	controller *controller.Controller
	// chain has the committed versions, from the first that enrols the acceptors.
	chain []placement.SignedMap
	// crashPhase, if set, ends the controller after one acceptor has got its next request of that phase.
	crashPhase consensus.Phase
}

// member is an acceptor with its state directory.
type member struct {
	*testbed.Acceptor
	state  consensus.State
	drain  consensus.Drain
	keeper *tokenfloor.Keeper
	// isCutOff makes its TCP port unreachable.
	isCutOff bool
	// hasFailedDisk keeps stored at its value, and the member from replying to the controller.
	hasFailedDisk bool
	// stored is the state with which it restarts.
	stored consensus.State
}

func newCluster(t *testing.T) *cluster {
	t.Helper()
	topology := placement.Topology{CellsPerPod: 1, CellsPerPodPair: 1}
	for index := range 3 * racksPerPod {
		topology.Acceptors = append(topology.Acceptors, testbed.DescribeAcceptor(index, fmt.Sprintf("p%d/r%d", index/racksPerPod, index%racksPerPod)))
	}
	c := &cluster{
		Testbed: testbed.NewWithTopology(t, topology), t: t, signingKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		random: rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(t.Name()))), 0)),
	}
	started, err := c.Map.DeriveNext(func(next *placement.Map) {
		next.Membership.Signer, next.Membership.CellsPerPod, next.Membership.CellsPerPodPair = placement.DeriveSigner(c.signingKey), 1, 1
		for index, a := range c.Acceptors {
			next.Membership.States[a.GetID()] = placement.AcceptorState{DirectoryID: placement.DirectoryID{byte(index + 1)}}
		}
	})
	c.requireNoError(err)
	c.Map, c.chain = started, []placement.SignedMap{{Map: started, Document: placement.SignMap(started, c.signingKey)}}
	for _, a := range c.Acceptors {
		c.members = append(c.members, &member{Acceptor: a, stored: consensus.State{DirectoryID: started.GetState(a.GetID()).DirectoryID, Current: c.chain[0]}})
	}
	c.restartMembers(c.members...)
	c.restartController()
	c.RunFor(c.GetRestartWait() + time.Second)
	t.Cleanup(c.CheckTermsAreDisjoint)
	return c
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) getPod(index int) []*member { return c.members[index*racksPerPod:][:racksPerPod] }

func (c *cluster) findMember(address netip.AddrPort) *member {
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return m.Address() == address })]
}

func (m *member) isReachable() bool { return m.IsRunning() && !m.isCutOff }

// restartMembers gives the acceptors no wall clock, so that only their peers' counters can keep the tokens rising.
func (c *cluster) restartMembers(members ...*member) {
	newest := c.Map
	for _, m := range members {
		m.state, c.Map = m.stored, m.stored.Current.Map
		m.Restart()
		m.drain = consensus.Drain{}
		m.keeper = tokenfloor.NewKeeper(tokenfloor.Config{
			ID: m.GetID(), Engine: m.Engine, StartedAt: m.Host().Now(), ReadWallClock: func() int64 { return 0 },
			AskPeer: func(peer placement.Acceptor) { m.requestFloorReport(c.findMember(peer.Address)) },
		})
		m.Start(m.keeper)
		m.enforceMap()
	}
	c.Map = newest
}

func (m *member) requestFloorReport(peer *member) {
	keeper := m.keeper
	m.ScheduleAction(exchangeDuration, func() {
		if peer.isReachable() && m.keeper == keeper {
			report := tokenfloor.Report{HighestCounter: peer.GetStatus().HighestCounter}
			onlyPage := peer.Engine.ReadRecoveryPage(wire.RecoveryRequest{})
			m.Submit(func(now clock.Instant) {
				keeper.ObserveReport(now, peer.GetID(), report)
				m.Engine.RaiseVolumeFloors(onlyPage.IterateFloors)
			})
		}
	})
}

func (m *member) enforceMap() {
	current := m.state.Current.Map
	var votingCells []placement.CellID
	for id, cell := range current.Cells {
		if cell.HasMember(m.GetID()) {
			votingCells = append(votingCells, placement.CellID(id))
		}
	}
	m.keeper.Configure(m.Host().Now(), current, votingCells)
	m.drain.ObserveMap(m.Host().Now(), current)
	m.Submit(func(clock.Instant) {}) // Advance follows every task.
}

// restartController starts a controller from the oldest map.
func (c *cluster) restartController() {
	c.controller = controller.New(controller.Config{
		Environment: c, SigningKey: c.signingKey, TrustedKeys: placement.DerivePublicKey(c.signingKey), Random: c.random, Map: c.chain[0],
	})
}

// StoreMap implements controller.Environment.
func (c *cluster) StoreMap(signed placement.SignedMap) error {
	if signed.Map.Version > c.Map.Version {
		c.Map, c.chain = signed.Map, append(c.chain, signed)
	}
	return nil
}

// Send implements controller.Environment.
func (c *cluster) Send(acceptors []placement.Acceptor, request consensus.Request, observe func(consensus.Reply) bool) error {
	c.RunFor(exchangeDuration)
	isDone := false
	for _, acceptor := range acceptors {
		m := c.findMember(acceptor.Address)
		if !m.isReachable() {
			continue
		}
		previous := m.state.Current.Map
		var reply consensus.Reply
		if m.state, _, reply = m.state.HandleRequest(m.GetID(), placement.DerivePublicKey(c.signingKey), request); m.state.Current.Map != previous {
			m.enforceMap()
		}
		if m.hasFailedDisk {
			continue
		}
		if m.stored = m.state; request.Phase == c.crashPhase {
			c.crashPhase = ""
			return errControllerCrashed
		}
		isDone = isDone || observe(reply)
	}
	return nil
}

// Observe implements controller.Environment.
func (c *cluster) Observe(clusterMap *placement.Map) (controller.Observation, error) {
	c.RunFor(exchangeDuration)
	reports, members := map[placement.MemberID]controller.Report{}, map[placement.MemberID]*member{}
	for _, m := range c.members {
		if !m.isReachable() {
			continue
		}
		report := controller.Report{DirectoryID: m.state.DirectoryID, Current: consensus.ComputeMapID(m.state.Current.Map), Drained: m.drain.GetDrained(m.Host().Now())}
		if stored := m.stored.Current.Map; stored.Version < report.Drained.Version {
			report.Drained = consensus.ComputeMapID(stored)
		}
		if stored := m.stored.Current.Map; stored != m.state.Current.Map { // The controller then sends the map again.
			report.Current = consensus.ComputeMapID(stored)
		}
		if m.GetStatus().RestartWaitLeft > 0 {
			report.Problem = "is in its restart wait"
		}
		reports[m.GetID()], members[m.GetID()] = report, m
	}
	permitCell := func(placement.CellID) bool { return true }
	return controller.Observation{
		Reports: reports, HoldersFollowMap: permitCell, HoldersReachJoiningMembers: permitCell,
		IsReady: func(id placement.MemberID, cell placement.CellID) bool {
			return reports[id].Current.Version >= clusterMap.Cells[cell].Epoch && !slices.Contains(members[id].GetStatus().UnrecoveredCells, cell)
		},
		GetHolderPaths: func() controller.HolderPaths { return controller.HolderPaths{} },
		ListRunning:    func([]placement.Acceptor) ([]placement.MemberID, error) { return nil, nil },
	}, nil
}

// Now implements controller.Environment.
func (c *cluster) Now() clock.Instant { return clock.Instant(c.Testbed.Now()) }

// Sleep implements controller.Environment.
func (c *cluster) Sleep(duration time.Duration) error {
	c.RunFor(duration)
	return nil
}

func getLocations(pod int) []string { return []string{fmt.Sprintf("p%d/r0", pod)} }

// createVolume returns a new volume in the cell of pod.
func (c *cluster) createVolume(pod int) placement.VolumeRef {
	id, err := c.Map.DeriveVolumeID("volume", getLocations(pod), fmt.Sprint(c.random.Uint64()))
	c.requireNoError(err)
	volume, err := c.Map.Resolve(id)
	c.requireNoError(err)
	return volume
}

func (c *cluster) declareMove(pod int, volumes ...placement.VolumeRef) {
	c.t.Helper()
	c.requireNoError(c.controller.DeclareMoves(volumes, getLocations(pod)))
}

// runStep runs one step of the controller, and reports whether a version was committed.
func (c *cluster) runStep() bool {
	c.t.Helper()
	version := c.Map.Version
	switch _, err := c.controller.Step(); {
	case errors.Is(err, errControllerCrashed):
		c.restartController()
	case !errors.Is(err, consensus.ErrNoQuorum):
		c.requireNoError(err)
	}
	if c.Map.Version == version {
		c.RunFor(stepInterval)
	}
	return c.Map.Version > version
}

// commitSteps returns at once after stepCount versions, or when no volume is moving. It returns the number of versions.
func (c *cluster) commitSteps(stepCount int) (committedCount int) {
	c.t.Helper()
	for deadline := c.Now().Add(moveTimeout); committedCount < stepCount && c.Map.CountMovingVolumes() > 0; {
		if c.Now() > deadline {
			c.t.Fatalf("the move is incomplete after %v, at version %d", moveTimeout, c.Map.Version)
		}
		if c.runStep() {
			committedCount++
		}
	}
	return committedCount
}

func (c *cluster) finishMoves() {
	c.t.Helper()
	c.commitSteps(math.MaxInt)
}

// client is a server that fetches maps as volease.Client does.
type client struct {
	*testbed.Server
	// isCutOff makes its fetches fail.
	isCutOff bool
}

// addClient starts a client with the map from before all moves.
func (c *cluster) addClient(name string, timeout time.Duration) *client {
	added := &client{}
	fetch := func(sources ...*member) {
		added.ScheduleAction(exchangeDuration, func() {
			for _, source := range sources {
				if current := source.state.Current.Map; source.isReachable() && !added.isCutOff {
					added.Submit(func(now clock.Instant) { added.Engine.SetMap(now, current) })
				}
			}
		})
	}
	added.Server = c.AddServer(name, func(config *clientengine.Config) {
		config.Map, config.Location, config.FailoverTimeout = c.chain[0].Map, "p1/r0", timeout
		config.OnNewerMap = func(acceptor netip.AddrPort) { fetch(c.findMember(acceptor)) }
		config.OnSilentCell = func(bool) { fetch(c.members...) }
	})
	return added
}

func stopMembers(members ...*member) {
	for _, m := range members {
		m.Stop()
	}
}
