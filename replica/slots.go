package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// A stored file has two slots of equal size. One has a record in each of its halves, and the other is blank. An update writes
// the blank slot, syncs the file, and then blanks the other. That takes one sync, and no change of the file system's journal.
// A torn write leaves the previous record. So can a power loss just after the sync, and the second half then keeps a damaged
// sector from passing for a torn write.
const (
	slotCount = 2
	// slotAlignment keeps the halves in separate disk blocks.
	slotAlignment = instanceCount * fileBlockSize
)

// syncMode tells whether a value must be durable when its update returns.
type syncMode int

const (
	syncNow syncMode = iota
	// syncLater keeps the previous record, to which the file may return until its next update.
	syncLater
)

type slotRecord struct {
	versionedFile[json.RawMessage]
	// Sequence tells which record is later, if an update was interrupted before it blanked the other.
	Sequence uint64   `json:"sequence"`
	Mode     syncMode `json:"mode,omitzero"`
	// Checksum covers the size of the file, to reveal a truncation.
	Checksum *uint32 `json:"crc32c,omitzero"`
	// SingleChecksum replaces Checksum in a file of d0ca6e42, which has one record in the whole slot.
	SingleChecksum *uint32 `json:"checksum,omitzero"`
	// slotIndex is set by decodeSlots.
	slotIndex int
}

func (r slotRecord) formatContent() []byte {
	return fmt.Appendf(nil, "%d %d %d %s", r.Format, r.Sequence, r.Mode, r.Value)
}

func (r slotRecord) computeChecksum(fileSize int) uint32 {
	return crc32.Checksum(fmt.Appendf(r.formatContent(), " %d", fileSize), checksumTable)
}

// encodeSlot returns errNoBlankSlot if r does not fit into a file of fileSize bytes.
func encodeSlot(r slotRecord, fileSize int) ([]byte, error) {
	r.Checksum = new(r.computeChecksum(fileSize))
	record, err := json.Marshal(r)
	size := fileSize / slotCount / instanceCount
	if err != nil || len(record) >= size {
		return nil, cmp.Or(err, errNoBlankSlot)
	}
	return bytes.Repeat(padRecord(record, size), instanceCount), nil
}

// padRecord appends blanks up to size, which must exceed the length of record.
func padRecord(record []byte, size int) []byte {
	return slices.Concat(record, bytes.Repeat([]byte{' '}, size-len(record)-1), []byte{'\n'})
}

// encodeSlots returns a new file with content, and with room for its growth.
func encodeSlots(content versionedFile[json.RawMessage]) ([]byte, error) {
	size := slotCount * slotAlignment * (1 + 2*len(content.Value)/fileBlockSize)
	slot, err := encodeSlot(slotRecord{versionedFile: content}, size)
	return padRecord(slot, size), err
}

// decodeSlots returns the intact records in data, the latest first. A slot can contribute one for each half.
func decodeSlots(data []byte) []slotRecord {
	return decodeParts(data, slotCount*instanceCount, func(r slotRecord) bool {
		return r.Checksum != nil && *r.Checksum == r.computeChecksum(len(data))
	})
}

func decodeParts(data []byte, partCount int, isIntact func(slotRecord) bool) (records []slotRecord) {
	for index := range partCount {
		r, size := slotRecord{slotIndex: index * slotCount / partCount}, len(data)/partCount
		if json.Unmarshal(bytes.TrimSpace(data[index*size:][:size]), &r) == nil && isIntact(r) {
			records = append(records, r)
		}
	}
	slices.SortFunc(records, func(a, b slotRecord) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return records
}

// decodeEarlierFormats returns the intact records of a file of d0ca6e42, or the content of one of 4ef5e91, which has no checksum.
func decodeEarlierFormats(data []byte) []slotRecord {
	if len(data) < fileBlockSize {
		return decodeParts(data, 1, func(r slotRecord) bool { return r.Checksum == nil && r.SingleChecksum == nil })
	}
	if len(data)%slotAlignment != 0 || bytes.IndexByte(data, 0) >= 0 { // No torn write leaves zeros.
		return nil
	}
	return decodeParts(data, slotCount, func(r slotRecord) bool {
		return r.SingleChecksum != nil && *r.SingleChecksum == crc32.ChecksumIEEE(r.formatContent())
	})
}

// isOneSyncedSlot is false after a failed sync, when either slot may be the only durable one, and after damage.
func isOneSyncedSlot(records []slotRecord) bool {
	return len(records) == instanceCount && records[0].Mode == syncNow &&
		records[0].slotIndex == records[1].slotIndex && records[0].Sequence == records[1].Sequence
}

// errNoBlankSlot means that overwriteSlot has changed nothing, and the file must be replaced.
var errNoBlankSlot = errors.New("the file has no blank slot for the value")

// overwriteSlot stores content in file.
func overwriteSlot(file *os.File, content versionedFile[json.RawMessage], mode syncMode) error {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil || status.Mode&syscall.S_IFMT != syscall.S_IFREG || status.Nlink != 1 {
		return errNoBlankSlot // A hard link may belong to another directory.
	}
	data := make([]byte, status.Size)
	if _, err := io.ReadFull(file, data); err != nil {
		return errNoBlankSlot
	}
	records, size := decodeSlots(data), len(data)/slotCount
	records = slices.DeleteFunc(records, func(r slotRecord) bool { return r.Mode == syncLater })
	if !isOneSyncedSlot(records) {
		return errNoBlankSlot
	}
	previous := records[0]
	slot, err := encodeSlot(slotRecord{versionedFile: content, Sequence: previous.Sequence + 1, Mode: mode}, len(data))
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(slot, int64((1-previous.slotIndex)*size)); err != nil || mode == syncLater {
		return err
	}
	if err := atomicfile.SyncData(file); err != nil {
		return err
	}
	_, err = file.WriteAt(padRecord(nil, size), int64(previous.slotIndex*size))
	return err
}
