package sim

import (
	"fmt"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Execute implements director.Fleet.
func (s *simulation) Execute(command director.Command) {
	if command.Host != director.NoHost {
		s.hosts[command.Host].execute(command)
		return
	}
	switch command.Kind {
	case director.AddNetworkRule:
		rule := *command.Rule
		rule.Start, rule.End = rule.Start+s.origin, min(rule.End+s.origin, director.Never)
		s.network.AddRule(s.world.Now(), &rule)
	case director.CreateVolume:
		s.volumes, s.holders = append(s.volumes, placement.VolumeRef{}), append(s.holders, director.NoHost)
		s.fail(s.declareVolume(s.recorders[0], command.Volume, scenario.Volume{Name: command.Name, Candidates: command.Hosts}))
		s.addStore(command.Hosts)
		for pod, catalog := range s.catalogs {
			catalog.AddVolume(command.Volume, command.Replaces, s.layout.Hosts[command.Hosts[0]].Pod == pod)
		}
	case director.DeleteVolume:
		for _, catalog := range s.catalogs {
			catalog.DeleteVolume(command.Volume)
		}
	case director.StartSurge:
		s.throughput.observeSurge(s.world.Now()-s.origin, command.Until)
		s.surges = append(s.surges, command)
		for _, h := range s.hosts[s.layout.ServerCount:] {
			if h.vms != nil {
				h.vms.addSurge(command)
			}
		}
	case director.AddHosts, director.RetireHosts:
		s.operator.addChange(change{hosts: command.Hosts, isRetirement: command.Kind == director.RetireHosts})
	case director.MoveVolumes:
		s.operator.addChange(change{volumes: command.Volumes, pod: command.Name})
	default:
		s.fail(fmt.Errorf("the simulator cannot carry out command kind %d", command.Kind))
	}
}

func (h *host) execute(command director.Command) {
	switch command.Kind {
	case director.StartHost:
		h.start(command)
	case director.StopHost:
		h.stop()
	case director.PauseHost:
		h.machine.Pause(command.StopsClock)
		h.recordClock()
	case director.ResumeHost:
		h.machine.Resume()
		h.recordClock()
		if h.server != nil {
			h.server.writeAll(h.machine.Now())
		}
	case director.LimitCPU:
		h.machine.LimitCPU(command.Cores)
	case director.SetClockRate:
		h.machine.SetClockRate(command.PPM)
		h.recordClock()
	case director.StepWallClock:
		h.wallOffset += command.Step
	case director.SetReplicas:
		h.server.submitReplicas(command.Replicas)
	case director.HandOver:
		h.server.submitHandOver(command)
	case director.Rebalance:
		h.server.submitRebalance()
	case director.WatchVolumes:
		h.vms.submitWatches(command.Volumes)
	case director.WaitForHolders:
		h.vms.submitWaits(command.Waits)
	case director.AcceptAnyHolder:
		h.vms.submitAcceptance(command.Waits)
	default:
		h.sim.fail(fmt.Errorf("the simulator cannot carry out command kind %d", command.Kind))
	}
}

// FindHolder implements director.Fleet.
func (s *simulation) FindHolder(volume int32) int32 {
	holder := s.holders[volume]
	if holder == director.NoHost || s.hosts[holder].server == nil || !s.hosts[holder].server.isHolding(volume) {
		return director.NoHost
	}
	return holder
}

// GetToken implements director.Fleet.
func (s *simulation) GetToken(volume int32) uint64 {
	return s.hosts[s.holders[volume]].server.replicas[volume].claim.Token()
}

// ListCellMembers implements director.Fleet.
func (s *simulation) ListCellMembers(volume int32) []int32 {
	return s.operator.cellHosts[s.operator.head.FindCell(s.volumes[volume])]
}
