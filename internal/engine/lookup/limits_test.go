package lookup

import (
	"encoding/binary"
	"net/netip"
	"testing"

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
	return newWaitTable(channel.New(channel.Config{Layer: wire.LayerLookup, SlotCount: serverSlotCount}), config)
}

func findOrAddNumberedClient(table *waitTable, number uint64) *waitingClient {
	var header wire.Header
	binary.LittleEndian.PutUint64(header.Sender[:], number)
	return table.findOrAddClient(netip.AddrPort{}, &header)
}

// A read-only credential can invent any number of nodes.
func TestWaitTableBoundsClientsAndWorkPerStep(t *testing.T) {
	table := newTestWaitTable()
	for index := range uint64(maxWaitingClients) {
		var key placement.VolumeKey
		binary.LittleEndian.PutUint64(key[:], index)
		table.add(findOrAddNumberedClient(table, index), &key, 2, false)
		table.observeChange(1, &key, 0, false)
	}
	if findOrAddNumberedClient(table, maxWaitingClients) != nil {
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

func TestFullWaitTableRefusesKnownClient(t *testing.T) {
	table := newTestWaitTable()
	table.waitCount = maxWaits - 1
	table.add(findOrAddNumberedClient(table, 0), &placement.VolumeKey{}, 1, false)
	if findOrAddNumberedClient(table, 0) != nil {
		t.Errorf("the table has room for a wait beyond the limit of %d", maxWaits)
	}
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

func TestFullVolumeReplacesWaitThatExpiresFirst(t *testing.T) {
	table := newTestWaitTable()
	var v *awaitedVolume
	for index := range uint64(2 * maxWaitsPerVolume) {
		v = table.add(findOrAddNumberedClient(table, index), &placement.VolumeKey{}, clock.Instant(index), false)
	}
	if len(v.waits) != maxWaitsPerVolume || len(table.clients) != maxWaitsPerVolume || v.waits[0].expiresAt != maxWaitsPerVolume {
		t.Errorf("%d waits of %d clients, of which the first expires at %d; expected %d each", len(v.waits), len(table.clients), v.waits[0].expiresAt, maxWaitsPerVolume)
	}
}
