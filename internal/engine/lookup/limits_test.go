package lookup

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestNotifierKeepsBoundedNumberOfTerms(t *testing.T) {
	var n notifier
	for range 10 * maxNotifiedTerms {
		n.add(1, &registeredTerm{})
	}
	if len(n.ended) != maxNotifiedTerms {
		t.Errorf("the notifier has %d terms, expected %d", len(n.ended), maxNotifiedTerms)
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
