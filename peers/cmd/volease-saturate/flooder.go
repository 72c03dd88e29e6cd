package main

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// requestsPerFlooder is the number of distinct datagrams that a flooder repeats.
	requestsPerFlooder = 512
	// datagramsPerAdvance lets a flooder read its replies while it is behind schedule.
	datagramsPerAdvance = 64
	floodTick           = time.Millisecond
)

// flooder is a transport.Handler that retries prepares and lookups of held volumes at one
// acceptor of the benchmark's own cluster, at a fixed rate. It has no window.
// Its datagrams are signed in advance, so that a few cores can overload an acceptor.
type flooder struct {
	loop     *transport.Loop
	endpoint *wire.Endpoint
	target   netip.AddrPort
	// requests holds the operations, signed under header.
	header     wire.Header
	operations [requestsPerFlooder][]wire.Entry
	requests   []transport.Datagram
	reply      wire.Message

	// Only the loop goroutine uses these fields.
	datagramsPerSecond float64
	rateSetAt          clock.Instant
	sentAtRate         int

	sentCount, answerCount atomic.Int64
}

// Send implements transport.Sender for the endpoint: it keeps the datagram for repetition.
func (f *flooder) Send(class transport.Class, _ netip.AddrPort, payload []byte) {
	f.requests = append(f.requests, transport.Datagram{Class: class, Payload: bytes.Clone(payload)})
}

// newFlooder returns a flooder whose datagrams alternate between the two classes, and hold
// operationCount operations each.
func newFlooder(clusterMap *placement.Map, keys *keyring.Keyring, target placement.Acceptor, operationCount int, drawVolume func() placement.VolumeID) (*flooder, error) {
	f := &flooder{target: target.Address, header: wire.Header{Class: transport.ClassAcquisition, Receiver: wire.NodeID(target.ID), MapVersion: clusterMap.Version, Packet: 1}}
	identity := wire.Identity{Name: "flooder"}
	_, _ = rand.Read(identity.Sender[:]) // It never fails.
	f.endpoint = wire.NewEndpoint(identity, keys, f)
	for index := range f.operations {
		for handle := range uint32(operationCount) {
			volume, err := clusterMap.Resolve(drawVolume())
			if err != nil {
				return nil, err
			}
			entry := wire.Entry{Kind: wire.KindLocate, Key: volume.Key, Cell: volume.Cell, Epoch: clusterMap.Cells[volume.Cell].Epoch, Handle: handle, Counter: 1}
			if index%2 == 0 {
				entry.Kind = wire.KindPrepare
				entry.Flags = wire.FlagTry
			}
			f.operations[index] = append(f.operations[index], entry)
		}
	}
	f.signRequests()
	var err error
	f.loop, err = transport.Listen(transport.Config{Address: netip.MustParseAddrPort("127.0.0.1:0"), Clock: clock.NewAcceptorClock()})
	return f, err
}

func (f *flooder) signRequests() {
	f.requests = nil
	for _, entries := range f.operations {
		header := f.header
		if entries[0].Kind == wire.KindLocate {
			header.Class = transport.ClassLookup
			header.Layer = wire.LayerLookup
		}
		batch := f.endpoint.BeginRequest(f.target, header)
		for index := range entries {
			batch.Append(&entries[index])
		}
		batch.Finish()
	}
}

func (f *flooder) setRate(datagramsPerSecond float64) error {
	return f.loop.Submit(transport.ClassLookup, func(now clock.Instant) {
		f.datagramsPerSecond, f.rateSetAt, f.sentAtRate = datagramsPerSecond, now, 0
	})
}

// Receive counts the answers that report a holder, which is what each request must get.
func (f *flooder) Receive(_ clock.Instant, datagram transport.Datagram) {
	if !f.endpoint.Open(datagram, &f.reply) {
		return
	}
	if f.reply.Layer == wire.LayerLease && f.reply.Session != f.header.Session {
		f.header.Session = f.reply.Session
		f.signRequests()
	}
	count := int64(0)
	for f.reply.Next() {
		if entry := &f.reply.Entry; (entry.Kind == wire.KindPrepared && entry.Flags.Has(wire.FlagBusy)) || entry.Kind == wire.KindLocated {
			count++
		}
	}
	f.answerCount.Add(count)
}

// Advance sends the datagrams that are due.
func (f *flooder) Advance(now clock.Instant) clock.Instant {
	if f.datagramsPerSecond == 0 {
		return clock.Never
	}
	dueCount := int(f.datagramsPerSecond*now.Sub(f.rateSetAt).Seconds()) - f.sentAtRate
	count := min(dueCount, datagramsPerAdvance)
	for range count {
		request := f.requests[f.sentAtRate%len(f.requests)]
		f.loop.Send(request.Class, f.target, request.Payload)
		f.sentAtRate++
	}
	f.sentCount.Add(int64(count))
	if dueCount > count {
		return now
	}
	return now.Add(floodTick)
}
