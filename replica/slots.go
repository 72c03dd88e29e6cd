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

// A stored file has two slots of equal size. One has a record, and the other is blank, so the file is one JSON document.
// An update writes the blank slot, syncs the file, and then blanks the other. That takes one sync, and no change of the file
// system's journal. A torn write leaves the previous record. A damaged record leaves none, so it causes no silent rollback.
const (
	slotCount = 2
	// slotAlignment keeps the slots in separate disk blocks.
	slotAlignment = 4096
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
	Checksum uint32   `json:"checksum"`
	// slotIndex is set by decodeSlots.
	slotIndex int
}

func (r slotRecord) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %s", r.Format, r.Sequence, r.Mode, r.Value))
}

func encodeRecord(content versionedFile[json.RawMessage], sequence uint64, mode syncMode) ([]byte, error) {
	r := slotRecord{versionedFile: content, Sequence: sequence, Mode: mode}
	r.Checksum = r.computeChecksum()
	return json.Marshal(r)
}

// padRecord appends blanks up to size, which must exceed the length of record.
func padRecord(record []byte, size int) []byte {
	return slices.Concat(record, bytes.Repeat([]byte{' '}, size-len(record)-1), []byte{'\n'})
}

// encodeSlots returns a new file with content, and with room for its growth.
func encodeSlots(content versionedFile[json.RawMessage]) ([]byte, error) {
	record, err := encodeRecord(content, 0, syncNow)
	return padRecord(record, slotCount*slotAlignment*(1+2*len(record)/slotAlignment)), err
}

// hasSlots is false for a file of 4ef5e91, which is a versionedFile without blanks.
func hasSlots(data []byte) bool { return len(data) > 0 && len(data)%(slotCount*slotAlignment) == 0 }

// decodeSlots returns the intact records in data, the latest first.
func decodeSlots(data []byte) (records []slotRecord) {
	for index := 0; index < slotCount && hasSlots(data); index++ {
		r, size := slotRecord{slotIndex: index}, len(data)/slotCount
		if json.Unmarshal(bytes.TrimSpace(data[index*size:][:size]), &r) == nil && r.Checksum == r.computeChecksum() {
			records = append(records, r)
		}
	}
	slices.SortFunc(records, func(a, b slotRecord) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return records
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
	if len(records) != 1 { // After a failed sync, either record may be the only durable one.
		return errNoBlankSlot
	}
	previous := records[0]
	record, err := encodeRecord(content, previous.Sequence+1, mode)
	if err != nil || len(record) >= size {
		return errNoBlankSlot
	}
	if _, err := file.WriteAt(padRecord(record, size), int64((1-previous.slotIndex)*size)); err != nil || mode == syncLater {
		return err
	}
	if err := atomicfile.SyncData(file); err != nil {
		return err
	}
	_, err = file.WriteAt(padRecord(nil, size), int64(previous.slotIndex*size))
	return err
}
