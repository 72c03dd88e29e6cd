// Package sharedstate is the memory that the launcher shares with its node processes: host
// clocks, network rules, volume IDs, current holders and traffic counters.
//
// A change takes effect in every process at once and wakes none of them, also while they are
// paused. The memory is anonymous, so it disappears with the last process. The launcher is
// the only writer, except where a method says otherwise. Readers need no lock.
package sharedstate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/lookupload"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Limits. The memory is sparse, so unused capacity costs nothing.
const (
	formatVersion = 1
	// maxCreatedVolumeCount is the number of volumes that a run may add to its initial ones.
	maxCreatedVolumeCount = 1 << 24
	maxLogBytes           = 1 << 30
	sectionAlignment      = 4096
)

type header struct {
	version, hostCount, socketCount, volumeCapacity int64

	timeZero               atomic.Int64
	ruleBytes, lookupBytes atomic.Int64
	idBytes                int64
}

// Socket is the base address of one process.
type Socket struct {
	Address netip.AddrPort
	Host    int32
	Role    history.Role
}

type socketEntry struct {
	key  uint64
	host int32
	role history.Role
}

// State is one process's mapping of the shared memory. The mapping lasts until the process exits.
type State struct {
	header    *header
	hosts     []Host
	locations []netfault.Location
	sockets   []socketEntry // sorted by key
	volumes   []volumeEntry
	holders   []atomic.Int64
	tokens    []atomic.Uint64
	ids       []byte

	// Rules holds the network rules, for every process.
	Rules Log[netfault.Rule]
	// LookupChanges holds the changes of the lookup workload, for VM processes.
	LookupChanges Log[LookupChange]
}

// Create returns a new State and the file that a child process passes to Open. All socket
// addresses must be IPv4.
func Create(locations []netfault.Location, sockets []Socket, initialVolumeCount int) (*State, *os.File, error) {
	descriptor, err := unix.MemfdCreate("volease-bench", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "shared state")
	sizes := header{
		version: formatVersion, hostCount: int64(len(locations)), socketCount: int64(len(sockets)),
		volumeCapacity: int64(initialVolumeCount + maxCreatedVolumeCount),
	}
	state := &State{}
	err = file.Truncate(state.assignSections(nil, &sizes))
	if err == nil {
		_, err = file.Write(unsafe.Slice((*byte)(unsafe.Pointer(&sizes)), unsafe.Sizeof(sizes)))
	}
	if err == nil {
		state, err = Open(file)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("create the shared state: %w", err), file.Close())
	}
	copy(state.locations, locations)
	for index, socket := range sockets {
		state.sockets[index] = socketEntry{encodeAddress(socket.Address), socket.Host, socket.Role}
	}
	slices.SortFunc(state.sockets, func(a, b socketEntry) int { return cmp.Compare(a.key, b.key) })
	return state, file, nil
}

// Open maps the file that Create returned.
func Open(file *os.File) (*State, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	state := &State{header: (*header)(unsafe.Pointer(unsafe.SliceData(data)))}
	if state.header.version != formatVersion {
		return nil, fmt.Errorf("shared state has version %d, expected %d", state.header.version, formatVersion)
	}
	state.assignSections(data, state.header)
	return state, nil
}

// assignSections points the slices of s into data, unless that is nil, and returns the total size.
func (s *State) assignSections(data []byte, sizes *header) int64 {
	offset := int64(sectionAlignment)
	s.hosts = takeSection[Host](data, &offset, sizes.hostCount)
	s.locations = takeSection[netfault.Location](data, &offset, sizes.hostCount)
	s.sockets = takeSection[socketEntry](data, &offset, sizes.socketCount)
	s.Rules = Log[netfault.Rule]{takeSection[byte](data, &offset, maxLogBytes), &sizes.ruleBytes}
	s.LookupChanges = Log[LookupChange]{takeSection[byte](data, &offset, maxLogBytes), &sizes.lookupBytes}
	s.volumes = takeSection[volumeEntry](data, &offset, lookupload.MissingIDCount+sizes.volumeCapacity)
	s.holders = takeSection[atomic.Int64](data, &offset, sizes.volumeCapacity)
	s.tokens = takeSection[atomic.Uint64](data, &offset, sizes.volumeCapacity)
	s.ids = takeSection[byte](data, &offset, (lookupload.MissingIDCount+sizes.volumeCapacity)*int64(placement.MaxVolumeIDLength))
	return offset
}

func takeSection[T any](data []byte, offset *int64, count int64) []T {
	var element T
	start := *offset
	*offset += (count*int64(unsafe.Sizeof(element)) + sectionAlignment - 1) / sectionAlignment * sectionAlignment
	if data == nil {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[start])), count)
}

// GetHost returns the state of one host.
func (s *State) GetHost(host int32) *Host { return &s.hosts[host] }

// GetLocations returns the location of each host.
func (s *State) GetLocations() []netfault.Location { return s.locations }

// SetTimeZero sets the scenario's time 0 on the reference clock.
func (s *State) SetTimeZero(at history.Time) { s.header.timeZero.Store(int64(at)) }

// GetTimeZero returns the scenario's time 0, or 0 before it is known.
func (s *State) GetTimeZero() history.Time { return history.Time(s.header.timeZero.Load()) }

// FindSocket returns the process with the given base address.
func (s *State) FindSocket(address netip.AddrPort) (Socket, bool) {
	if !address.Addr().Is4() {
		return Socket{}, false
	}
	index, isFound := slices.BinarySearchFunc(s.sockets, encodeAddress(address), func(entry socketEntry, key uint64) int {
		return cmp.Compare(entry.key, key)
	})
	if !isFound {
		return Socket{}, false
	}
	return Socket{address, s.sockets[index].host, s.sockets[index].role}, true
}

func encodeAddress(address netip.AddrPort) uint64 {
	octets := address.Addr().As4()
	return uint64(binary.BigEndian.Uint32(octets[:]))<<16 | uint64(address.Port())
}
