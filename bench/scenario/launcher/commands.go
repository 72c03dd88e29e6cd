package launcher

import (
	"errors"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// commandDeliveryTime is the time that a running process is given to apply a command.
const commandDeliveryTime = 50 * time.Millisecond

// Execute implements director.Fleet.
func (l *launcher) Execute(command director.Command) {
	if machine := l.config.Machine; machine != nil {
		if machine.ObserveCommand(&command); machine.isExternal(&command) {
			return
		}
	}
	switch command.Kind {
	case director.AddNetworkRule:
		l.fail(l.state.Rules.Append(command.Rule))
	case director.CreateVolume:
		l.fail(l.createVolume(command))
	case director.DeleteVolume:
		l.liveVolumeCount--
		l.fail(l.state.LookupChanges.Append(&sharedstate.LookupChange{Deleted: &command.Volume}))
	case director.StartSurge:
		surge := &sharedstate.Surge{Start: command.At, Until: command.Until, LookupsPerSecond: command.LookupsPerSecond, Volumes: command.Volumes}
		l.fail(l.state.LookupChanges.Append(&sharedstate.LookupChange{Surge: surge}))
		l.wakeVMs()
	case director.AddHosts, director.RetireHosts:
		l.operator.changeMembers(command.Hosts, command.Kind == director.AddHosts)
	case director.MoveVolumes:
		l.fail(errors.New("the event move needs --mode sim"))
	default:
		if h := l.hosts[command.Host]; h != nil {
			if command.IsOrderedLast {
				startAt := time.Now().Add(commandDeliveryTime)
				h.queue.addTask(func() { time.Sleep(time.Until(startAt)) })
			}
			h.queue.addTask(func() { h.execute(command) })
		}
	}
	l.copies.observeCommand(command)
}

// FindHolder implements director.Fleet.
func (l *launcher) FindHolder(volume int32) int32 { return l.state.GetHolder(volume) }

// GetToken implements director.Fleet.
func (l *launcher) GetToken(volume int32) uint64 { return l.state.GetToken(volume) }

// ListCellMembers implements director.Fleet.
func (l *launcher) ListCellMembers(volume int32) []int32 {
	return l.operator.listCellHosts(l.volumeCells[volume])
}

func (l *launcher) createVolume(command director.Command) error {
	id, reference, err := l.cluster.GenerateVolumeID(command.Volume, scenario.Volume{Name: command.Name, Candidates: command.Hosts})
	if err != nil {
		return err
	}
	if err := l.addVolume(id, reference.Cell); err != nil {
		return err
	}
	created := &sharedstate.CreatedVolume{Volume: command.Volume, Replaces: command.Replaces, Pod: l.layout.Hosts[command.Hosts[0]].Pod}
	return l.state.LookupChanges.Append(&sharedstate.LookupChange{Created: created})
}

// addVolume gives id the next volume index.
func (l *launcher) addVolume(id placement.VolumeID, cell placement.CellID) error {
	volume := len(l.volumeCells)
	l.volumeCells = append(l.volumeCells, int32(cell))
	l.liveVolumeCount++
	l.recorder.RecordVolume(history.VolumeIndex(volume), int32(cell), id.String())
	return l.state.SetVolumeID(int32(volume), id)
}

func (l *launcher) wakeVMs() {
	for _, h := range l.hosts[l.layout.ServerCount:] {
		if h != nil {
			h.queue.addTask(h.wakeChildren)
		}
	}
}
