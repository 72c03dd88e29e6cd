package session

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Config describes a Table.
type Config struct {
	// Channel must have no send queues yet, and must pass its headers to Table.CompleteHeader.
	Channel  *channel.Channel
	Liveness *liveness.Tracker
	Map      *placement.Map
	Location string
	// Seed spreads the servers' ticks.
	Seed uint64
	// OnReset is called when the acceptor of s has none of the server's state, also at the first reply.
	OnReset func(now clock.Instant, s *Session)
	// OnActiveChanged is called with the members of each cell that have entered or left Cell.Active.
	// A cell in which only Cell.Silent has changed has an empty set.
	OnActiveChanged func(now clock.Instant, changes map[*Cell]paxoslease.MemberSet)
	// OnNewerMap, if set, is called for each datagram from an acceptor with a newer map.
	OnNewerMap func(acceptor netip.AddrPort)
	// OnSilentCell, if set, is called while no member of a cell in use answers. They may all have been
	// replaced in a newer map. isInformed tells that other acceptors answer.
	OnSilentCell func(isInformed bool)
}

// Table holds a server's sessions and cells.
type Table struct {
	config     Config
	clusterMap *placement.Map
	mapHash    placement.ShortHash
	sessions   map[wire.NodeID]*Session
	cells      []*Cell
	heartbeats *channel.SendQueue
	ticks      tickSchedule
	useCount   int
	// isActiveOutdated is set until the cells have taken account of the sessions' conditions.
	isActiveOutdated bool
	// announcedVersion is that of the newest map that an acceptor has.
	announcedVersion uint64
	// aliveAt is the send time of the latest request that an acceptor has answered, or 0.
	aliveAt clock.Instant
	reach   targetReach
	// probeIndex rotates the acceptors of ProbeAcceptors.
	probeIndex uint64
}

// NewTable returns a Table without sessions.
func NewTable(config Config, now clock.Instant) *Table {
	t := &Table{config: config, clusterMap: config.Map, mapHash: config.Map.ComputeShortHash(), sessions: map[wire.NodeID]*Session{}}
	t.heartbeats = config.Channel.AddSendQueue(channel.PriorityHeartbeat, transport.ClassRenewal, encodeHeartbeat)
	t.heartbeats.IsOptional = t.isRedundant
	t.ticks.adoptMap(now, config.Map, config.Location)
	t.ticks.next = now.Add(time.Duration(config.Seed % uint64(t.ticks.interval)))
	return t
}

func encodeHeartbeat(_ clock.Instant, peer *channel.Peer, _ uint32, batch *wire.Batch) {
	batch.Append(&wire.Entry{Kind: wire.KindHeartbeat, Duration: peer.BaseRoundTrip()})
}

// isRedundant reports whether each cell in use has a responsive majority without peer.
func (t *Table) isRedundant(_ clock.Instant, peer *channel.Peer, _ uint32) bool {
	return !slices.ContainsFunc(t.cells, func(c *Cell) bool {
		member := c.FindMember(FromPeer(peer))
		return c.useCount > 0 && member >= 0 && (!FromPeer(peer).IsEstablished() || c.Quorum.IsBlockedBy(c.FindSilentMembers()|1<<member))
	})
}

// SendHeartbeat sends s a heartbeat ahead of the next tick.
func (t *Table) SendHeartbeat(s *Session) { t.heartbeats.Mark(s.Peer, 0) }

// AnnounceClose sends wire.FlagClosing to the members of each cell in use.
func (t *Table) AnnounceClose(now clock.Instant) {
	isNotified := map[*Session]bool{}
	for _, c := range t.cells {
		for _, s := range c.Members {
			if c.useCount > 0 && s.IsEstablished() && !isNotified[s] {
				isNotified[s] = true
				t.config.Channel.SendUnacknowledged(now, s.Peer, &wire.Entry{Kind: wire.KindHeartbeat, Flags: wire.FlagClosing, Duration: s.Peer.BaseRoundTrip()})
			}
		}
	}
}

// VisitUsedMembers calls visit for each member of each cell in use.
func (t *Table) VisitUsedMembers(visit func(*channel.Peer)) {
	for _, c := range t.cells {
		for _, s := range c.Members {
			if c.useCount > 0 {
				visit(s.Peer)
			}
		}
	}
}

// IsInUse reports whether the server has a volume in any cell.
func (t *Table) IsInUse() bool { return t.useCount > 0 }

// IsLoaded reports whether the server takes part in a mass change. Terms then move only if they must.
func (t *Table) IsLoaded(now clock.Instant) bool { return t.config.Channel.IsLoaded(now) }

// Map returns the current cluster map.
func (t *Table) Map() *placement.Map { return t.clusterMap }

// Durations returns the lease settings of the current map.
func (t *Table) Durations() paxoslease.Durations {
	settings := t.clusterMap.Timing
	defaults := placement.Timing{LeaseDuration: settings.LeaseDuration}.ApplyDefaults()
	return paxoslease.Durations{Lease: settings.LeaseDuration, RenewInterval: settings.RenewInterval, DefaultInterval: defaults.RenewInterval}
}

// AddCell returns a new Cell for id, which must be in the map.
func (t *Table) AddCell(id placement.CellID) *Cell {
	c := &Cell{ID: id}
	t.configureCell(c)
	t.configureTarget(c)
	t.cells = append(t.cells, c)
	return c
}

// AddUses changes the number of volumes in c. Its members get heartbeats while there is one.
func (t *Table) AddUses(c *Cell, count int) {
	c = cmp.Or(c.successor, c)
	c.useCount += count
	t.useCount += count
	if c.useCount != count {
		return
	}
	// The first heartbeat of a session is given up if its cell has no volume by then.
	for _, s := range c.Members {
		if !s.IsEstablished() {
			t.SendHeartbeat(s)
		}
	}
	if c.targetMembers != nil {
		t.reach.isOutdated = true
		t.startPortProbes()
	}
}

func (t *Table) configureCell(c *Cell) {
	configuration := &t.clusterMap.Cells[c.ID]
	c.Epoch, c.MemberHash = configuration.Epoch, configuration.ComputeMemberHash()
	c.Quorum.Members = t.addMembers(c, t.clusterMap.ListPreferredMembers(c.ID))
	c.Quorum.NextMembers = t.addMembers(c, configuration.NextMembers)
	c.Active = c.selectActive()
	c.Silent = c.FindSilentMembers()
}

func (t *Table) addMembers(c *Cell, ids []placement.MemberID) paxoslease.MemberSet {
	var members paxoslease.MemberSet
	for _, id := range ids {
		s := t.findOrAddSession(id)
		if c.FindMember(s) < 0 {
			c.Members = append(c.Members, s)
		}
		members.Add(c.FindMember(s))
	}
	return members
}

func (t *Table) findOrAddSession(id placement.MemberID) *Session {
	s := t.sessions[wire.NodeID(id)]
	if s == nil {
		description, _ := t.clusterMap.FindAcceptor(id)
		s = &Session{Peer: t.config.Channel.NewPeer(wire.Contact{Node: wire.NodeID(id), Address: description.Address})}
		s.Peer.Context = s
		t.sessions[s.Peer.Node] = s
		t.SendHeartbeat(s)
	}
	return s
}

// SetMap adopts a newer map, and returns the successors of the cells whose configuration it changes. All volumes must
// leave the outdated cells before the next call.
func (t *Table) SetMap(now clock.Instant, clusterMap *placement.Map) (successors []*Cell) {
	previousVersion := t.clusterMap.Version
	t.clusterMap, t.mapHash = clusterMap, clusterMap.ComputeShortHash()
	t.ticks.adoptMap(now, clusterMap, t.config.Location)
	if t.announcedVersion > clusterMap.Version {
		// The replies to the heartbeats cause the next fetch.
		t.ticks.next = min(t.ticks.next, now.Add(timing.ReviewInterval))
	}
	for _, node := range slices.Sorted(maps.Keys(t.sessions)) {
		if _, found := clusterMap.FindAcceptor(placement.MemberID(node)); !found {
			t.config.Channel.Cancel(t.sessions[node].Peer)
			delete(t.sessions, node)
		}
	}
	for index, outdated := range t.cells {
		if outdated.Epoch == clusterMap.Cells[outdated.ID].Epoch {
			continue
		}
		c := &Cell{
			ID: outdated.ID, useCount: outdated.useCount, renewedAt: outdated.renewedAt,
			initialGroups: outdated.initialGroups, mergedGroups: slices.Clone(outdated.mergedGroups),
			changedAt: now, FormerRecordsExpiry: now.Add(paxoslease.MultiplyByDrift(clusterMap.Timing.MaxLeaseDuration)),
		}
		if clusterMap.Cells[c.ID].Epoch == previousVersion+1 {
			c.formerMembers = outdated.Members
		}
		t.configureCell(c)
		// R6: a release in the outdated cell must stay until the new members have it.
		outdated.successor, outdated.FormerRecordsExpiry = c, c.FormerRecordsExpiry
		t.cells[index], successors = c, append(successors, c)
	}
	t.adoptTargets()
	return successors
}

// CompleteHeader implements channel.Config.CompleteHeader.
func (t *Table) CompleteHeader(now clock.Instant, peer *channel.Peer, header *wire.Header) {
	header.MapVersion, header.MapHash = t.clusterMap.Version, t.mapHash
	header.Coverage = t.config.Liveness.SelectCoverage(now)
	header.LacksTargetMajority = t.lacksTargetMajority(now)
	s, isSession := peer.Context.(*Session)
	if !isSession {
		return
	}
	header.Session = s.id
	header.EndsSession = s.isEnding
	// The timeout includes the next tick, because a reply from the other port ends the retransmissions.
	if s.renewalTimeoutAt == 0 && header.Class == transport.ClassRenewal && header.Packet != 0 {
		s.renewalTimeoutAt = now.Add(t.ticks.interval + timing.MaxRoundTrip)
	}
	header.LacksRenewalReply = s.renewalTimeoutAt != 0 && now >= s.renewalTimeoutAt
	header.AwaitsFirstRenewalReply = s.renewalReplyID != s.id
	// The records of one tick then expire together, whichever members have been heard since the last.
	header.Stamp = s.sample.EstimateWithMinAge(now, t.ticks.interval)
	if peer.IsResponsive() {
		return
	}
	t.setCondition(s, conditionSilent)
	if t.config.OnSilentCell != nil && slices.ContainsFunc(t.cells, isSilent) {
		t.config.OnSilentCell(t.aliveAt != 0 && now.Sub(t.aliveAt) < t.ticks.interval+timing.MaxRoundTrip)
	}
}

func isSilent(c *Cell) bool { return c.useCount > 0 && c.FindSilentMembers() == c.AllMembers() }

// Observe handles the header of a reply or a push from an acceptor. It returns the sender's session, or nil
// if the entries are to be ignored.
func (t *Table) Observe(now clock.Instant, header *wire.Header) *Session {
	s := t.sessions[wire.GetNodeID(header.Sender)]
	if s == nil {
		return nil
	}
	t.announcedVersion = max(t.announcedVersion, header.MapVersion)
	// Only a reply shows that a fetch can succeed. One that fails blocks the next for seconds.
	if header.IsReply && header.MapVersion > t.clusterMap.Version && t.config.OnNewerMap != nil {
		t.config.OnNewerMap(s.Peer.Address)
	}
	if header.IsReply {
		t.config.Liveness.ObserveAcceptorReply(now, header)
	}
	if channel.IsPortProbeReply(header) {
		s.observePortReply(header)
		t.reach.observeReply()
		return nil
	}
	if header.IsReply {
		t.aliveAt = max(t.aliveAt, header.SentAt)
		t.config.Channel.ObserveReply(now, s.Peer, header)
		t.ticks.observeReply(now, header)
		if s.observeReply(now, header) {
			t.config.OnReset(now, s)
		}
	}
	// R10: the instances of another session say nothing about those of this one.
	if header.Session != s.id || (!header.IsReply && !t.config.Channel.ObservePush(now, s.Peer, header)) {
		return nil
	}
	s.isOvertaken = header.Stamp.Clock <= s.latestClock
	if s.isOvertaken {
		return s
	}
	s.latestClock = header.Stamp.Clock
	s.sample.Improve(header.Stamp, now)
	t.updateCondition(s, header)
	t.reach.observeReply()
	return s
}

// updateCondition takes only a reply as evidence that requests reach s (N5).
func (t *Table) updateCondition(s *Session, header *wire.Header) {
	if header.IsReply {
		t.config.Channel.ObserveAlive(s.Peer)
	}
	switch {
	case !s.Peer.IsResponsive():
		t.config.Channel.ExpediteProbe(s.Peer)
	case header.IsRecovering:
		t.setCondition(s, conditionRecovering)
	default:
		t.setCondition(s, conditionGood)
	}
}

func (t *Table) setCondition(s *Session, next condition) {
	t.isActiveOutdated = t.isActiveOutdated || s.condition != next
	if s.condition == conditionSilent && next != conditionSilent {
		t.SendHeartbeat(s) // Probes do not make the waiters live.
		t.startPortProbes()
	}
	s.condition = next
}

func (t *Table) updateActive(now clock.Instant) {
	t.isActiveOutdated = false
	var changes map[*Cell]paxoslease.MemberSet
	for _, c := range t.cells {
		changed := c.selectActive() ^ c.Active
		// The prepares of all servers would overload a member that is slow already.
		if changed&^c.Active&c.FindSlowMembers() != 0 {
			changed = 0
		}
		silent := c.FindSilentMembers()
		if changed == 0 && silent == c.Silent {
			continue
		}
		if changes == nil {
			changes = map[*Cell]paxoslease.MemberSet{}
		}
		changes[c] = changed
		c.Active ^= changed
		c.Silent = silent
	}
	if changes != nil {
		t.config.OnActiveChanged(now, changes)
	}
}

// Tick sends the heartbeats if a tick is due, and reports whether it was.
func (t *Table) Tick(now clock.Instant) bool {
	isDue := t.ticks.advance(now)
	if isDue || t.isActiveOutdated {
		t.updateActive(now)
	}
	if !isDue {
		return false
	}
	t.reach.isOutdated = true
	t.startPortProbes()
	t.sendHeartbeats()
	return true
}

func (t *Table) sendHeartbeats() {
	for _, c := range t.cells {
		if c.useCount > 0 {
			c.Mark(t.heartbeats, c.AllMembers(), 0)
		}
	}
}

// FindNextTick returns when Tick must be called.
func (t *Table) FindNextTick() clock.Instant {
	if t.useCount == 0 {
		return clock.Never
	}
	return t.ticks.next
}
