package tokenfloor

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	restartWait = 10100 * time.Millisecond
	wallOrigin  = 1_800_000_000_000_000
	year        = 365 * 86400 * 1_000_000
)

// fixture is the engine and the driver of one member of a cell of five.
type fixture struct {
	*testing.T
	keeper     *Keeper
	clusterMap *placement.Map
	now        clock.Instant
	asked      []placement.MemberID
	floor      uint64
	isVoting   bool
}

func (*fixture) Receive(clock.Instant, transport.Datagram) {}
func (*fixture) Advance(clock.Instant) clock.Instant       { return clock.Never }
func (f *fixture) RaiseFloor(floor uint64)                 { f.floor = max(f.floor, floor) }

func (f *fixture) Configure(_ *placement.Map, canVote func(placement.CellID) bool) {
	f.isVoting = canVote(0)
}

func newFixture(t *testing.T, votingCells ...placement.CellID) *fixture {
	t.Helper()
	topology := placement.Topology{CellsPerPod: 1}
	for index := range 5 {
		address := netip.MustParseAddrPort(fmt.Sprintf("127.0.0.%d:7400", index+1))
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprint("r", index)})
	}
	m, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, clusterMap: m}
	f.keeper = NewKeeper(Config{
		ID: m.Cells[0].Members[0], Engine: f, ReadWallClock: f.readWallClock,
		AskPeer: func(peer placement.Acceptor) { f.asked = append(f.asked, peer.ID) },
	})
	f.keeper.Configure(0, m, votingCells)
	return f
}

func (f *fixture) readWallClock() int64 { return wallOrigin + f.now.Sub(0).Microseconds() }

func (f *fixture) runFor(duration time.Duration) {
	end := f.now.Add(duration)
	for next := f.keeper.Advance(f.now); next <= end; next = f.keeper.Advance(f.now) {
		f.now = next
	}
	f.now = end
}

// answerRequest answers the oldest request with a wall clock that is off by offset microseconds.
func (f *fixture) answerRequest(counter uint64, offset int64) {
	f.keeper.ObserveReport(f.now, f.asked[0], Report{HighestCounter: counter, WallClock: f.readWallClock() + offset})
	f.asked = f.asked[1:]
}

func (f *fixture) changeCell(nextMembers []placement.MemberID) {
	next := *f.clusterMap
	next.Version++
	next.Cells = slices.Clone(next.Cells)
	next.Cells[0].Epoch = next.Version
	next.Cells[0].NextMembers = nextMembers
	f.clusterMap = &next
	f.keeper.Configure(f.now, f.clusterMap, []placement.CellID{0})
}

func (f *fixture) requireState(isVoting bool, floor int64) {
	f.Helper()
	if f.isVoting != isVoting || f.floor != uint64(floor) {
		f.Fatalf("at %v: isVoting = %t, floor = %d; expected %t and %d", f.now.Sub(0), f.isVoting, f.floor, isVoting, floor)
	}
}

func TestFloorRisesExactlyAtEndOfRestartWait(t *testing.T) {
	trueClock := wallOrigin + restartWait.Microseconds()
	for name, test := range map[string]struct {
		offsets  []int64
		counter  uint64
		expected int64
	}{
		"silent peers":             {nil, 0, trueClock},
		"two clocks ahead":         {[]int64{year, year, 0, 0}, 0, trueClock},
		"own clock is the outlier": {[]int64{-year, -year}, 0, trueClock - year},
		"one peer that is ahead":   {[]int64{year}, 0, trueClock},
		"counter above the clocks": {[]int64{0}, wallOrigin + year, wallOrigin + year},
		"clocks beyond the range":  {[]int64{math.MaxInt64 / 2, math.MaxInt64 / 2}, 0, paxoslease.MaxClockCounter},
		"clocks before 1970":       {[]int64{-99 * year, -99 * year}, 7, 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.runFor(restartWait - time.Second)
			for _, offset := range test.offsets {
				f.answerRequest(test.counter, offset)
			}
			f.runFor(time.Second - 1)
			f.requireState(false, 0)
			f.runFor(1)
			f.requireState(true, test.expected)
			f.asked = nil
			f.runFor(time.Minute)
			if f.keeper.Advance(f.now) != clock.Never || len(f.asked) > 0 {
				t.Errorf("an idle Keeper has a timer, and has sent %d requests", len(f.asked))
			}
		})
	}
}

func TestLateCatchUpWaitsBrieflyAndTakesOverdueCounter(t *testing.T) {
	f := newFixture(t)
	f.runFor(time.Minute)
	f.keeper.Configure(f.now, f.clusterMap, []placement.CellID{0})
	f.runFor(199 * time.Millisecond)
	f.requireState(false, 0)
	f.runFor(time.Millisecond)
	f.requireState(true, f.readWallClock())
	f.answerRequest(wallOrigin+year, 0)
	f.requireState(true, wallOrigin+year)
}

func TestFloorRisesAfterJointStepWithoutPause(t *testing.T) {
	f := newFixture(t, 0)
	f.runFor(restartWait)
	firstFloor := f.readWallClock()
	f.changeCell(f.clusterMap.Cells[0].Members[:3])
	f.runFor(time.Minute)
	f.asked = nil
	f.runFor(restartWait / 2)
	f.answerRequest(wallOrigin+year, 0)
	f.requireState(true, firstFloor)
	f.changeCell(nil)
	f.requireState(true, wallOrigin+year)
}

func TestMissedJointStepAsksPeersFirst(t *testing.T) {
	f := newFixture(t, 0)
	f.runFor(time.Minute)
	f.asked = nil
	f.changeCell(nil)
	f.runFor(time.Millisecond)
	f.requireState(false, wallOrigin+restartWait.Microseconds())
	for range 4 {
		f.answerRequest(wallOrigin+year, 0)
	}
	f.runFor(0)
	f.requireState(true, wallOrigin+year)
}

// beginVolumeFloors answers the requests of the restart wait, and begins to read the pages of the first peer.
func (f *fixture) beginVolumeFloors() placement.MemberID {
	f.Helper()
	f.runFor(restartWait - time.Second)
	peer := f.asked[0]
	for len(f.asked) > 0 {
		f.answerRequest(0, 0)
	}
	if !f.keeper.BeginVolumeFloors(peer) || f.keeper.BeginVolumeFloors(peer) {
		f.Fatal("expected exactly one read of a peer at a time")
	}
	return peer
}

// runAndAnswer is runFor with peers that answer each request within a millisecond.
func (f *fixture) runAndAnswer(duration time.Duration) {
	for range duration / time.Millisecond {
		for len(f.asked) > 0 {
			f.answerRequest(0, 0)
		}
		f.runFor(time.Millisecond)
	}
}

func (f *fixture) requireReadWaitEnd(expected clock.Instant) {
	f.Helper()
	if actual := f.keeper.GetReadWaitEnd(); actual != expected {
		f.Fatalf("at %v: GetReadWaitEnd = %v, expected %v", f.now.Sub(0), actual.Sub(0), expected.Sub(0))
	}
}

func TestFirstVoteWaitsForLastPageOfVolumeFloors(t *testing.T) {
	f := newFixture(t, 0)
	peer := f.beginVolumeFloors()
	f.runAndAnswer(2500 * time.Millisecond)
	f.requireState(false, 0)
	f.keeper.EndVolumeFloors(f.now, peer)
	f.keeper.BeginVolumeFloors(peer) // A repeated read delays no vote.
	f.runFor(0)
	f.requireState(true, f.readWallClock())
	f.requireReadWaitEnd(f.now)
}

// P4.
func TestSlowReadOfVolumeFloorsDelaysFirstVoteByAtMostTwoSeconds(t *testing.T) {
	f := newFixture(t, 0)
	f.beginVolumeFloors()
	deadline := clock.Instant(0).Add(restartWait + 2*time.Second)
	f.runAndAnswer(deadline.Sub(f.now) - time.Millisecond)
	f.requireState(false, 0)
	f.requireReadWaitEnd(deadline)
	f.runAndAnswer(time.Millisecond)
	f.requireState(true, f.readWallClock())
	f.runAndAnswer(time.Second)
	f.requireReadWaitEnd(deadline)
}

func TestReadThatEndsInRestartWaitDelaysNoVote(t *testing.T) {
	f := newFixture(t, 0)
	peer := f.beginVolumeFloors()
	f.runFor(time.Second / 2)
	f.keeper.EndVolumeFloors(f.now, peer)
	f.runFor(time.Second / 2)
	f.requireState(true, f.readWallClock())
	f.requireReadWaitEnd(0)
}
