// Package node is a child process of volease-bench in process mode: one acceptor, one storage
// server, or one group of VMs.
//
// Servers and VMs use only the public API of package volease, and record what it returns in
// the history. Faults reach a node through its platform.Platform and through signals.
//
// The launcher starts a node with a stream socket as ControlDescriptor and the shared state as
// StateDescriptor. It sends one Spec and then Commands; the node sends Reports. All are gob
// values. Both ends are the same executable, whose version sharedstate.Open checks. A node
// exits when the socket is closed.
package node

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// The descriptors that a node inherits.
const (
	ControlDescriptor = 3
	StateDescriptor   = 4
)

// Spec is the configuration of one process.
type Spec struct {
	Host           int32
	Role           history.Role
	Name, Location string
	Address        netip.AddrPort
	// Seed differs between the processes of a host, and between restarts.
	Seed uint64

	OutputDirectory   string
	ClusterPublicKey  string
	KeyringFile       string
	MapFile           string
	SoleWriterFile    string
	StateDirectory    string
	HasEphemeralState bool
	Acceptors         []string

	// HasGenerations makes a server compete only with the copies that a CopyCommand gives it.
	HasGenerations bool
	// SendsMarkers turns on causalFilter, for a server or an acceptor in a run across machines.
	SendsMarkers bool

	RoundTrips    netfault.RoundTrips
	RenewInterval time.Duration
	// FailoverTimeout is 0 except for a server with fast failover.
	FailoverTimeout time.Duration
	Lookups         scenario.Lookups
	// VMShare and PodVolumes are the arguments of package lookupload for the VMs of Pod.
	Pod        int
	VMShare    float64
	PodVolumes []int32
}

// Replica is a server's state for one volume.
type Replica struct {
	director.Replica
	// ID is the text of the volume's ID.
	ID string
}

// Command is one instruction of the launcher. A command without fields only wakes the node,
// which then reads the shared state and checks its leases.
type Command struct {
	Replicas []Replica
	HandOver *HandOver
	// Rebalance has the requests of director.Rebalance.
	Rebalance *handover.RebalancePlan
	Copies    *CopyCommand
	// WatchVolumes are added to the volumes that a VM process watches.
	WatchVolumes []int32
	// StartedWaits is director.WaitForHolders, and RelaxedWaits is director.AcceptAnyHolder.
	StartedWaits, RelaxedWaits []director.HolderWait
	// Datagram is delivered to the node as if it had just arrived.
	Datagram *Datagram
}

// HandOver is director.HandOver.
type HandOver struct {
	Volumes    []int32
	HeldBefore history.Time
	// Target is the name of the server to transfer to, or empty.
	Target  string
	IsDrain bool
}

// Report is one message to the launcher.
type Report struct {
	// IsReady means that the node has bound its sockets.
	IsReady bool
	Copy    *CopyReport
	// Datagram is to be stored by the launcher until it is due.
	Datagram *Datagram
}

// Datagram is a datagram that stays in the network for so long that its sender or its
// receiver may restart.
type Datagram struct {
	Class    transport.Class
	From, To netip.AddrPort
	Payload  []byte
	DueAt    history.Time
}
