package failover

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomSchedules")
	seedCount = flag.Uint64("seed-count", randomSeedCount, "its number of seeds")
)

const (
	stepCount   = 150
	serverCount = 3
	// The volumes from plainVolumeCount on have generations.
	plainVolumeCount, volumeCount = 2, 4
)

// randomRun has faults on the scale of the failover timeout, aimed at the messages of fast failover, on one cell whose
// members change. The test bed checks P1 across suspensions, R2 and P6, and the run adds P9 and the final recovery.
type randomRun struct {
	*testbed.Testbed
	t       *testing.T
	random  *rand.Rand
	servers []*randomServer
	reader  *testbed.Server
	// claims has those of all processes, also the ended ones.
	claims []*randomClaim
	// publications is indexed by volume.
	publications [volumeCount][]publication
	// faultsEndAt is when the last fault and the last change of the cell have ended.
	faultsEndAt, cellChangeEndsAt time.Duration
}

// randomServer is a host's current process, and the copies that outlast it.
type randomServer struct {
	*testbed.Server
	name   string
	claims [volumeCount]*randomClaim
	copies [volumeCount]storedCopy
}

// randomTotals shows that the schedules reach the states in question.
type randomTotals struct{ terms, earlyGrants, resumptions, publications atomic.Int64 }

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	var totals randomTotals
	t.Cleanup(func() {
		counts := []int64{totals.terms.Load(), totals.earlyGrants.Load(), totals.resumptions.Load(), totals.publications.Load()}
		if t.Logf("terms, early grants, resumptions and publications: %v", counts); *seedCount >= randomSeedCount && slices.Min(counts) < int64(*seedCount) {
			t.Errorf("expected at least one of each per seed")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := startRandomRun(t, seed)
			for range stepCount {
				r.takeStep()
				r.renewClaims()
				r.reader.StartLookup(testbed.MakeVolume(r.random.IntN(volumeCount)), 0)
				r.RunFor(r.drawDelay(2 * time.Second))
			}
			r.requireRecovery()
			r.CheckTermsAreDisjoint()
			r.checkGenerations()
			r.addTotals(&totals)
		})
	}
}

func pick[Value any](r *randomRun, values ...Value) Value { return values[r.random.IntN(len(values))] }

// drawDelay returns a duration of any order of magnitude up to limit.
func (r *randomRun) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) >> pick(r, 0, 0, 1, 2, 3, 6, 12)))
}

func startRandomRun(t *testing.T, seed uint64) *randomRun {
	t.Helper()
	r := &randomRun{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	// With short leases, restart waits and changes of the cell fall into suspensions more often.
	r.Testbed = testbed.New(t, 5, placement.Timing{LeaseDuration: pick(r, leaseDuration, leaseDuration, 3*time.Second)})
	for _, member := range r.Acceptors {
		member.Host().SetClockRate(pick[float64](r, fastClock, fastClock, slowClock))
		member.RefusesRecoveryReads = seed%4 == 0
	}
	for index := range serverCount {
		s := &randomServer{name: fmt.Sprint("server-", index)}
		for volumeIndex := range s.copies {
			s.copies[volumeIndex].generation = firstGeneration
		}
		r.startProcess(s)
		r.servers = append(r.servers, s)
	}
	r.reader = r.AddReader("reader")
	// Terms resume, or remain in doubt, if only some members get the reports.
	for _, member := range r.Acceptors[:pick(r, 0, 0, 1, 2, 3, 5)] {
		r.Block(to(member), withKind(wire.KindLapse))
	}
	lossShare, copyShare := pick(r, 0, 0, 0.02, 0.1), pick(r, 0, 0.02, 0.3)
	r.Block(func(packet testbed.Packet) bool {
		if r.Now() > r.faultsEndAt {
			return false
		}
		if r.random.Float64() < copyShare {
			r.Deliver(packet.Message, r.drawDelay(12*time.Second))
		}
		return r.random.Float64() < lossShare
	})
	return r
}

// startProcess draws a failover timeout or none, and the members' keys or a server credential.
func (r *randomRun) startProcess(s *randomServer) {
	keys, err := r.Keyring.DeriveServer(s.name)
	if err != nil {
		r.t.Fatal(err)
	}
	s.claims = [volumeCount]*randomClaim{}
	s.Server = r.AddServer(s.name, func(config *clientengine.Config) {
		config.FailoverTimeout = pick(r, failoverTimeout, failoverTimeout, failoverTimeout, 300*time.Millisecond, time.Second, 0)
		config.Keyring, config.Location = pick(r, keys, r.Keyring), pick(r, "rack-0", "rack-1", "rack-9")
	})
	s.Host().SetClockRate(pick[float64](r, slowClock, slowClock, fastClock))
}

func (r *randomRun) takeStep() {
	s, member, index := pick(r, r.servers...), pick(r, r.Acceptors...), r.random.IntN(volumeCount)
	switch choice := r.random.IntN(100); {
	case choice < 9:
		r.addNetworkFault(s.Server, member)
	case choice < 11:
		r.addPause(pick(r, s.Node, member.Node).Host(), false)
	case choice < 13:
		r.addPause(member.Host(), true) // A suspend stops the clock of an acceptor.
	case choice < 19:
		r.addTriggeredFault(s.Server, member)
	case choice < 22:
		rule := r.Block(withKind(wire.KindLapse), pick(r, matchAll, avoidNode(member), to(member)))
		r.scheduleEnd(func() { r.scheduleEnd(func() { r.endRule(rule) }) })
	case choice < 27:
		s.Stop()
		r.startProcess(s)
	case choice < 29:
		member.Restart()
	case choice < 30:
		r.changeCell()
	case choice < 55 && s.claims[index] != nil:
		if c := s.claims[index]; r.random.IntN(10) == 0 {
			c.Abandon()
		} else {
			c.Release()
		}
		s.claims[index].isGivenUp = true
	case choice < 57:
		s.Watch(testbed.MakeVolume(index))
	default:
		r.advanceGenerations(plainVolumeCount + r.random.IntN(volumeCount-plainVolumeCount))
	}
}

// scheduleEnd calls end after a fault's duration, which is mostly near the failover timeout.
func (r *randomRun) scheduleEnd(end func()) {
	endAt := r.Now() + pick(r, 0, failoverTimeout/2, failoverTimeout) + r.drawDelay(pick(r, failoverTimeout, 2*time.Second, 12*time.Second))
	r.faultsEndAt = max(r.faultsEndAt, endAt)
	r.Schedule(endAt, end)
}

func matchAll(testbed.Packet) bool { return true }

func avoidNode(node testbed.Addressable) testbed.Filter {
	return func(packet testbed.Packet) bool { return !involving(node)(packet) }
}

// addNetworkFault loses or retains some of the datagrams of process.
func (r *randomRun) addNetworkFault(process *testbed.Server, member *testbed.Acceptor) {
	rule := r.Block(
		pick(r, involving, involving, from, to)(process),
		pick(r, matchAll, matchAll, avoidNode(r.reader), avoidNode(r.reader), inLivenessLayer, outsideLivenessLayer),
		pick(r, matchAll, matchAll, matchAll, avoidNode(member), involving(member)),
	)
	r.scheduleEnd(func() { r.endRule(rule) })
}

// endRule delivers none, some or all of the datagrams that rule has blocked.
func (r *randomRun) endRule(rule *testbed.Rule) {
	rule.Remove()
	deliveredShare, limit := pick(r, 0, 0.3, 1, 1), pick(r, time.Millisecond, time.Millisecond, time.Second, 10*time.Second)
	for _, packet := range rule.Packets {
		if r.random.Float64() < deliveredShare {
			r.Deliver(packet.Message, r.drawDelay(limit))
		}
	}
}

// addTriggeredFault begins a fault with the next propose or renewal of process, while that is in the network.
func (r *randomRun) addTriggeredFault(process *testbed.Server, member *testbed.Acceptor) {
	armedUntil, kind := r.Now()+3*time.Second, pick(r, wire.KindPropose, wire.KindRenew, wire.KindRenewGroup)
	trigger := r.Capture(from(process), withKind(kind), func(testbed.Packet) bool {
		if r.Now() < armedUntil {
			armedUntil = 0
			process.ScheduleAction(0, func() {
				if r.random.IntN(2) == 0 {
					r.addPause(process.Host(), false)
				} else {
					r.addNetworkFault(process, member)
				}
			})
		}
		return false
	})
	r.faultsEndAt = max(r.faultsEndAt, armedUntil)
	r.Schedule(armedUntil, trigger.Remove)
}

func (r *randomRun) addPause(host *kernel.Host, stopsClock bool) {
	host.Pause(stopsClock)
	r.scheduleEnd(host.Resume)
}

// changeCell goes through a joint configuration, which all members enforce for a restart wait (M4, M5).
func (r *randomRun) changeCell() {
	if r.Now() < r.cellChangeEndsAt {
		return
	}
	var members []placement.MemberID
	for _, index := range r.random.Perm(len(r.Acceptors))[:pick(r, 3, 3, 5)] {
		members = append(members, r.Acceptors[index].GetID())
	}
	if slices.Sort(members); slices.Equal(members, slices.Sorted(slices.Values(r.Map.Cells[0].Members))) {
		return
	}
	r.distributeMap(r.Map.Cells[0].Members, members)
	finalAt := r.Now() + maxMapDelay + r.GetRestartWait()*102/100
	r.Schedule(finalAt, func() { r.distributeMap(members, nil) })
	r.cellChangeEndsAt = finalAt + maxMapDelay
}

const maxMapDelay = time.Second

func (r *randomRun) distributeMap(members, nextMembers []placement.MemberID) {
	next, err := r.Map.DeriveNext(func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members, nextMembers })
	if err != nil {
		r.t.Fatal(err)
	}
	r.Map = next
	for _, member := range r.Acceptors {
		engine := member.Engine
		r.Schedule(r.Now()+r.drawDelay(maxMapDelay), func() {
			engine.Configure(next, func(placement.CellID) bool { return true })
			member.Submit(func(clock.Instant) {})
		})
	}
	for _, s := range r.servers {
		process := s.Server
		r.Schedule(r.Now()+r.drawDelay(maxMapDelay), func() { process.Submit(func(now clock.Instant) { process.Engine.SetMap(now, next) }) })
	}
}

// requireRecovery checks that each volume gets a valid holder once the faults have ended.
func (r *randomRun) requireRecovery() {
	for r.Now() < max(r.faultsEndAt, r.cellChangeEndsAt)+12*time.Second {
		r.RunFor(time.Second)
	}
	for range 3 {
		r.renewClaims()
		r.RunFor(leaseDuration)
	}
	for index := range volumeCount {
		if !slices.ContainsFunc(r.servers, func(s *randomServer) bool { return s.claims[index].IsHeld() }) {
			r.t.Errorf("volume %d has no valid holder at %s", index, r.Now())
		}
	}
}

func (r *randomRun) addTotals(totals *randomTotals) {
	for _, c := range r.claims {
		if c.Token() == 0 {
			continue
		}
		totals.terms.Add(1)
		// An early grant precedes the expiry of a term that was not released.
		if slices.ContainsFunc(r.claims, func(earlier *randomClaim) bool {
			isRunning := earlier.Token() != 0 && earlier.GrantedAt < c.GrantedAt && (earlier.EndReason == 0 || earlier.EndedAt > c.GrantedAt)
			return earlier.Volume == c.Volume && isRunning && earlier.process.Host().ConvertToReference(earlier.Expiry()) > c.GrantedAt
		}) {
			totals.earlyGrants.Add(1)
		}
	}
	processes := map[*testbed.Server]bool{}
	for _, c := range r.claims {
		processes[c.process] = true
	}
	for process := range processes {
		totals.resumptions.Add(int64(process.Engine.Proposer.GetStatus(process.Host().Now()).Renewer.Resumptions))
	}
	totals.publications.Add(int64(len(slices.Concat(r.publications[:]...))))
}
