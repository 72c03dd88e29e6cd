package sharedstate

import (
	"fmt"
	"unsafe"

	"github.com/jinhae-cloud/volease/bench/scenario/lookupload"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// NoHost is the holder of a volume without one.
const NoHost int32 = -1

// volumeEntry locates the text of an ID in State.ids.
type volumeEntry struct{ offset, length int64 }

// SetVolumeID stores the ID of a volume before any node learns of that volume. The negative
// indexes down to -lookupload.MissingIDCount name IDs that do not exist.
func (s *State) SetVolumeID(volume int32, id placement.VolumeID) error {
	if int(volume) >= len(s.holders) {
		return fmt.Errorf("the scenario creates more than the limit of %d volumes", maxCreatedVolumeCount)
	}
	length := int64(copy(s.ids[s.header.idBytes:], id.String()))
	s.volumes[lookupload.MissingIDCount+volume] = volumeEntry{s.header.idBytes, length}
	s.header.idBytes += length
	return nil
}

// GetVolumeID returns the text of a volume's ID.
func (s *State) GetVolumeID(volume int32) string {
	entry := s.volumes[lookupload.MissingIDCount+volume]
	return unsafe.String(&s.ids[entry.offset], entry.length)
}

// SetHolder records that host holds volume. The holder calls it.
func (s *State) SetHolder(volume, host int32) { s.holders[volume].Store(s.encodeHolder(host)) }

// SetToken records the token of a new term of volume. The holder calls it before SetHolder.
func (s *State) SetToken(volume int32, token uint64) { s.tokens[volume].Store(token) }

// GetToken returns the argument of the last SetToken.
func (s *State) GetToken(volume int32) uint64 { return s.tokens[volume].Load() }

// ClearHolder undoes SetHolder, unless another host has become the holder. The holder calls it.
func (s *State) ClearHolder(volume, host int32) {
	s.holders[volume].CompareAndSwap(s.encodeHolder(host), 0)
}

// GetHolder returns the running server that last announced a term of volume and not its end, or NoHost.
func (s *State) GetHolder(volume int32) int32 {
	encoded := s.holders[volume].Load()
	if host := int32(encoded) - 1; host != NoHost && encoded == s.encodeHolder(host) {
		return host
	}
	return NoHost
}

// encodeHolder includes the host's stop count, so that Host.EndTerms invalidates the value.
func (s *State) encodeHolder(host int32) int64 {
	return int64(s.hosts[host].stopCount.Load())<<32 | int64(host+1)
}
