package sim

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

var errRunEnded = errors.New("the run has ended")

// change adds or retires the acceptors of hosts.
type change struct {
	hosts        []int32
	isRetirement bool
}

// operator applies changes of the map one at a time, with reconfig.Apply as a coroutine in world
// context. It is also the map store. It connects from the fleet's last host, as in process mode.
type operator struct {
	sim  *simulation
	head *placement.Map
	// hashes is indexed by version, and cellHosts by the cells of head.
	hashes    map[uint64][32]byte
	cellHosts [][]int32
	isMember  []bool
	cells     *cluster.CellRecorder

	// changes holds the running change and the waiting ones.
	changes []change
	// wait suspends the coroutine for a duration. It returns false if the run has ended.
	wait func(time.Duration) bool
	stop func()
}

func newOperator(s *simulation) *operator {
	o := &operator{sim: s, hashes: map[uint64][32]byte{}, cells: s.cluster.NewCellRecorder(s.recorders[0]), stop: func() {}}
	for _, host := range s.layout.Hosts {
		o.isMember = append(o.isMember, !host.IsAdded)
	}
	o.setHead(s.cluster.InitialMap)
	return o
}

func (o *operator) setHead(m *placement.Map) {
	s := o.sim
	o.head, o.hashes[m.Version], o.cellHosts = m, m.ComputeHash(), nil
	for _, cell := range m.Cells {
		o.cellHosts = append(o.cellHosts, s.cluster.ListMemberHosts(cell.Members))
	}
	o.cells.ObserveCommit(s.getTime(), m)
}

func (o *operator) recordPublishedCells() {
	o.cells.RecordPublishedCells(o.sim.getTime(), func(host int32) uint64 { return getVersion(o.sim.hosts[host].acceptorMap) })
}

func (o *operator) addChange(added change) {
	if o.changes = append(o.changes, added); len(o.changes) > 1 {
		return
	}
	var resume func() (time.Duration, bool)
	resume, o.stop = iter.Pull(o.applyChanges)
	var step func()
	step = func() {
		if delay, isSuspended := resume(); isSuspended {
			o.sim.schedule(delay, step)
		}
	}
	o.sim.schedule(0, step)
}

func (o *operator) applyChanges(wait func(time.Duration) bool) {
	s := o.sim
	for o.wait = wait; len(o.changes) > 0; o.changes = o.changes[1:] {
		current := o.changes[0]
		if err := o.applyChange(current); err != nil {
			s.fail(fmt.Errorf("change the cluster map: %w", err))
			return
		}
		if current.isRetirement {
			s.director.FinishRetirement(s.world.Now()-s.origin, s, current.hosts)
		}
	}
}

func (o *operator) applyChange(current change) error {
	s := o.sim
	var request reconfig.Request
	for _, index := range current.hosts {
		o.isMember[index] = !current.isRetirement
		if h := s.hosts[index]; current.isRetirement && h.layout.HasAcceptor && h.acceptor == nil {
			h.isDecommissioned = true
			request.Off, request.Force = append(request.Off, s.cluster.GetAcceptor(index).ID), true
		}
	}
	topology := s.cluster.BuildTopology(func(host int32) bool { return o.isMember[host] })
	request.Plan = func(current *placement.Map) (*placement.Map, error) {
		target, _, err := placement.PlanMap(current, topology)
		return target, err
	}
	_, err := reconfig.Apply(o, request)
	return err
}

// LoadMap implements reconfig.Environment.
func (o *operator) LoadMap() (*placement.Map, error) { return o.head, nil }

// CommitMap implements reconfig.Environment.
func (o *operator) CommitMap(next *placement.Map) error {
	if next.PreviousHash != o.hashes[o.head.Version] {
		return reconfig.ErrConflict
	}
	o.setHead(next)
	o.sim.printProgress("-- map version %d: %d acceptors, %d joint cells", next.Version, len(next.Acceptors), len(reconfig.ListJointCells(next)))
	return nil
}

func (o *operator) connectToAcceptor(host int32) *acceptorProcess {
	return o.sim.connectToAcceptor(int32(len(o.sim.hosts)-1), host)
}

// visitAcceptors models one concurrent exchange with each of members.
func (o *operator) visitAcceptors(members []placement.MemberID, visit func(index int, process *acceptorProcess)) error {
	s := o.sim
	if err := o.Sleep(s.getExchangeDuration()); err != nil {
		return err
	}
	remaining := 2 * diskWriteDuration
	for index, host := range s.cluster.ListMemberHosts(members) {
		if process := o.connectToAcceptor(host); process != nil {
			visit(index, process)
		} else {
			remaining = exchangeTimeout
		}
	}
	return o.Sleep(remaining)
}

// QueryAcceptors implements reconfig.Environment.
func (o *operator) QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]reconfig.Report, error) {
	members := listAcceptorIDs(acceptors)
	reports := map[placement.MemberID]reconfig.Report{}
	err := o.visitAcceptors(members, func(index int, process *acceptorProcess) { reports[members[index]] = process.buildReport() })
	return reports, err
}

// PushMap implements reconfig.Environment.
func (o *operator) PushMap(m *placement.Map, targets []reconfig.PushTarget) error {
	return o.visitAcceptors(listTargetIDs(targets), func(index int, process *acceptorProcess) {
		if process.incarnation == targets[index].Incarnation {
			o.sim.fail(process.catchUp.ObservePush(m))
			process.applyCatchUp()
		}
	})
}

func listAcceptorIDs(acceptors []placement.Acceptor) []placement.MemberID {
	members := make([]placement.MemberID, len(acceptors))
	for index := range acceptors {
		members[index] = acceptors[index].ID
	}
	return members
}

func listTargetIDs(targets []reconfig.PushTarget) []placement.MemberID {
	members := make([]placement.MemberID, len(targets))
	for index := range targets {
		members[index] = targets[index].Acceptor.ID
	}
	return members
}

// Sleep implements reconfig.Environment, on a clock that is 1% fast: the worst case for a wait.
func (o *operator) Sleep(duration time.Duration) error {
	if !o.wait(duration*100/101 + 1) {
		return errRunEnded
	}
	return nil
}

// ReportProgress implements reconfig.Environment.
func (*operator) ReportProgress(reconfig.Progress) {}
