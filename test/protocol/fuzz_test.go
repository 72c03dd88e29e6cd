package protocol

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func countDrops(counters wire.Counters) uint64 {
	return counters.DroppedMalformed + counters.DroppedUnauthenticated + counters.DroppedMisaddressed + counters.DroppedForbidden
}

func TestCorruptDatagramsAreCountedAndCostNoLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		vm := c.AddReader("vm")
		answers := vm.Watch(volume)
		standby, random := c.b.Acquire(volume), rand.New(rand.NewPCG(1, 0))
		var injectedCount uint64
		injection := c.Capture(func(packet testbed.Packet) bool {
			flipped, noise := slices.Clone(packet.Payload), make([]byte, random.IntN(2*transport.MaxDatagramSize))
			flipped[random.IntN(len(flipped))] ^= 1 << random.IntN(8)
			for index := range noise {
				noise[index] = byte(random.Uint32())
			}
			for _, packet.Payload = range [][]byte{flipped, noise, packet.Payload[:random.IntN(len(packet.Payload))]} {
				c.Deliver(packet.Message, 0)
				injectedCount++
			}
			return false
		})
		c.RunFor(8 * renewInterval)
		if name := answers.GetLastHolder(); name != "a" {
			c.t.Errorf("the watch names %q, expected a", name)
		}
		injection.Remove()
		c.RunFor(time.Millisecond)
		var dropCount uint64
		for _, acceptor := range c.Acceptors {
			dropCount += countDrops(acceptor.GetStatus().Counters.Counters)
		}
		for _, server := range []*testbed.Server{c.a, c.b, vm} {
			dropCount += countDrops(server.GetStatus().Counters.Counters)
		}
		if c.requireHeld(holder); dropCount != injectedCount || standby.Token() != 0 {
			c.t.Errorf("%d of %d corrupt datagrams were counted; the standby has token %d", dropCount, injectedCount, standby.Token())
		}
	})
}

// fuzzInput turns bytes into choices. When it is exhausted every choice is 0.
type fuzzInput []byte

func (in *fuzzInput) readChoice(count int) int {
	if len(*in) == 0 {
		return 0
	}
	choice := int((*in)[0]) % count
	*in = (*in)[1:]
	return choice
}

// readValue returns a value that is near current, small or at limit.
func (in *fuzzInput) readValue(current, limit uint64) uint64 {
	return min(limit, []uint64{current, current + 1, current - 1, 0, 1, 2, 3, uint64(in.readChoice(256)) << 16, limit}[in.readChoice(9)])
}

// alterEntry changes one field of entry, within what the decoder accepts.
func (in *fuzzInput) alterEntry(entry *wire.Entry, owners []paxoslease.Owner) {
	alterations := []func(){
		func() { entry.Kind = wire.Kind(1 + in.readChoice(int(wire.KindNoStandby))) },
		func() {
			entry.Kind = wire.KindLocate + wire.Kind(in.readChoice(int(wire.KindReport-wire.KindLocate+1)))
		},
		func() { entry.Flags, entry.Position = wire.Flags(in.readChoice(16)), uint8(in.readChoice(256)) },
		func() { entry.Key = testbed.MakeVolume(in.readChoice(4)).Key },
		func() { entry.Handle = uint32(in.readValue(uint64(entry.Handle), math.MaxUint32)) },
		func() { entry.Counter = in.readValue(entry.Counter, paxoslease.MaxCounter) },
		func() { entry.Cell = placement.CellID(in.readValue(uint64(entry.Cell), math.MaxUint32)) },
		func() { entry.Epoch = in.readValue(entry.Epoch, math.MaxUint64) },
		func() { entry.Duration = time.Duration(in.readValue(uint64(entry.Duration), uint64(time.Hour))) },
		func() { entry.Value = in.readValue(entry.Value, math.MaxUint64) },
		func() { entry.Ballot.Counter = in.readValue(entry.Ballot.Counter, paxoslease.MaxCounter) },
		func() { entry.Ballot.Owner = owners[in.readChoice(len(owners))] },
		func() { entry.Group = paxoslease.GroupID(in.readValue(uint64(entry.Group), math.MaxUint64)) },
		func() { entry.Address = netip.AddrPort{} },
		func() { entry.Relay.Slot = uint32(in.readValue(uint64(entry.Relay.Slot), wire.MaxRelaySlots-1)) },
		func() { entry.Relay.Round = in.readValue(entry.Relay.Round, 1<<62) },
		func() { entry.Relay.Acceptor = wire.GetNodeID(owners[in.readChoice(len(owners))]) },
		func() { entry.Relay.Incarnation = in.readValue(entry.Relay.Incarnation, math.MaxUint64) },
		func() { entry.Data = (*in)[:min(in.readChoice(32), len(*in))] },
	}
	alterations[in.readChoice(len(alterations))]()
}

func (in *fuzzInput) alterHeader(header *wire.Header) {
	switch in.readChoice(20) {
	case 1:
		header.IsReply = !header.IsReply
	case 2:
		header.Class = transport.Class(in.readChoice(transport.ClassCount))
	case 3:
		header.SentAt = clock.Instant(in.readValue(uint64(header.SentAt), 1<<62))
	case 4:
		header.Stamp.Clock = clock.Instant(in.readValue(uint64(header.Stamp.Clock), 1<<62))
	case 5:
		header.Stamp.Incarnation = in.readValue(header.Stamp.Incarnation, math.MaxUint64)
	case 6:
		header.Session = in.readValue(header.Session, math.MaxUint64)
	case 7:
		header.HighestCounter = in.readValue(header.HighestCounter, paxoslease.MaxCounter)
	case 8:
		header.Packet = in.readValue(header.Packet, math.MaxUint64)
	case 9:
		header.Ack.Packet = in.readValue(header.Ack.Packet, math.MaxUint64)
	case 10:
		header.EndsSession = true
	case 11:
		header.Part = uint8(in.readChoice(256))
	case 12:
		header.Layer ^= 1
	}
}

// ignoredFailures keeps the test bed's checks from failing the test.
type ignoredFailures struct{ testing.TB }

func (ignoredFailures) Errorf(string, ...any) {}

// FuzzEngines sends altered copies of a busy cell's own datagrams, with valid tags. A member that lies
// can break any promise, so the only requirements are that no engine panics or loops, and that every
// claim and lookup ends.
func FuzzEngines(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		seed := make([]byte, 2000)
		for index := range seed {
			seed[index] = byte(random.Uint32())
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		bed, input := testbed.New(ignoredFailures{t}, 3, placement.Timing{}), fuzzInput(data)
		servers := []*testbed.Server{bed.AddServer("a"), bed.AddServer("b"), bed.AddServer("c")}
		owners := []paxoslease.Owner{{}, servers[0].Owner, servers[1].Owner, bed.Acceptors[0].GetIdentity().Sender}
		traffic := bed.Capture()
		var claims []*testbed.Claim
		for index := range 6 {
			claims = append(claims, servers[index%2].Acquire(testbed.MakeVolume(index/2)))
			servers[2].Watch(testbed.MakeVolume(index))
		}
		bed.RunFor(leaseDuration)
		for len(input) > 0 {
			switch server, ref := servers[input.readChoice(3)], testbed.MakeVolume(input.readChoice(4)); input.readChoice(12) {
			case 0:
				claims = append(claims, server.Acquire(ref))
			case 1:
				claims[input.readChoice(len(claims))].Release()
			case 2:
				server.StartLookup(ref, 0)
			case 3:
				bed.RunFor(time.Duration(input.readChoice(256)) * 4 * time.Millisecond)
			default:
				sendAlteredCopy(bed, traffic.Packets[max(0, len(traffic.Packets)-1-input.readChoice(32))], &input, owners)
			}
		}
		for _, claim := range claims {
			claim.Release()
		}
		bed.RunFor(2 * leaseDuration)
		for index, server := range servers {
			if status := server.GetStatus(); status != (clientengine.Status{MapVersion: 1, WatchCount: status.WatchCount, Counters: status.Counters}) {
				t.Errorf("server %d has status %+v after every claim has ended", index, status)
			}
		}
	})
}

func sendAlteredCopy(bed *testbed.Testbed, packet testbed.Packet, input *fuzzInput, owners []paxoslease.Owner) {
	header, entries := packet.Decode()
	input.alterHeader(&header)
	for index := range entries {
		for range input.readChoice(4) {
			input.alterEntry(&entries[index], owners)
		}
	}
	identity := wire.Identity{Sender: header.Sender, IsAcceptor: header.FromAcceptor != (input.readChoice(16) == 1), Name: string(header.Name)}
	bed.AddPeerAs(identity).Exchange(packet.To, header, entries...)
}
