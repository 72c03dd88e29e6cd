package lookup

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestNotifierKeepsBoundedNumberOfWatchersAndTerms(t *testing.T) {
	n := newNotifier(nil)
	var common watcher
	for index := range uint64(10 * maxNotifiedNodes) {
		n.add(1, &registeredTerm{watchers: []registration{{watcher: common}, {watcher: watcher{clientID: clientID{readerID: 1 + index}}}}})
	}
	if len(n.queue) != maxNotifiedNodes || len(n.ended) != maxNotifiedNodes || len(n.ended[common]) != maxNotificationsPerNode {
		t.Errorf("the notifier has %d queued watchers, %d with terms, and %d terms for one; expected %d, the same, and %d",
			len(n.queue), len(n.ended), len(n.ended[common]), maxNotifiedNodes, maxNotificationsPerNode)
	}
}

// A read-only credential can invent any number of nodes.
func TestWaitTableBoundsClientsAndWorkPerStep(t *testing.T) {
	table := newWaitTable(channel.New(channel.Config{Layer: wire.LayerLookup, SlotCount: serverSlotCount}), &ServerConfig{})
	for index := range uint64(maxWaitingClients + 1) {
		var key placement.VolumeKey
		var header wire.Header
		binary.LittleEndian.PutUint64(key[:], index)
		binary.LittleEndian.PutUint64(header.Sender[:], index)
		if isAdded := table.add(1, &key, netip.AddrPort{}, &header); isAdded != (index < maxWaitingClients) {
			t.Fatalf("add returned %t for client %d; the limit is %d", isAdded, index, maxWaitingClients)
		}
		table.observeAcceptance(&key)
	}
	table.due = table.accepted
	table.queueDuePushes()
	if count := maxWaitingClients - len(table.due); count != maxPushesPerStep {
		t.Errorf("one step queued %d pushes, expected %d", count, maxPushesPerStep)
	}
}
