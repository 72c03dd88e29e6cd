package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

const counterFormat = 1

// position orders the writes of a volume. Sequence counts those of the term with Token from 1.
type position struct {
	Token    uint64 `json:"token"`
	Sequence uint64 `json:"sequence"`
}

func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.Token, other.Token), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

func (p *position) raiseTo(other position) {
	if p.isBefore(other) {
		*p = other
	}
}

// writeCounter reveals that a copy has returned to an earlier state within one generation, as by the rollback to a snapshot.
type writeCounter struct {
	// Begun is the last write that this copy has begun. A primary raises it before it sends the write. A secondary does so
	// after the write, so that a snapshot with the counter also has the data.
	Begun position `json:"begun"`
	// Acknowledged is the last write that this copy knows to be acknowledged.
	Acknowledged position `json:"acknowledged"`
	// PrimaryToken is the token of the last term in which this copy has raised Begun as the primary.
	PrimaryToken uint64 `json:"primary_token"`
	// CheckpointCount is the number of checkpoints that this copy has applied. A resynchronization changes the data without a
	// write, so the positions do not reveal a snapshot from before its end.
	CheckpointCount uint64 `json:"-"`
}

// isBehind reports whether witness has a write that the copy with c must have begun, if that copy is current.
func (c writeCounter) isBehind(witness writeCounter) bool {
	wasSender := c.PrimaryToken == witness.Begun.Token
	hasLostAcknowledgment := c.PrimaryToken == witness.Acknowledged.Token && c.Acknowledged.isBefore(witness.Acknowledged)
	return c.Begun.isBefore(witness.Acknowledged) || wasSender && c.Begun.isBefore(witness.Begun) || hasLostAcknowledgment
}

// getLastWrite returns the last write that the copy with c is known to have finished.
func (c writeCounter) getLastWrite() position {
	if c.PrimaryToken == c.Begun.Token {
		return c.Acknowledged
	}
	return c.Begun
}

// counterRecord is the content of a counterFile, in little-endian byte order.
type counterRecord struct {
	Format uint64
	Value  writeCounter
}

// counterFile is a writeCounter beside the data. It is never synced, so a power loss can lower it. The copy then
// waits for a resynchronization by the witness, which is safe.
type counterFile struct {
	file *os.File
	// mutex orders the writes of file. A reader of value does not wait for the disk.
	mutex sync.Mutex
	value atomic.Pointer[writeCounter]
}

func openCounterFile(directory *os.File) (*counterFile, error) {
	file, err := atomicfile.OpenInDirectory(directory, counterFileName, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	f := &counterFile{file: file}
	var record counterRecord
	f.value.Store(&record.Value)
	switch err = binary.Read(file, binary.LittleEndian, &record); {
	case record.Format > counterFormat:
		err = fmt.Errorf("replica: %s has format %d, expected %d", file.Name(), record.Format, counterFormat)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		err = f.raiseTo(writeCounter{}) // This allocates the block, which a full file system would refuse to a later write.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

func (f *counterFile) getValue() writeCounter { return *f.value.Load() }

// raiseTo raises each field that is lower than that of floor.
func (f *counterFile) raiseTo(floor writeCounter) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	value := f.getValue()
	value.Begun.raiseTo(floor.Begun)
	value.Acknowledged.raiseTo(floor.Acknowledged)
	value.PrimaryToken = max(value.PrimaryToken, floor.PrimaryToken)
	value.CheckpointCount = max(value.CheckpointCount, floor.CheckpointCount)
	err := binary.Write(io.NewOffsetWriter(f.file, 0), binary.LittleEndian, counterRecord{counterFormat, value})
	if err == nil {
		f.value.Store(&value)
	}
	return err
}

// writeBack starts to send the file to the disk, without a cache flush, which the next fsync of any file there supplies.
// A failure costs at most a full resynchronization after a power loss; see checkCounter.
func (f *counterFile) writeBack() {
	_ = unix.SyncFileRange(int(f.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
