// Package workload applies the same load to every lease service, and measures it. A run is
// a sequence of phases on one cluster. The storage servers are simulated in the calling process,
// unless the system is a ClientLister. CPU figures are the sum of the clients and the cluster.
//
// Volumes and servers are indexes. Volume v starts on server v / VolumesPerServer.
package workload

import (
	"context"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
)

// Parameters describes the size and the timing of a run.
type Parameters struct {
	ServerCount      int
	VolumesPerServer int
	// FailingServerCount is the number of servers that the takeover and freeze phases stop.
	FailingServerCount int
	// ChurnVolumeCount is the number of further volumes that the churn phase creates.
	ChurnVolumeCount int
	LeaseDuration    time.Duration
	RenewInterval    time.Duration
	// Duration is the length of each steady measurement.
	Duration time.Duration
}

// CountHeldVolumes returns the number of volumes that the acquire phase loads.
func (p Parameters) CountHeldVolumes() int { return p.ServerCount * p.VolumesPerServer }

// CountAllVolumes returns the number of volume indexes in use.
func (p Parameters) CountAllVolumes() int { return p.CountHeldVolumes() + p.ChurnVolumeCount }

// Environment is what a system needs to start.
type Environment struct {
	Parameters
	// Ledger receives every grant.
	Ledger *ledger.Ledger
	// Directory is an empty directory for the cluster's files.
	Directory string
	// ServerCPUList is where the cluster's processes run, in the syntax of taskset.
	ServerCPUList string
	// AcceptorCount is the size of a volease cluster, which is one pod.
	AcceptorCount int
	// Fail aborts the run from any goroutine.
	Fail context.CancelCauseFunc
}

// System is a running cluster with its clients. Held leases are renewed in the background.
// Methods are safe for concurrent use, and report errors through Environment.Fail.
type System interface {
	// ListProcessIDs returns the cluster's processes.
	ListProcessIDs() []int
	// Acquire starts to acquire volumes that have no holder.
	Acquire(server int, volumes []int)
	// Close stops the clients and the cluster.
	Close()
}

// ClientLister is a System whose servers are processes of their own.
type ClientLister interface {
	ListClientProcessIDs() []int
}

// StandbySystem is a System that also has standbys.
type StandbySystem interface {
	System
	// AddStandbys makes server wait for the end of the current terms of volumes.
	AddStandbys(server int, volumes []int)
}

// FailoverSystem is a StandbySystem with lookups, whose standbys acquire a volume when its term ends.
type FailoverSystem interface {
	StandbySystem
	// Release starts to release volumes, and records that in the ledger.
	Release(volumes []int)
	// StopServer ends all activity of server without releasing anything.
	StopServer(server int)
	// Lookup starts a linearizable read of the holder of volume. It calls done, which must
	// not block, with the holder or ledger.NoServer.
	Lookup(volume int, done func(server int))
}

// AdaptiveSystem is a System whose servers give up fast failover for a time after an overload, such as the acquire phase.
type AdaptiveSystem interface {
	// CountDegradedServers returns the number of servers that have not yet returned to fast failover.
	CountDegradedServers() int
}
