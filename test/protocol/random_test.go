package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Most calls go to the first randomVolumeCount volumes. Bulk calls, which form young groups, go to more.
const randomVolumeCount, bulkVolumeCount = 4, 24

// randomRun mixes calls and faults over a network that loses, delays and replays. Few volumes and
// frequent calls make the races of groups and relays likely; the test bed checks P1, R2 and P6.
type randomRun struct {
	*testbed.Testbed
	random  *rand.Rand
	servers []*testbed.Server
	claims  []*testbed.Claim
	watches []watchedVolume
	// isHealthy limits the faults to the network and to restarts of one acceptor, so no lease may expire (P7).
	isHealthy bool
}

type watchedVolume struct {
	volume  placement.VolumeRef
	answers *testbed.Answers
}

func TestRandomNetworkKeepsInvariantsAndRecovers(t *testing.T) {
	for seed := range uint64(randomNetworkSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &randomRun{Testbed: testbed.New(t, 3, placement.Timing{}), random: rand.New(rand.NewPCG(seed, 0)), isHealthy: seed%2 == 0}
			for index := range 4 {
				r.servers = append(r.servers, r.AddServer(fmt.Sprint("server-", index)))
				r.servers[index].Host().SetClockRate(float64(r.random.IntN(3)-1) * fastClock)
			}
			for _, acceptor := range r.Acceptors {
				acceptor.Host().SetClockRate(float64(r.random.IntN(3)-1) * fastClock)
			}
			faults := r.Block(r.buildNetworkFaults())
			for range 120 {
				r.takeStep()
				r.RunFor(r.drawDelay(4 * time.Second))
				if r.isHealthy && slices.ContainsFunc(r.claims, func(claim *testbed.Claim) bool { return claim.EndReason == proposer.EndExpired }) {
					t.Fatalf("lease lost: a healthy holder's term expired before %s", r.Now())
				}
			}
			faults.Remove()
			r.requireRecovery(t)
		})
	}
}

// drawDelay returns a duration of any order of magnitude up to limit.
func (r *randomRun) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) >> r.random.IntN(10)))
}

func (r *randomRun) buildNetworkFaults() testbed.Filter {
	lossShare, copyShare := r.random.Float64()*0.3, r.random.Float64()*0.5
	return func(packet testbed.Packet) bool {
		if r.random.Float64() < copyShare {
			r.Deliver(packet.Message, r.drawDelay(40*time.Second))
		}
		return r.random.Float64() < lossShare
	}
}

func (r *randomRun) takeStep() {
	server, ref := r.servers[r.random.IntN(len(r.servers))], testbed.MakeVolume(r.random.IntN(randomVolumeCount))
	switch choice := r.random.IntN(100); {
	case choice < 3:
		r.claims = append(r.claims, acquireRange(server, r.random.IntN(2)*bulkVolumeCount, bulkVolumeCount)...)
	case choice < 30:
		r.claims = append(r.claims, server.Acquire(ref))
	case choice < 60 && len(r.claims) > 0:
		index := r.random.IntN(len(r.claims))
		if choice < 55 {
			r.claims[index].Release()
		} else {
			r.claims[index].Abandon()
		}
		r.claims = append(r.claims[:index], r.claims[index+1:]...)
	case choice < 75:
		r.watches = append(r.watches, watchedVolume{ref, server.Watch(ref)})
	case choice < 93:
		server.StartLookup(ref, 0)
	case r.isHealthy:
		if choice < 95 {
			r.Acceptors[0].Restart()
		}
	case choice < 95:
		r.Acceptors[r.random.IntN(len(r.Acceptors))].Restart()
	case choice < 98:
		r.Schedule(r.Now()+r.drawDelay(30*time.Second), r.Block(to(server)).Remove)
	default:
		server.Host().Pause(false)
		r.Schedule(r.Now()+r.drawDelay(30*time.Second), server.Host().Resume)
	}
}

// requireRecovery checks that, once the faults have ended, each volume with a claim gets a holder, every
// watch names it, and releasing everything empties the acceptors.
func (r *randomRun) requireRecovery(t *testing.T) {
	t.Helper()
	r.RunFor(time.Minute)
	tokens := map[placement.VolumeRef]uint64{}
	for _, claim := range r.claims {
		if claim.IsHeld() {
			tokens[claim.Volume] = claim.Token()
		}
	}
	for _, claim := range r.claims {
		if claim.EndReason == 0 && tokens[claim.Volume] == 0 {
			t.Errorf("volume %x has a waiting claim and no holder", claim.Volume.Key[0])
		}
	}
	for _, watch := range r.watches {
		if all := watch.answers.All; len(all) == 0 || all[len(all)-1].Token != tokens[watch.volume] {
			t.Errorf("a watch of volume %x ends with %+v, expected token %d", watch.volume.Key[0], all[max(len(all)-1, 0):], tokens[watch.volume])
		}
	}
	for _, claim := range r.claims {
		claim.Release()
	}
	r.RunFor(time.Minute)
	for index, acceptor := range r.Acceptors {
		if status := acceptor.GetStatus(); status.RecordCount+status.OwnerCount > 0 {
			t.Errorf("acceptor %d keeps %d records and %d owners", index, status.RecordCount, status.OwnerCount)
		}
	}
}
