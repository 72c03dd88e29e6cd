package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Recommit commits and pushes a version with the content of the newest one. It neither starts nor ends a change.
// off is Request.Off, which the commit needs if no cell has a majority (C1).
func Recommit(environment Environment, off []placement.MemberID) (Result, error) {
	p, err := startProcedure(environment, Request{Off: off})
	if err != nil {
		return Result{}, err
	}
	p.startsNoChange = true
	if err := p.waitForOutdatedServers(); err != nil {
		return Result{}, err
	}
	if err := p.commit(p.head.DeriveNext(func(*placement.Map) {})); err != nil {
		return Result{}, err
	}
	result, err := p.pushOnce()
	result.IsChanged = true
	return result, err
}

// waitForOutdatedServers lets the servers fetch the version that ended the last change, because one that does not trust the
// signer of the next version cannot do so later. It waits for at most a lease duration, which no lease of an earlier configuration outlasts.
func (p *procedure) waitForOutdatedServers() error {
	monitor, found := p.environment.(HolderMonitor)
	changeVersion := findLastChangeVersion(p.head)
	if !found || changeVersion == 1 || len(ListChangingCells(p.head)) > 0 {
		return nil
	}
	if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
		return err
	}
	for deadline := monitor.GetTime().Add(p.head.Timing.LeaseDuration); monitor.GetTime() < deadline; {
		servers := listOutdatedServers(monitor.SurveyServers(p.reports.selectAnswering(p.head.Acceptors)), changeVersion)
		if len(servers) == 0 {
			break
		}
		p.environment.ReportProgress(Progress{Step: StepVerify, Version: p.head.Version, CellCount: len(p.head.Cells), Servers: servers})
		if err := p.environment.Sleep(pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// listOutdatedServers returns the servers with a process that needs a quorum, and has confirmed minVersion to no acceptor.
func listOutdatedServers(censuses map[placement.MemberID]ProcessStates, minVersion uint64) []string {
	merged := ProcessStates{}
	for _, census := range censuses {
		for process, state := range census {
			previous := merged[process]
			merged[process] = ProcessState{
				ConfirmedVersion: max(previous.ConfirmedVersion, state.ConfirmedVersion), NeedsQuorum: previous.NeedsQuorum || state.NeedsQuorum,
			}
		}
	}
	var servers []string
	for process, state := range merged {
		if state.NeedsQuorum && state.ConfirmedVersion < minVersion {
			servers = append(servers, process.Server)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}
