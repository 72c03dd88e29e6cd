package sim

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// client is the part that a server and a group of VMs share: a proposer engine and its map. It
// takes the place of volease.Client, whose goroutines the simulator cannot schedule.
type client struct {
	host    *host
	engine  *clientengine.Engine
	fetcher mapFetcher
	// clusterMap begins as the first version, like a map file that is never updated.
	clusterMap *placement.Map
}

// open completes config, which has the settings of a server.
func (c *client) open(h *host, isRunning func() bool, config clientengine.Config) {
	c.host, c.clusterMap = h, h.sim.operator.startedMap
	c.fetcher = mapFetcher{
		host: h, node: h.clientNode, isRunning: isRunning, seeds: h.listSeeds(),
		getMap: func() *placement.Map { return c.clusterMap },
		setMap: func(m *placement.Map) {
			c.clusterMap = m
			h.clientNode.Submit(func(now clock.Instant) { c.engine.SetMap(now, m) })
		},
	}
	config.Name, config.Location, config.Map = h.layout.Name, h.layout.Location, c.clusterMap
	config.Keyring, config.Sender, config.Seed = h.clientKeyring, h.clientNode, h.random.Uint64()
	config.OnNewerMap, config.OnSilentCell = c.fetcher.followAnnouncement, c.fetcher.observeSilentCell
	binary.LittleEndian.PutUint64(config.Incarnation[:8], h.random.Uint64())
	binary.LittleEndian.PutUint64(config.Incarnation[8:], h.random.Uint64())
	c.engine = clientengine.New(config, h.machine.Now())
}

// Receive implements part of transport.Handler.
func (c *client) Receive(now clock.Instant, datagram transport.Datagram) {
	c.engine.Receive(now, datagram)
}

// describeAnswer returns the history's form of an answer that arrives now.
func (c *client) describeAnswer(volume int32, call history.Time, answer *lookup.Answer) history.Answer {
	described := history.Answer{
		Volume: max(history.VolumeIndex(volume), history.NoVolume), Observer: history.HostID(c.host.index),
		Holder: history.NoHost, Call: call, Return: c.host.getTime(),
	}
	if answer.Holder != "" {
		index, err := strconv.Atoi(strings.TrimPrefix(answer.Holder, "server-"))
		if err != nil {
			panic(fmt.Sprintf("sim: a lookup named %q, which is not a server of the scenario", answer.Holder))
		}
		described.Holder, described.Token = history.HostID(index), answer.Token
	}
	return described
}

// watch is one watched volume and its slot in the history.
type watch struct {
	lookup.Watch
	client *client
	record history.WatchRecord
	volume int32
}

func (c *client) startWatch(now clock.Instant, volume int32) *watch {
	w := &watch{client: c, volume: volume}
	w.Volume, w.Listener = c.host.sim.volumes[volume], w
	c.host.clientNode.AddCost(callCost)
	c.engine.Watch(now, &w.Watch)
	return w
}

// OnAnswer implements lookup.Listener.
func (w *watch) OnAnswer(_ clock.Instant, answer lookup.Answer) {
	h := w.client.host
	call := min(h.convertPastReading(answer.AskedAt), h.getTime())
	h.recorder.RecordObservation(&w.record, w.client.describeAnswer(w.volume, call, &answer))
}

// lookupCall is one call of Lookup. A VM reuses it for its retries.
type lookupCall struct {
	client     *client
	reference  placement.VolumeRef
	volume     int32
	retryCount int32
	// time is when the call was made, and then when the retry is due.
	time history.Time
	// vms is nil in a server's lookup.
	vms *vmGroup
}

func (c *client) startLookup(now clock.Instant, l *lookupCall) {
	l.client, l.time = c, c.host.getTime()
	c.host.clientNode.AddCost(callCost)
	c.engine.Lookup(now, l.reference, c.host.sim.scenario.Lookups.Timeout.Duration(), l)
}

// OnAnswer implements lookup.Listener.
func (l *lookupCall) OnAnswer(_ clock.Instant, answer lookup.Answer) {
	l.client.host.recorder.RecordLookup(l.client.describeAnswer(l.volume, l.time, &answer))
	if l.vms != nil {
		l.vms.finishLookup(l, answer.Holder != "")
	}
}
