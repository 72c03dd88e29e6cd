package lookup

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func newTestWaitTable() *waitTable {
	config := &ServerConfig{
		FindAcceptance: func(clock.Instant, *placement.VolumeKey) (Acceptance, bool) { return Acceptance{}, false },
		IsBacklogged:   func(clock.Instant, paxoslease.Owner) bool { return false },
	}
	table := newWaitTable(channel.New(channel.Config{
		Endpoint: wire.NewEndpoint(wire.Identity{}, keyring.Generate(placement.ClusterID{1}), discardingSender{}),
		Layer:    wire.LayerLookup, SlotCount: serverSlotCount, CompleteHeader: func(clock.Instant, *channel.Peer, *wire.Header) {},
	}), config)
	table.lifetime = placement.DefaultRenewInterval
	return table
}

func findOrAddNumberedClient(table *waitTable, now clock.Instant, number uint64) *waitingClient {
	header := wire.Header{SentAt: now}
	binary.LittleEndian.PutUint64(header.Sender[:], number)
	return table.findOrAddClient(now, netip.AddrPort{}, &header)
}

// A read-only credential can invent any number of nodes.
func TestWaitTableBoundsClientsAndWorkPerStep(t *testing.T) {
	table := newTestWaitTable()
	for index := range uint64(maxWaitingClients) {
		var key placement.VolumeKey
		binary.LittleEndian.PutUint64(key[:], index)
		table.add(1, findOrAddNumberedClient(table, 1, index), &key, 2, false)
		table.observeChange(1, &key, 0, false)
	}
	if findOrAddNumberedClient(table, 1, maxWaitingClients) != nil {
		t.Errorf("the table took a client beyond the limit of %d", maxWaitingClients)
	}
	table.queuePushes(1)
	if count := maxWaitingClients - len(table.changed); count != maxPushesPerStep {
		t.Errorf("one step queued %d pushes, expected %d", count, maxPushesPerStep)
	}
	for range maxWaitingClients / minSweptCount {
		table.sweep(2)
	}
	if table.waitCount != 0 || len(table.clients) != 0 || table.volumes.Len() != 0 {
		t.Errorf("%d waits, %d clients and %d volumes remain after their expiry, expected none", table.waitCount, len(table.clients), table.volumes.Len())
	}
}

// Bug 1161.
func TestFullWaitTableRefusesOnlyNewWaits(t *testing.T) {
	table := newTestWaitTable()
	table.waitCount = maxWaits - 1
	v := table.add(1, findOrAddNumberedClient(table, 1, 0), &placement.VolumeKey{}, 2, false)
	client := findOrAddNumberedClient(table, 1, 0)
	if client == nil || table.add(1, client, &v.key, 3, false) != v || v.waits[0].expiresAt != 3 {
		t.Fatalf("the wait expires at %d after its renewal, expected 3", v.waits[0].expiresAt)
	}
	if table.add(1, client, &placement.VolumeKey{1}, 3, false) != nil || findOrAddNumberedClient(table, 1, 1) != nil {
		t.Errorf("the table has room for a wait beyond the limit of %d", maxWaits)
	}
}

// Bug 1161.
func TestHalfFullWaitTableEvictsSilentClient(t *testing.T) {
	for _, otherCount := range []int{maxWaits/2 - 2, maxWaits / 2} {
		table := newTestWaitTable()
		table.waitCount = otherCount
		table.addStanding(1, findOrAddNumberedClient(table, 1, 0), &placement.VolumeKey{}, false, true)
		incarnation := table.getIncarnation(&wire.Header{})
		now := runWaitTable(table, 3*table.lifetime)
		isEvicted, isExpected := table.waitCount == otherCount, otherCount == maxWaits/2
		findOrAddNumberedClient(table, now, 0)
		if hasChanged := table.getIncarnation(&wire.Header{}) != incarnation; isEvicted != isExpected || hasChanged != isExpected {
			t.Errorf("%d other waits: isEvicted = %t and hasChanged = %t, expected %t", otherCount, isEvicted, hasChanged, isExpected)
		}
	}
}

// Bug 1162.
func TestClientWithTimedOutProbeIsEvictedOnceTableIsCrowded(t *testing.T) {
	table := newTestWaitTable()
	table.addStanding(1, findOrAddNumberedClient(table, 1, 0), &placement.VolumeKey{}, false, true)
	v := table.volumes.Find(placement.VolumeKey{})
	table.probeSilentClients(clock.Instant(2*table.lifetime), v)
	now := runWaitTable(table, 4*table.lifetime)
	client := v.waits[0].client
	if client.isEvicted || !client.peer.IsIdle() {
		t.Fatalf("isEvicted = %t and IsIdle() = %t in an empty table, expected false and true", client.isEvicted, client.peer.IsIdle())
	}
	table.waitCount += maxWaits / 2
	if table.sweep(now); !client.isEvicted {
		t.Error("isEvicted = false in a crowded table, expected true")
	}
}

// Bug 1161: at one step per timing.SweepInterval, the removal would take 32 s.
func TestWaitsOfEvictedClientAreRemovedPromptly(t *testing.T) {
	table := newTestWaitTable()
	table.waitCount = maxWaits / 2
	for index := range uint64(36 * minSweptCount) {
		var key placement.VolumeKey
		binary.LittleEndian.PutUint64(key[:], index)
		table.addStanding(1, findOrAddNumberedClient(table, 1, 0), &key, false, true)
	}
	runWaitTable(table, 4*table.lifetime)
	if count := table.waitCount - maxWaits/2; count != 0 || table.evictedWaitCount != 0 {
		t.Errorf("%d waits remain and evictedWaitCount = %d, expected 0 each", count, table.evictedWaitCount)
	}
}

// runWaitTable advances table from instant 1 on, and returns the end.
func runWaitTable(table *waitTable, duration time.Duration) (now clock.Instant) {
	for now = 1; now < clock.Instant(duration); now = now.Add(time.Millisecond) {
		table.advance(now)
		table.channel.Advance(now)
	}
	return now
}

// A read-only credential can ask from any number of nodes, and repeat a datagram.
func TestConfirmerKeepsBoundedNumberOfDeniedQuestions(t *testing.T) {
	endpoint := wire.NewEndpoint(wire.Identity{}, keyring.Generate(placement.ClusterID{1}), discardingSender{})
	clusterMap := &placement.Map{Timing: placement.Timing{RenewInterval: placement.DefaultRenewInterval}}
	c := &confirmer{config: &ClientConfig{Endpoint: endpoint, Map: clusterMap, FindTerm: func(placement.VolumeKey) Term { return nil }}}
	askQuestion := func(now clock.Instant, senderNumber uint64) {
		var message wire.Message
		binary.LittleEndian.PutUint64(message.Sender[:], senderNumber)
		reply := endpoint.BeginReply(transport.Datagram{}, &message.Header)
		c.answer(now, netip.AddrPort{}, &message, reply)
		reply.Finish()
	}
	const maxQuestionCount = transport.MaxDatagramSize / len(placement.VolumeKey{})
	for range 10 * maxQuestionCount {
		askQuestion(1, 0)
	}
	if count := len(c.denied[0].questions); count != maxQuestionCount {
		t.Errorf("the confirmer has %d questions of one request, expected %d", count, maxQuestionCount)
	}
	for index := range uint64(10 * maxDeniedRequests) {
		askQuestion(1, 1+index)
	}
	if oldest := binary.LittleEndian.Uint64(c.denied[0].header.Sender[:]); len(c.denied) != maxDeniedRequests || oldest != 1+9*maxDeniedRequests {
		t.Errorf("the confirmer has %d requests from sender %d on, expected the latest %d", len(c.denied), oldest, maxDeniedRequests)
	}
	if askQuestion(clock.Instant(2).Add(placement.DefaultRenewInterval), 0); len(c.denied) != 1 {
		t.Errorf("the confirmer has %d requests after their retention, expected only the new one", len(c.denied))
	}
}

type discardingSender struct{}

func (discardingSender) Send(transport.Class, netip.AddrPort, []byte) {}

// Bug 1160: the wait of client 0 expires first.
func TestFullVolumeReplacesWaitOfLongestSilentClient(t *testing.T) {
	table := newTestWaitTable()
	var v *awaitedVolume
	for index := range uint64(2 * maxWaitsPerVolume) {
		now := clock.Instant(1 + index)
		findOrAddNumberedClient(table, now, 0)
		v = table.add(now, findOrAddNumberedClient(table, now, index), &placement.VolumeKey{}, now.Add(time.Second), false)
	}
	if len(v.waits) != maxWaitsPerVolume || len(table.clients) != maxWaitsPerVolume {
		t.Errorf("%d waits of %d clients, expected %d each", len(v.waits), len(table.clients), maxWaitsPerVolume)
	}
	if first, second := v.waits[0].client.aliveAt, v.waits[1].client.aliveAt; first != 2*maxWaitsPerVolume || second != maxWaitsPerVolume+2 {
		t.Errorf("the first clients have aliveAt = %d and %d, expected %d and %d", first, second, 2*maxWaitsPerVolume, maxWaitsPerVolume+2)
	}
}
