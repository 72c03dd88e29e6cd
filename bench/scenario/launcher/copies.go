package launcher

import (
	"maps"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/copies"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/node"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// copyStore keeps the servers' disks in a scenario with generations. It implements copies.Environment.
type copyStore struct {
	launcher *launcher
	network  *node.Dialer

	mutex sync.Mutex
	model *copies.Model
	// terms has the latest reported grant of each volume.
	terms map[int32]copies.Term
	// servers is indexed by host.
	servers    []copyServer
	nextStepAt time.Duration
}

type copyServer struct {
	isStopped, isPaused bool
	// disk is keyed by volume.
	disk map[int32]paxoslease.Candidate
	// pending has not been sent. It may be nil.
	pending *node.CopyCommand
}

// startCopyStore must precede the start of the first server.
func (l *launcher) startCopyStore() {
	if !l.layout.Scenario.Volumes.HasGenerations {
		return
	}
	s := &copyStore{launcher: l, network: node.NewDialer(l.state, 0, l.roundTrips), terms: map[int32]copies.Term{}}
	for _, host := range l.layout.Hosts {
		s.servers = append(s.servers, copyServer{isStopped: host.IsAdded, disk: map[int32]paxoslease.Candidate{}})
	}
	s.model = copies.NewModel(s, l.recorder)
	for _, volume := range l.layout.Volumes {
		s.model.AddVolume(volume.Candidates)
	}
	l.copies = s
}

// update runs change under the mutex, and sends the commands that it has caused. It does nothing if s is nil.
func (s *copyStore) update(change func()) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	for index := range s.servers {
		if command := s.servers[index].pending; command != nil {
			s.servers[index].pending = nil
			s.sendCommand(int32(index), command)
		}
	}
}

func (s *copyStore) sendCommand(host int32, command *node.CopyCommand) {
	h := s.launcher.hosts[host]
	h.queue.addTask(func() { h.sendCommand(history.RoleServer, &node.Command{Copies: command}) })
}

func (s *copyStore) getPendingCommand(host int32) *node.CopyCommand {
	server := &s.servers[host]
	if server.pending == nil {
		server.pending = &node.CopyCommand{Stored: map[int32]paxoslease.Candidate{}, Publications: map[int32]paxoslease.Generation{}}
	}
	return server.pending
}

// finishWarmUp sends the running servers their disks.
func (s *copyStore) finishWarmUp(hasRunningServers bool) {
	s.update(func() {
		for index := range s.servers {
			s.servers[index].isStopped = s.servers[index].isStopped || !hasRunningServers
		}
	})
}

// observeCommand follows the launcher's execution of command.
func (s *copyStore) observeCommand(command director.Command) {
	s.update(func() {
		switch command.Kind {
		case director.CreateVolume:
			s.model.AddVolume(command.Hosts)
		case director.StartHost:
			s.servers[command.Host].isStopped = false
			maps.Copy(s.getPendingCommand(command.Host).Stored, s.servers[command.Host].disk)
		case director.StopHost:
			s.servers[command.Host].isStopped = true
		case director.PauseHost, director.ResumeHost:
			s.servers[command.Host].isPaused = command.Kind == director.PauseHost
		default:
		}
	})
}

// runDueStep returns the earlier of wakeAt and the time of the next step.
func (s *copyStore) runDueStep(elapsed, wakeAt time.Duration) time.Duration {
	s.update(func() {
		if elapsed >= s.nextStepAt {
			s.nextStepAt = elapsed + s.launcher.layout.Scenario.Timing.Lease.Duration()/copies.StepsPerLease
			s.model.RunStep()
		}
		wakeAt = min(wakeAt, s.nextStepAt)
	})
	return wakeAt
}

func (s *copyStore) handleReport(report *node.CopyReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch term := report.Term; report.Kind {
	case node.CopyGranted:
		if term.Token > s.terms[term.Volume].Token {
			s.terms[term.Volume] = term
		}
	case node.CopyPublished:
		s.model.ObservePublication(term)
	case node.CopyAsksPeer:
		if generation, _ := s.model.AskPeer(term.Volume, term.Host); generation.IsSet {
			s.sendCommand(term.Host, &node.CopyCommand{Answers: map[uint64]paxoslease.Generation{report.QuestionID: generation}})
		}
	}
}

func (*copyStore) GetTime() history.Time { return sharedstate.ReadReferenceClock() }

func (s *copyStore) FindTerm(volume int32) (copies.Term, bool) {
	term, isReported := s.terms[volume]
	return term, isReported && s.launcher.FindHolder(volume) == term.Host && s.isRunning(term.Host)
}

func (s *copyStore) isRunning(host int32) bool {
	return !s.servers[host].isStopped && !s.servers[host].isPaused
}

func (s *copyStore) ListCandidates(volume int32) []int32 {
	return s.launcher.director.ListCandidates(volume)
}

func (s *copyStore) CanReachServer(from, to int32) bool {
	return s.isRunning(to) && s.network.CanConnect(from, to)
}

func (s *copyStore) PublishGeneration(term copies.Term, generation paxoslease.Generation) {
	s.getPendingCommand(term.Host).Publications[term.Volume] = generation
}

func (s *copyStore) ObserveCopy(changed copies.Copy, _ bool) {
	s.servers[changed.Host].disk[changed.Volume] = changed.Candidate
	s.getPendingCommand(changed.Host).Stored[changed.Volume] = changed.Candidate
}
