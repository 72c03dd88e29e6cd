package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	stepInterval = time.Second
	// controllerTimeout is the time that an unreachable acceptor costs a call that waits for it.
	controllerTimeout = time.Second
)

var errRunEnded = errors.New("the run has ended")

// change adds or retires the acceptors of hosts or, if pod is not empty, moves volumes there.
type change struct {
	hosts, volumes           []int32
	pod                      string
	isRetirement, isDeclared bool
}

// operator runs the cluster's only controller as a coroutine in world context, and gives it one change of the topology at a
// time. It connects from the fleet's last host, as in process mode.
type operator struct {
	sim        *simulation
	controller *controller.Controller
	// startedMap is the version that enrols the initial acceptors.
	startedMap, head *placement.Map
	// chain is indexed by version, and cellHosts by the cells of head.
	chain        map[uint64]placement.SignedMap
	cellHosts    [][]int32
	isMember     []bool
	cells        *cluster.CellRecorder
	movedVolumes map[placement.VolumeKey]history.VolumeIndex

	// changes holds the running change and the waiting ones.
	changes []change
	// wait suspends the coroutine for a duration. It returns false if the run has ended.
	wait func(time.Duration) bool
}

func newOperator(s *simulation) (*operator, error) {
	started, err := s.cluster.InitialMap.DeriveNext(func(next *placement.Map) {
		next.Membership.Signer = placement.DeriveSigner(s.cluster.SigningKey)
		for _, acceptor := range next.Acceptors {
			next.Membership.States[acceptor.ID] = placement.AcceptorState{DirectoryID: s.findHost(acceptor.Address).acceptorState.DirectoryID}
		}
	})
	if err != nil {
		return nil, err
	}
	o := &operator{sim: s, startedMap: started, chain: map[uint64]placement.SignedMap{}, cells: s.cluster.NewCellRecorder(s.recorders[0])}
	o.movedVolumes = map[placement.VolumeKey]history.VolumeIndex{}
	for _, host := range s.layout.Hosts {
		o.isMember = append(o.isMember, !host.IsAdded)
	}
	o.controller = controller.New(controller.Config{
		Environment: o, SigningKey: s.cluster.SigningKey, TrustedKeys: s.cluster.PublicKey, Random: scenario.NewRandom(s.scenario.Seed, "controller", 0),
		Map: placement.SignedMap{Map: started, Document: placement.SignMap(started, s.cluster.SigningKey)}, RecoversMajority: true,
	})
	o.cells.ObserveCommit(s.getTime(), s.cluster.InitialMap)
	return o, o.StoreMap(o.controller.GetMap())
}

func (o *operator) recordPublishedCells() {
	o.cells.RecordPublishedCells(o.sim.getTime(), func(host int32) uint64 { return getVersion(o.sim.hosts[host].acceptorState.Current.Map) })
}

func (o *operator) addChange(added change) { o.changes = append(o.changes, added) }

func (o *operator) startController() (stop func()) {
	resume, stop := iter.Pull(func(wait func(time.Duration) bool) {
		o.wait = wait
		if err := o.runController(); !errors.Is(err, errRunEnded) {
			o.sim.fail(fmt.Errorf("change the cluster map: %w", err))
		}
	})
	var step func()
	step = func() {
		if delay, isSuspended := resume(); isSuspended {
			o.sim.schedule(delay, step)
		}
	}
	o.sim.schedule(0, step)
	return stop
}

func (o *operator) runController() error {
	for {
		status, err := o.runStep()
		if err != nil && !isTransient(err) {
			return err
		}
		if status.Action != "" {
			o.sim.printProgress("-- map version %d: %v", status.Map.Version, status)
		} else if err := o.Sleep(stepInterval); err != nil {
			return err
		}
	}
}

// isTransient reports whether err can end with the faults.
func isTransient(err error) bool { return errors.Is(err, consensus.ErrNoQuorum) }

func (o *operator) runStep() (controller.Status, error) {
	if len(o.changes) > 0 && !o.changes[0].isDeclared {
		err := o.declareChange(o.changes[0])
		if err != nil && !isTransient(err) {
			return controller.Status{}, err
		}
		o.changes[0].isDeclared = err == nil
	}
	status, err := o.controller.Step()
	if s := o.sim; status.IsConverged && len(o.changes) > 0 && o.changes[0].isDeclared {
		finished := o.changes[0]
		if o.changes = o.changes[1:]; finished.isRetirement {
			s.director.FinishRetirement(s.world.Now()-s.origin, s, finished.hosts)
		}
	}
	return status, err
}

// declareChange commits the topology after current. It declares lost the retired acceptors that are off.
func (o *operator) declareChange(current change) error {
	s := o.sim
	if current.pod != "" {
		return o.declareMove(current)
	}
	var lost []placement.MemberID
	for _, index := range current.hosts {
		o.isMember[index] = !current.isRetirement
		if h := s.hosts[index]; current.isRetirement && h.layout.HasAcceptor && h.acceptor == nil {
			h.isDecommissioned = true
			lost = append(lost, s.cluster.GetAcceptor(index).ID)
		}
	}
	if len(lost) > 0 {
		if err := o.controller.DeclareLost(lost); err != nil {
			return err
		}
	}
	return o.controller.DeclareTopology(s.cluster.BuildTopology(func(host int32) bool { return o.isMember[host] }))
}

func (o *operator) declareMove(current change) error {
	var references []placement.VolumeRef
	for _, volume := range current.volumes {
		reference := o.sim.volumes[volume]
		references, o.movedVolumes[reference.Key] = append(references, reference), history.VolumeIndex(volume)
	}
	return o.controller.DeclareMoves(references, []string{current.pod})
}

// StoreMap implements controller.Environment.
func (o *operator) StoreMap(signed placement.SignedMap) error {
	s, m, previous := o.sim, signed.Map, cmp.Or(o.head, signed.Map)
	o.head, o.chain[m.Version], o.cellHosts = m, signed, nil
	for _, cell := range m.Cells {
		o.cellHosts = append(o.cellHosts, s.cluster.ListMemberHosts(cell.Members))
	}
	o.cells.ObserveCommit(s.getTime(), m)
	for _, rebinding := range placement.ListRebindings(previous, m) {
		o.cells.RecordMove(s.getTime(), o.movedVolumes[rebinding.Key], rebinding.To)
	}
	return nil
}

func (o *operator) connectToAcceptor(host int32) *acceptorProcess {
	return o.sim.connectToAcceptor(int32(len(o.sim.hosts)-1), host)
}

func (o *operator) connectToAcceptors(acceptors []placement.Acceptor) []*acceptorProcess {
	var processes []*acceptorProcess
	for _, acceptor := range acceptors {
		if process := o.connectToAcceptor(o.sim.findHost(acceptor.Address).index); process != nil {
			processes = append(processes, process)
		}
	}
	return processes
}

func (o *operator) canEnrol(process *acceptorProcess) bool {
	return o.connectToAcceptor(process.host.index) != nil && len(o.connectToAcceptors(o.head.Acceptors)) > len(o.head.Acceptors)/2
}

// visitAcceptors models one concurrent exchange with each of acceptors. It waits for the unreachable ones unless a visit returns true.
func (o *operator) visitAcceptors(acceptors []placement.Acceptor, visit func(*acceptorProcess) (isDone bool)) error {
	if err := o.Sleep(o.sim.getExchangeDuration() + diskWriteDuration); err != nil {
		return err
	}
	processes := o.connectToAcceptors(acceptors)
	isDone := len(processes) == len(acceptors)
	for _, process := range processes {
		isDone = visit(process) || isDone
	}
	if isDone {
		return nil
	}
	return o.Sleep(controllerTimeout)
}

// Send implements controller.Environment.
func (o *operator) Send(acceptors []placement.Acceptor, request consensus.Request, observe func(consensus.Reply) bool) error {
	isDone := false
	return o.visitAcceptors(acceptors, func(process *acceptorProcess) bool {
		reply := process.handleRequest(request)
		isDone = isDone || observe(reply)
		return isDone
	})
}

// Observe implements controller.Environment. It reports no holder, so that changes also run under the faults that would delay them.
func (o *operator) Observe(m *placement.Map) (controller.Observation, error) {
	reports, processes := map[placement.MemberID]controller.Report{}, map[placement.MemberID]*acceptorProcess{}
	err := o.visitAcceptors(m.Acceptors, func(process *acceptorProcess) bool {
		reports[process.id], processes[process.id] = process.buildReport(), process
		return false
	})
	permitCell := func(placement.CellID) bool { return true }
	return controller.Observation{
		Reports: reports, HoldersFollowMap: permitCell, HoldersReachJoiningMembers: permitCell,
		IsReady: func(member placement.MemberID, cell placement.CellID) bool {
			process, hasReport := processes[member]
			return hasReport && process.isRunning() && process.isReadyIn(m, cell)
		},
		GetHolderPaths: func() controller.HolderPaths { return controller.HolderPaths{} },
		ListRunning:    func([]placement.Acceptor) ([]placement.MemberID, error) { return nil, nil },
	}, err
}

// Now implements controller.Environment.
func (o *operator) Now() clock.Instant { return clock.Instant(o.sim.world.Now()) }

// Sleep implements controller.Environment.
func (o *operator) Sleep(duration time.Duration) error {
	if !o.wait(duration) {
		return errRunEnded
	}
	return nil
}
