package director

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// NoHost and NoVolume are the indexes that name no host and no volume.
const (
	NoHost   int32 = -1
	NoVolume int32 = -1
)

// Fleet is the system under test as a mode presents it to the Director. Hosts and volumes
// are named by their indexes in the generated layout.
type Fleet interface {
	// Execute carries out command without waiting for its effects. Commands for one host
	// take effect in order; a paused host carries out its commands when it resumes. The
	// Fleet may keep the slices in command, but must not modify them.
	Execute(command Command)
	// FindHolder returns the server that holds volume now, or NoHost. It is called only for
	// the sets and events that the schema defines in terms of the holder, and for HolderWaits.
	FindHolder(volume int32) int32
	// GetToken returns the token of the holder that FindHolder has found.
	GetToken(volume int32) uint64
	// ListCellMembers returns the hosts of the acceptors in the cell of volume. It may be
	// called for every volume, so it should return a cached slice.
	ListCellMembers(volume int32) []int32
}

// CommandKind selects the fields of a Command that apply.
type CommandKind uint8

// Commands for the one host in Command.Host. StartHost is sent only to a host that is
// stopped and not paused. StopHost, SetReplicas, HandOver, Rebalance and the commands for VMs are sent only to a
// host that is started. All others may be sent in any state, and also apply to later
// processes of the host.
const (
	// StartHost starts the host's server or VM process, and its acceptor if it has one. The
	// server begins with Replicas, and a VM host watches Volumes. WipesDisk empties the state
	// directory first. IsPowerCycle restarts the monotonic clocks. With ProvesExit, the server
	// releases the leases of its predecessor.
	StartHost CommandKind = iota + 1
	// StopHost kills the host's processes. With IsPowerCycle, connections time out instead
	// of being refused. The host may be paused.
	StopHost
	// PauseHost freezes the host's processes, and with StopsClock all of its clocks. It is
	// sent again when overlapping pauses change StopsClock.
	PauseHost
	// ResumeHost ends PauseHost.
	ResumeHost
	// LimitCPU limits the host to Cores. 0 removes the limit.
	LimitCPU
	// SetClockRate sets the rate error of the host's clocks to PPM.
	SetClockRate
	// StepWallClock adds Step to the host's wall clock.
	StepWallClock
	// SetReplicas changes the server's state for each volume in Replicas. The server records
	// its own candidacies in the history.
	SetReplicas
	// HandOver applies to each of Volumes that the server has held since before At. The
	// server releases the lease and asks for it again, with MinRankAfterHandOver. If Target is not NoHost, it first
	// tries a transfer to that server. It ignores the other volumes. With IsDrain, the product's drain releases the
	// leases instead, and keeps those without a standby.
	HandOver
	// WatchVolumes makes a VM host watch Volumes from now on and record the observations.
	// These volumes may lose their holder to a fault, and the observations measure the freeze.
	WatchVolumes
	// WaitForHolders makes a VM host start Waits, in place of its earlier ones for those volumes, and record their results.
	WaitForHolders
	// AcceptAnyHolder follows WaitForHolders when the fault has ended. Those of Waits that are still open then also accept the old holder.
	AcceptAnyHolder
	// Rebalance makes a server run the product's rebalance for the whole fleet, and record a RebalanceTally.
	Rebalance
)

// Commands for the whole fleet.
const (
	// AddNetworkRule passes Rule to every netfault.Model. The rule ends by itself.
	AddNetworkRule CommandKind = iota + 32
	// CreateVolume generates the ID of Volume from Name and the locations of Hosts, which are
	// its replicas in rank order. Volume is the next unused index. If Replaces is not
	// NoVolume, VMs look up the new volume instead of that one. SetReplicas commands follow.
	CreateVolume
	// DeleteVolume makes VMs stop looking up Volume. SetReplicas commands precede it.
	DeleteVolume
	// StartSurge adds LookupsPerSecond VM lookups, in total, on Volumes until Until. Nil
	// Volumes means the scenario's ordinary distribution over all volumes.
	StartSurge
	// AddHosts adds the acceptors of Hosts to the cluster map, with the product's own
	// procedure. StartHost commands for Hosts follow.
	AddHosts
	// RetireHosts removes the acceptors of Hosts from the cluster map, with the product's own
	// procedure. Their replicas have already been moved. When the change is complete, the
	// Fleet calls Director.FinishRetirement, which stops the hosts.
	RetireHosts
	// MoveVolumes moves Volumes to the cells of the pod in Name, with the product's own procedure.
	MoveVolumes
)

// ReplicaState is what a server does about one volume.
type ReplicaState uint8

// The replica states. In every state except ReplicaRemoved, a server that does not hold the
// lease watches the volume.
const (
	// ReplicaAsking holds the lease or asks for it, again after every term.
	ReplicaAsking ReplicaState = iota + 1
	// ReplicaIdle releases the lease if it is held, and does not ask for it.
	ReplicaIdle
	// ReplicaAbandoned ends the term without a release, and does not ask for the lease.
	ReplicaAbandoned
	// ReplicaRemoved releases the lease if it is held, and forgets the volume.
	ReplicaRemoved
)

// MinRankAfterHandOver is the least rank of a server that has released a volume. Unlike rank 0,
// it leaves time for a replica that has not yet registered as a standby.
const MinRankAfterHandOver = 1

// Replica is one server's state for one volume.
type Replica struct {
	Volume int32
	State  ReplicaState
	// Rank is the candidate's rank in Acquire: 0 for the first primary.
	Rank uint8
}

// Command is one primitive step of a scenario. It is serializable. Each CommandKind names
// the fields that it uses.
type Command struct {
	Kind CommandKind
	// At is the scheduled time on the reference clock, from time 0.
	At time.Duration
	// Host is NoHost in commands for the whole fleet.
	Host int32

	// IsOrderedLast asks that the earlier commands for other hosts take effect first.
	IsOrderedLast bool

	Replicas     []Replica
	ProvesExit   bool
	WipesDisk    bool
	IsPowerCycle bool
	StopsClock   bool
	Cores        float64
	PPM          float64
	Step         time.Duration

	Volumes []int32
	Target  int32
	IsDrain bool
	Waits   []HolderWait

	Rule *netfault.Rule

	Volume   int32
	Name     string
	Hosts    []int32
	Replaces int32

	LookupsPerSecond float64
	Until            time.Duration
}
