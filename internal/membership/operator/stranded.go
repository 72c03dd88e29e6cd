package operator

import (
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// monitoringEnvironment is an environment that implements reconfig.HolderMonitor.
type monitoringEnvironment struct{ *environment }

var _ reconfig.HolderMonitor = monitoringEnvironment{}

// addHolderMonitor returns e, as a reconfig.HolderMonitor if ChecksLeasePaths is set.
func (e *environment) addHolderMonitor() reconfig.Environment {
	if e.ChecksLeasePaths {
		return monitoringEnvironment{e}
	}
	return e
}

func (monitoringEnvironment) GetTime() clock.Instant { return clock.NewAcceptorClock().Now() }

func (e monitoringEnvironment) SurveyServers(acceptors []placement.Acceptor) map[placement.MemberID]reconfig.ProcessStates {
	results := control.CallEach(acceptors, func(acceptor placement.Acceptor) (control.Census, error) {
		return e.client.GetCensus(e.ctx, acceptor)
	})
	censuses := map[placement.MemberID]reconfig.ProcessStates{}
	for index, result := range results {
		if result.Err != nil {
			continue
		}
		states := reconfig.ProcessStates{}
		for name, server := range result.Value {
			for id, process := range server.Processes {
				states[reconfig.Process{Server: name, ID: uint64(id)}] = reconfig.ProcessState(process)
			}
		}
		censuses[acceptors[index].ID] = states
	}
	return censuses
}
