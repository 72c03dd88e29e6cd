package launcher

import (
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/bench/scenario/node"
)

// buildSpec returns the configuration of a host's process number startCount. Any goroutine may call it.
func (l *launcher) buildSpec(index int32, role history.Role, startCount uint64) node.Spec {
	s, host := l.layout.Scenario, &l.layout.Hosts[index]
	spec := node.Spec{
		HasGenerations: l.layout.Scenario.Volumes.HasGenerations,
		Host:           index, Role: role, Name: host.Name, Location: host.Location, Address: l.getAddress(index, role),
		Seed:            scenario.NewRandom(s.Seed, "process", uint64(index)<<32|startCount).Uint64(),
		OutputDirectory: l.config.OutputDirectory, ClusterPublicKey: l.cluster.PublicKey.String(),
		KeyringFile: l.files.getMemberKeyringPath(), MapFile: l.files.getClientMapPath(index), Acceptors: cluster.ListSeeds(l.operator.getMap(), host.Location),
		RoundTrips: l.roundTrips, RenewInterval: s.Timing.Renew.Duration(), Lookups: s.Lookups,
		SendsMarkers: l.config.Machine != nil && (role == history.RoleServer || role == history.RoleAcceptor),
	}
	switch role {
	case history.RoleAcceptor:
		spec.Name, spec.StateDirectory = l.cluster.GetAcceptor(index).Name, l.getStateDirectory(index)
		spec.HasEphemeralState = l.hasEphemeralState
	case history.RoleVM:
		spec.KeyringFile = l.files.getReaderKeyringPath(index)
		spec.Pod, spec.PodVolumes = host.Pod, l.podVolumes[host.Pod]
		spec.VMShare = float64(host.VMCount) / float64(s.Topology.VMCount)
	case history.RoleServer:
		spec.FailoverTimeout = s.Timing.FailoverTimeout.Duration()
		if s.HasProvenExits() {
			spec.SoleWriterFile = l.files.getOwnerPath(index)
		}
	}
	return spec
}
