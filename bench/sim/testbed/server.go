package testbed

import (
	"encoding/binary"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Server is a proposer on a host of its own.
type Server struct {
	*kernel.Node
	Engine *clientengine.Engine
	// Owner is the server's incarnation.
	Owner   paxoslease.Owner
	name    string
	testbed *Testbed
}

// AddServer starts a server. Each function of configure may change its configuration.
func (b *Testbed) AddServer(name string, configure ...func(*clientengine.Config)) *Server {
	s := &Server{Node: b.addServerNode(), name: name, testbed: b}
	config := clientengine.Config{Name: name, Map: b.Map, Keyring: b.Keyring, Sender: s.Node, Seed: b.random.Uint64(), OnDeadline: checkDeadline}
	binary.LittleEndian.PutUint64(config.Incarnation[:], b.random.Uint64())
	for _, change := range configure {
		change(&config)
	}
	s.Engine = clientengine.New(config, s.Host().Now())
	s.Owner = wire.BindOwner(config.Incarnation, config.Keyring)
	s.Start(s.Engine)
	return s
}

// AddReader starts a lookup client with a read-only credential.
func (b *Testbed) AddReader(name string) *Server {
	b.t.Helper()
	keys, err := b.Keyring.DeriveReader(keyring.ComputeReaderID(name))
	if err != nil {
		b.t.Fatal(err)
	}
	return b.AddServer(name, func(config *clientengine.Config) { config.Keyring = keys })
}

func (b *Testbed) addServerNode() *kernel.Node {
	b.serverCount++
	return b.AddHost(0).AddNode(makeAddress(2, b.serverCount-1))
}

// Claim is a proposer.Claim with a record of its events, in reference time.
type Claim struct {
	proposer.Claim
	GrantedAt, EndedAt time.Duration
	EndReason          proposer.EndReason
	IsReleaseComplete  bool
	server             *Server
}

// Acquire starts a claim for volume. Each function of configure may change the claim.
func (s *Server) Acquire(volume placement.VolumeRef, configure ...func(*proposer.Claim)) *Claim {
	claim := &Claim{server: s}
	claim.Volume, claim.Listener = volume, claim
	for _, change := range configure {
		change(&claim.Claim)
	}
	s.Submit(func(now clock.Instant) { s.Engine.Acquire(now, &claim.Claim) })
	return claim
}

// Hold acquires a free volume, and runs until the grant.
func (s *Server) Hold(volume placement.VolumeRef, configure ...func(*proposer.Claim)) *Claim {
	s.testbed.t.Helper()
	claim := s.Acquire(volume, configure...)
	s.testbed.RunUntilTrue(s.name+" holds", time.Second, claim.IsHeld)
	return claim
}

// StartTry starts a claim that does not wait as a standby.
func (s *Server) StartTry(volume placement.VolumeRef) *Claim {
	return s.Acquire(volume, func(claim *proposer.Claim) { claim.Try = true })
}

// Try is StartTry, and runs until the claim is granted or has ended.
func (s *Server) Try(volume placement.VolumeRef) *Claim {
	s.testbed.t.Helper()
	claim := s.StartTry(volume)
	s.testbed.RunUntilTrue("the try of "+s.name+" is decided", 5*time.Second, func() bool { return claim.Token() != 0 || claim.EndReason != 0 })
	return claim
}

// GetBallot returns the ballot of the granted claim.
func (c *Claim) GetBallot() paxoslease.Ballot {
	return paxoslease.Ballot{Counter: c.Token(), Owner: c.server.Owner}
}

// IsHeld reports whether the claim is valid now. A crashed holder counts until its deadline.
func (c *Claim) IsHeld() bool { return c.IsValid(c.server.Host().Now()) }

// GetReferenceDeadline returns the claim's deadline in reference time.
func (c *Claim) GetReferenceDeadline() time.Duration {
	return c.server.Host().ConvertToReference(c.Deadline())
}

// Release releases or cancels the claim.
func (c *Claim) Release() {
	c.server.Submit(func(now clock.Instant) { c.server.Engine.Release(now, &c.Claim) })
}

// Abandon stops the claim's renewal.
func (c *Claim) Abandon() {
	c.server.Submit(func(now clock.Instant) { c.server.Engine.Abandon(now, &c.Claim) })
}

// OnGranted implements proposer.ClaimListener.
func (c *Claim) OnGranted(clock.Instant, *proposer.Claim) {
	c.GrantedAt = c.server.Host().GetTime()
	c.server.testbed.recordGrant(c)
}

// OnEnded implements proposer.ClaimListener.
func (c *Claim) OnEnded(_ clock.Instant, _ *proposer.Claim, reason proposer.EndReason) {
	c.EndedAt, c.EndReason = c.server.Host().GetTime(), reason
}

// OnReleaseComplete implements proposer.ClaimListener.
func (c *Claim) OnReleaseComplete(clock.Instant, *proposer.Claim) { c.IsReleaseComplete = true }

// Answers collects the answers of a lookup or a watch.
type Answers struct {
	All    []lookup.Answer
	server *Server
	volume placement.VolumeRef
	// calledAt is the reference time of the call.
	calledAt time.Duration
}

func (s *Server) newAnswers(volume placement.VolumeRef) *Answers {
	return &Answers{server: s, volume: volume, calledAt: s.Host().GetTime()}
}

// OnAnswer implements lookup.Listener.
func (a *Answers) OnAnswer(_ clock.Instant, answer lookup.Answer) {
	a.checkAnswer(answer)
	a.All = append(a.All, answer)
}

// GetLastHolder returns the holder in the latest answer, or "" if it is unknown or there is none.
func (a *Answers) GetLastHolder() string {
	if len(a.All) == 0 {
		return ""
	}
	return a.All[len(a.All)-1].Holder
}

// StartLookup starts a lookup with timeout, or with the default if that is 0.
func (s *Server) StartLookup(volume placement.VolumeRef, timeout time.Duration) *Answers {
	answers := s.newAnswers(volume)
	s.Submit(func(now clock.Instant) { s.Engine.Lookup(now, volume, timeout, answers) })
	return answers
}

// Lookup runs a lookup to its end, and returns the holder or "".
func (s *Server) Lookup(volume placement.VolumeRef) string {
	s.testbed.t.Helper()
	answers := s.StartLookup(volume, 0)
	s.testbed.RunUntilTrue("the lookup has an answer", 5*time.Second, func() bool { return len(answers.All) > 0 })
	return answers.GetLastHolder()
}

// Watch starts a watch.
func (s *Server) Watch(volume placement.VolumeRef) *Answers { return s.WatchForSuccessor(volume, 0) }

// WatchForSuccessor starts the watch of a call of WaitForHolder with failedToken.
func (s *Server) WatchForSuccessor(volume placement.VolumeRef, failedToken uint64) *Answers {
	answers := s.newAnswers(volume)
	watch := &lookup.Watch{Volume: volume, Listener: answers, FailedToken: failedToken}
	s.Submit(func(now clock.Instant) { s.Engine.Watch(now, watch) })
	return answers
}

// GetStatus returns the engine's status.
func (s *Server) GetStatus() clientengine.Status { return s.Engine.GetStatus(s.Host().Now()) }
