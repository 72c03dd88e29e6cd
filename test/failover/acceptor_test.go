package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const leaseDuration = placement.DefaultLeaseDuration

var volume = testbed.MakeVolume(0)

// scriptedOwner sends one acceptor exactly the requests and reports of a trace. Its clock starts at origin.
type scriptedOwner struct {
	*testbed.Testbed
	t               *testing.T
	member          *testbed.Acceptor
	owner           paxoslease.Owner
	server, monitor *testbed.Peer
	session         uint64
}

const origin = clock.Instant(time.Hour)

func newScriptedOwner(t *testing.T) *scriptedOwner {
	t.Helper()
	bed := testbed.New(t, 3, placement.Timing{})
	o := &scriptedOwner{Testbed: bed, t: t, member: bed.Acceptors[0], owner: paxoslease.Owner{7}}
	o.server, o.monitor = bed.AddPeerAs(wire.Identity{Sender: o.owner, Name: "owner"}), bed.AddPeerAs(bed.Acceptors[1].GetIdentity())
	o.send(0, wire.CoverageMonitored, wire.Entry{Kind: wire.KindHeartbeat})
	return o
}

func (o *scriptedOwner) buildHeader(sentAt time.Duration, coverage wire.Coverage) wire.Header {
	header := o.member.BuildHeader(transport.ClassRenewal)
	header.SentAt, header.Coverage, header.Session, header.Packet = origin.Add(sentAt), coverage, o.session, 1
	return header
}

func (o *scriptedOwner) exchange(header wire.Header, entries ...wire.Entry) []wire.Entry {
	answers := o.server.Exchange(o.member.Address(), header, entries...)
	o.session = o.server.LastReply.Session
	return answers
}

func (o *scriptedOwner) send(sentAt time.Duration, coverage wire.Coverage, entries ...wire.Entry) []wire.Entry {
	return o.exchange(o.buildHeader(sentAt, coverage), entries...)
}

func (o *scriptedOwner) buildRenewal(ref placement.VolumeRef, group paxoslease.GroupID) wire.Entry {
	return wire.Entry{Kind: wire.KindRenew, Key: ref.Key, Counter: 5, Group: group, Epoch: o.Map.Cells[0].Epoch, Duration: leaseDuration}
}

// renew returns the instance to which the acceptor has attached the record of volume.
func (o *scriptedOwner) renew(sentAt time.Duration, coverage wire.Coverage, group paxoslease.GroupID) uint64 {
	o.t.Helper()
	answers := o.send(sentAt, coverage, o.buildRenewal(volume, group))
	if len(answers) != 1 || answers[0].Kind != wire.KindAccept {
		o.t.Fatalf("the renewal has the answers %v, expected an acceptance", answers)
	}
	return answers[0].Value
}

func (o *scriptedOwner) report(lapsedAt time.Duration) {
	o.monitor.Exchange(o.member.Address(), wire.Header{Layer: wire.LayerLiveness, Receiver: wire.NodeID(o.member.GetID())},
		wire.Entry{Kind: wire.KindLapse, Ballot: paxoslease.Ballot{Owner: o.owner}, Value: uint64(origin.Add(lapsedAt))})
}

// requireCoveredUntil checks that a lapse at coveredUntil leaves the record of volume live, and a later one does not.
func (o *scriptedOwner) requireCoveredUntil(coveredUntil time.Duration) {
	o.t.Helper()
	if o.report(coveredUntil); o.member.Inspect(volume).Holder == "" {
		o.t.Fatalf("expired although covered: the lapse at %s has freed the record", coveredUntil)
	}
	if o.report(coveredUntil + 1); o.member.Inspect(volume).Holder != "" {
		o.t.Fatalf("not expired: the record has outlived a lapse after %s", coveredUntil)
	}
}

func TestCoverageIsMaximumOfAllRequests(t *testing.T) {
	t.Parallel()
	type request struct {
		sentAt   time.Duration
		coverage wire.Coverage
	}
	const second = time.Second
	for name, test := range map[string]struct {
		requests     []request
		coveredUntil time.Duration
	}{
		"monitored":             {[]request{{second, wire.CoverageMonitored}, {2 * second, wire.CoverageMonitored}}, 2 * second},
		"reordered":             {[]request{{2 * second, wire.CoverageMonitored}, {second, wire.CoverageMonitored}}, 2 * second},
		"plain":                 {[]request{{second, wire.CoveragePlain}, {2 * second, wire.CoverageMonitored}}, second + leaseDuration},
		"delayed fallback":      {[]request{{2 * second, wire.CoverageMonitored}, {second, wire.CoverageFallback}}, second + leaseDuration},
		"isolated":              {[]request{{second, wire.CoverageMonitored}, {2 * second, wire.CoverageIsolated}}, second},
		"revoked":               {[]request{{second, wire.CoverageFallback}, {2 * second, wire.CoverageRevoking}}, 2 * second},
		"delayed revocation":    {[]request{{2 * second, wire.CoverageFallback}, {second, wire.CoverageRevoking}}, 2*second + leaseDuration},
		"concurrent revocation": {[]request{{second, wire.CoverageFallback}, {second, wire.CoverageRevoking}}, second + leaseDuration},
	} {
		t.Run(name, func(t *testing.T) {
			o := newScriptedOwner(t)
			for _, sent := range test.requests {
				o.renew(sent.sentAt, sent.coverage, 1)
				if echoed := o.server.LastReply.Coverage; echoed != sent.coverage {
					t.Errorf("the reply has coverage %d, expected %d", echoed, sent.coverage)
				}
			}
			o.requireCoveredUntil(test.coveredUntil)
		})
	}
}

func TestCoverageOutlastsSession(t *testing.T) {
	t.Parallel()
	o := newScriptedOwner(t)
	o.renew(2*time.Second, wire.CoverageFallback, 1)
	ending, previousSession := o.buildHeader(time.Second, wire.CoverageRevoking), o.session
	ending.EndsSession = true
	if o.exchange(ending); o.session == previousSession {
		t.Fatal("the session has not ended")
	}
	o.renew(3*time.Second, wire.CoverageMonitored, 2)
	o.requireCoveredUntil(2*time.Second + leaseDuration)
}

func TestEarlyExpiryEndsInstanceWithoutTombstone(t *testing.T) {
	t.Parallel()
	o := newScriptedOwner(t)
	instance := o.renew(time.Second, wire.CoverageMonitored, 1)
	o.report(2 * time.Second)
	if view := o.member.Inspect(volume); view.Holder != "" || view.LapsedHolder != "owner" || view.TombstoneCount != 0 {
		t.Fatalf("not expired: the record is %+v, expected a free one without a tombstone", view)
	}
	answers := o.send(3*time.Second, wire.CoverageMonitored, wire.Entry{Kind: wire.KindRenewGroup, Group: 1, Epoch: o.Map.Cells[0].Epoch, Duration: leaseDuration, Value: instance})
	if len(answers) != 1 || answers[0].Kind != wire.KindGroupRefuse {
		t.Fatalf("not expired: the renewal of the instance has the answers %v, expected a refusal", answers)
	}
	if next := o.renew(3*time.Second, wire.CoverageMonitored, 1); next <= instance {
		t.Errorf("the record is attached to instance %d, expected one after %d", next, instance)
	}
	o.requireCoveredUntil(3 * time.Second) // A repeated report has no effect.
}

// An iteration ends about 4,096 records. The others must be free in the meantime, and their standbys must be told too.
func TestEarlyExpiryOfManyRecordsIsImmediate(t *testing.T) {
	t.Parallel()
	const groupCount, groupSize = 400, 30
	o := newScriptedOwner(t)
	for group := range groupCount {
		var renewals []wire.Entry
		for index := range groupSize {
			renewals = append(renewals, o.buildRenewal(testbed.MakeVolume(group*groupSize+index), paxoslease.GroupID(1+group)))
		}
		o.send(time.Second, wire.CoverageMonitored, renewals...)
	}
	standby := o.AddPeer("standby")
	for _, index := range []int{0, groupCount*groupSize - 1} {
		standby.Ask(o.member, wire.Entry{Kind: wire.KindPrepare, Key: testbed.MakeVolume(index).Key, Handle: uint32(index), Counter: 6})
	}
	o.report(2 * time.Second)
	for index := range groupCount * groupSize {
		if view := o.member.Inspect(testbed.MakeVolume(index)); !view.Exists || view.Holder != "" {
			t.Fatalf("not expired: the record of volume %d is %+v", index, view)
		}
	}
	o.RunUntilTrue("the standby has both promises", 10*time.Millisecond, func() bool {
		return len(slices.DeleteFunc(standby.Pushes, func(push wire.Entry) bool { return push.Kind != wire.KindPromise })) == 2
	})
	if counters := o.member.GetStatus().Counters; counters.EarlyExpiries != 1 || counters.EarlyExpiredRecords != groupCount*groupSize {
		t.Errorf("counters = %+v, expected one early expiry of all records", counters)
	}
}

// Without the reserves (R12), the standby would wait a review interval for a failed active member.
func TestTakeoverBurstWaitsForNoFailedMember(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		var waiting []*testbed.Claim
		for index := range 500 {
			p.holder.Acquire(testbed.MakeVolume(index))
		}
		p.RunFor(time.Second)
		for index := range 500 {
			waiting = append(waiting, p.standby.Acquire(testbed.MakeVolume(index)))
		}
		p.RunFor(leaseDuration)
		monitor := p.findMonitor()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(member *testbed.Acceptor) bool { return member == monitor })
		others[0].Stop()
		others[3].Stop()
		p.holder.Stop()
		p.RunUntilTrue("a member has the report", takeoverTimeout, func() bool { return others[1].GetStatus().Counters.EarlyExpiries > 0 })
		p.RunUntilTrue("the standby holds all volumes", timing.ReviewInterval/2, func() bool {
			return !slices.ContainsFunc(waiting, func(claim *testbed.Claim) bool { return !claim.IsHeld() })
		})
	})
}
