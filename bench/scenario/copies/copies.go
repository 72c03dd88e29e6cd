// Package copies models the disks and the data path of volumes with two copies, for both modes of a scenario. A primary
// writes all the time, drops the other copy as soon as that is unreachable, and follows G1.
package copies

import (
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// StepsPerLease sets the time between two calls of Model.RunStep, in which a fault can interrupt G1.
const StepsPerLease = 100

// Term identifies a lease.
type Term struct {
	Volume, Host int32
	Token        uint64
}

// Copy is a host's disk for one volume. Without a generation, it cannot compete.
type Copy struct {
	paxoslease.Candidate
	Volume, Host, Peer int32
	DataVersion        uint64
}

// Environment is the fleet around a Model.
type Environment interface {
	GetTime() history.Time
	// FindTerm returns the term of a holder that is not paused.
	FindTerm(volume int32) (Term, bool)
	ListCandidates(volume int32) []int32
	// CanReachServer reports whether the server on host to would answer host from.
	CanReachServer(from, to int32) bool
	// PublishGeneration does not wait. A success leads to Model.ObservePublication.
	PublishGeneration(Term, paxoslease.Generation)
	// ObserveCopy follows each change of a copy. isStandby tells that its server must state a new generation.
	ObserveCopy(changed Copy, isStandby bool)
}

// primaryStep is a term's progress in G1.
type primaryStep uint8

const (
	stepServing primaryStep = iota
	stepPublishing
	stepPublished
	stepSendingGeneration
)

type volume struct {
	// copies is keyed by host. A replaced copy keeps its state, and may go on asking.
	copies map[int32]*Copy
	// initialCopies are the two of copies, until hasReplacedCopy is set.
	initialCopies   [2]*Copy
	hasReplacedCopy bool
	term            Term
	step            primaryStep
}

// Model holds the copies of all volumes.
type Model struct {
	environment Environment
	recorder    *history.Recorder
	volumes     []*volume
}

// NewModel returns a Model without volumes.
func NewModel(environment Environment, recorder *history.Recorder) *Model {
	return &Model{environment: environment, recorder: recorder}
}

// AddVolume creates the copies of the volume with the next index on two hosts.
func (m *Model) AddVolume(hosts []int32) {
	m.volumes = append(m.volumes, &volume{copies: map[int32]*Copy{}})
	for index, host := range hosts {
		created := &Copy{Volume: int32(len(m.volumes) - 1), Host: host, Peer: hosts[1-index], DataVersion: 1}
		created.Generation.IsSet = true
		m.volumes[created.Volume].initialCopies[index] = created
		m.saveCopy(created, false)
	}
}

// GetCandidate returns what host has stored about a volume, or the zero value.
func (m *Model) GetCandidate(volume, host int32) paxoslease.Candidate {
	if stored := m.volumes[volume].copies[host]; stored != nil {
		return stored.Candidate
	}
	return paxoslease.Candidate{}
}

// AskPeer returns the generation of the other copy, if that would answer the one on host (G4).
func (m *Model) AskPeer(volume, host int32) (generation paxoslease.Generation, hasAnswered bool) {
	if peer := m.connectToPeer(m.volumes[volume].copies[host]); peer != nil {
		return peer.Generation, true
	}
	return paxoslease.Generation{}, false
}

// ObservePublication completes Environment.PublishGeneration. Calls for different volumes may be concurrent.
func (m *Model) ObservePublication(term Term) {
	if v := m.volumes[term.Volume]; v.term == term {
		v.step = stepPublished
	}
}

// RunStep takes the next step of G1 for each holder.
func (m *Model) RunStep() {
	for index, v := range m.volumes {
		if m.isInSync(v) {
			continue
		}
		term, isHeld := m.environment.FindTerm(int32(index))
		if !isHeld {
			continue
		}
		if term != v.term {
			v.term, v.step = term, stepServing
		}
		m.runVolumeStep(v, v.copies[term.Host])
	}
}

// isInSync reports whether v needs no step with either holder. That is cheaper to find out than the holder.
func (m *Model) isInSync(v *volume) bool {
	first, second := v.initialCopies[0], v.initialCopies[1]
	return v.step == stepServing && !v.hasReplacedCopy && first.Candidate == second.Candidate && !first.IsSoleCopy &&
		m.findReplacement(first) == director.NoHost && m.findReplacement(second) == director.NoHost &&
		m.environment.CanReachServer(first.Host, second.Host) && m.environment.CanReachServer(second.Host, first.Host)
}

func (m *Model) runVolumeStep(v *volume, own *Copy) {
	peer := m.connectToPeer(own)
	replacement := m.findReplacement(own)
	switch {
	case v.step == stepPublishing:
	case v.step == stepPublished:
		v.step = stepServing
		own.IsSoleCopy = true
		own.DataVersion++
		m.saveCopy(own, false)
	case own.IsSoleCopy && replacement != director.NoHost:
		own.Peer, v.hasReplacedCopy = replacement, true
		m.saveCopy(own, false)
		m.saveCopy(&Copy{Volume: own.Volume, Host: replacement, Peer: own.Host}, true)
	case own.IsSoleCopy && peer != nil && !peer.Generation.IsSet:
		peer.Generation.IsSet = true
		m.saveCopy(peer, true)
	case own.IsSoleCopy && peer != nil:
		v.step = stepSendingGeneration
		peer.DataVersion = own.DataVersion
		m.saveCopy(peer, false)
		own.IsSoleCopy = false
		m.saveCopy(own, false)
	case own.IsSoleCopy:
	case v.step == stepSendingGeneration && peer != nil:
		v.step = stepServing
		peer.Generation = own.Generation
		m.saveCopy(peer, true)
	case peer == nil || peer.Generation != own.Generation || replacement != director.NoHost:
		v.step = stepPublishing
		own.Generation = own.Generation.ComputeNext(v.term.Token)
		m.saveCopy(own, false)
		m.environment.PublishGeneration(v.term, own.Generation)
	}
}

func (m *Model) saveCopy(c *Copy, isStandby bool) {
	m.volumes[c.Volume].copies[c.Host] = c
	state := history.CopyState{
		At: m.environment.GetTime(), Volume: history.VolumeIndex(c.Volume), Host: history.HostID(c.Host), Peer: history.HostID(c.Peer),
		DataVersion: c.DataVersion, IsSoleCopy: c.IsSoleCopy,
	}
	if c.Generation.IsSet {
		state.Generation = []uint64{c.Generation.Token, c.Generation.Sequence}
	}
	m.recorder.RecordCopyState(state)
	m.environment.ObserveCopy(*c, isStandby)
}

// connectToPeer returns the other copy, or nil if it would not answer own.
func (m *Model) connectToPeer(own *Copy) *Copy {
	peer := m.volumes[own.Volume].copies[own.Peer]
	if peer.Peer != own.Host || !m.environment.CanReachServer(own.Host, own.Peer) {
		return nil
	}
	return peer
}

// findReplacement returns the host to which the director has moved the other copy, or director.NoHost.
func (m *Model) findReplacement(own *Copy) int32 {
	candidates := m.environment.ListCandidates(own.Volume)
	if slices.Contains(candidates, own.Peer) {
		return director.NoHost
	}
	return candidates[slices.IndexFunc(candidates, func(host int32) bool { return host != own.Host })]
}
