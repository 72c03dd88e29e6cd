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

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// A counter file has a counterRecord in each of three blocks. The first gets every change, the second only those of syncFloor,
// and the third those of syncBegun. If counterFile.isComplete is set, the byte 1 and counterState.inherited follow each record.
const (
	uncheckedCounterFormat, counterFormat    = 1, 2
	latestCounterOffset, syncedCounterOffset = 0, fileBlockSize
	begunCounterOffset                       = 2 * fileBlockSize
)

var counterOffsets = []int64{latestCounterOffset, syncedCounterOffset, begunCounterOffset}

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
	// Acknowledged is the last write that this copy knows to be on all members. It may be acknowledged.
	Acknowledged position `json:"acknowledged"`
	// PrimaryToken is the token of the last term in which this copy has raised Begun as the primary.
	PrimaryToken uint64 `json:"primary_token"`
	// CheckpointCount is the number of checkpoints that this copy has applied. A resynchronization changes the data without a
	// write, so the positions do not reveal a snapshot from before its end.
	CheckpointCount uint64 `json:"-"`
	// StateRevision is the last logRecord.Revision that this copy has stored. It reveals the rollback of the state file.
	StateRevision uint64 `json:"-"`
}

// raiseTo raises each field that is lower than that of floor.
func (c *writeCounter) raiseTo(floor writeCounter) {
	c.Begun.raiseTo(floor.Begun)
	c.Acknowledged.raiseTo(floor.Acknowledged)
	c.PrimaryToken = max(c.PrimaryToken, floor.PrimaryToken)
	c.CheckpointCount = max(c.CheckpointCount, floor.CheckpointCount)
	c.StateRevision = max(c.StateRevision, floor.StateRevision)
}

// isBehind reports whether witness has a write that the copy with c must have begun, if that copy is current.
func (c writeCounter) isBehind(witness writeCounter) bool {
	wasSender := c.PrimaryToken == witness.Begun.Token
	wasLastPrimary := c.PrimaryToken == c.Begun.Token
	hasLostAcknowledgment := wasLastPrimary && c.PrimaryToken == witness.Acknowledged.Token && c.Acknowledged.isBefore(witness.Acknowledged)
	return c.Begun.isBefore(witness.Acknowledged) || wasSender && c.Begun.isBefore(witness.Begun) || hasLostAcknowledgment
}

// getLastWrite returns the last write that the copy with c is known to have finished.
func (c writeCounter) getLastWrite() position {
	if c.PrimaryToken == c.Begun.Token {
		return c.Acknowledged
	}
	return c.Begun
}

// counterRecord is stored in little-endian byte order.
type counterRecord struct {
	Format uint64
	Value  writeCounter
}

// uncheckedCounterRecord is the whole file in uncheckedCounterFormat.
type uncheckedCounterRecord struct {
	Format                        uint64
	Begun, Acknowledged           position
	PrimaryToken, CheckpointCount uint64
}

// counterFloor is a value below which only a rollback takes a counterFile.
type counterFloor struct {
	Begun           position `json:"begun"`
	CheckpointCount uint64   `json:"checkpoint_count"`
}

func (c writeCounter) getFloor() counterFloor { return counterFloor{c.Begun, c.CheckpointCount} }

// counterState is what a block of a counterFile stores.
type counterState struct {
	writeCounter
	// inherited is Term.inheritedWrite of the term of Begun, or zero if that is unknown.
	inherited position
}

// counterFile is a writeCounter beside the data. Begun is synced before a write is answered, and Acknowledged before it is
// acknowledged. A power loss can lower the other fields, and a damaged block all of them. The copy then waits for a
// resynchronization by the witness, which is safe.
//
// After a crash at any point, getLastWriteOfTerm must return the copy's last write in the term of its stored generation.
// A power loss stores any subset of the unsynced blocks, so each block with Begun in a later term also has that write.
type counterFile struct {
	file *os.File
	// blocks is file.
	blocks blockFile
	// mutex orders the writes of the first block. A reader of value does not wait for the disk.
	mutex sync.Mutex
	value atomic.Pointer[counterState]
	// floor belongs to syncFloor.
	floor counterFloor
	// isComplete means that only a rollback takes Begun below a write that the copy has answered. The loss of the first block
	// clears it, and so does a program that does not sync each write.
	isComplete atomic.Bool
	// syncMutex lets concurrent calls of syncBegun share a sync, and guards syncedBegun. It is locked before mutex.
	syncMutex   sync.Mutex
	syncedBegun position
}

func openCounterFile(directory *os.File) (*counterFile, error) {
	file, err := atomicfile.OpenInDirectory(directory, counterFileName, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	f := &counterFile{file: file, blocks: diskFile{file}}
	diskFile{file}.disableReadahead()
	loaded, err := loadCounter(file)
	value := counterState{writeCounter: loaded}
	f.isComplete.Store(loadTrailer(file, &value))
	if err == nil { // This migrates or repairs the blocks, and allocates them, which a full file system would refuse to a later write.
		err = errors.Join(f.writeRecord(latestCounterOffset, value), f.writeRecord(syncedCounterOffset, value))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("replica: load %s: %w", file.Name(), err), file.Close())
	}
	f.value.Store(&value)
	return f, nil
}

// loadTrailer sets value.inherited from a block in the term of value.Begun, and reports whether the counter is complete.
// That requires a trailer in the first block, because a program that does not sync each write leaves the third unchanged.
func loadTrailer(file io.ReaderAt, value *counterState) bool {
	for _, offset := range counterOffsets {
		var record counterRecord
		payload, recordSize := readBlock(file, offset), binary.Size(record)
		hasTrailer := len(payload) > recordSize && decodeFixedSize(payload, &record)
		if !hasTrailer && offset == latestCounterOffset {
			return false
		}
		if hasTrailer && record.Value.Begun.Token == value.Begun.Token {
			decodeFixedSize(payload[recordSize+1:], &value.inherited)
			return true
		}
	}
	return false
}

// loadCounter ignores a damaged block. It fails if the disk has an error and no block is intact, because the error may be transient.
func loadCounter(file io.ReaderAt) (value writeCounter, err error) {
	var old uncheckedCounterRecord
	data := make([]byte, binary.Size(old)+1)
	size, readError := file.ReadAt(data, 0)
	if size == binary.Size(old) && decodeFixedSize(data, &old) && old.Format == uncheckedCounterFormat {
		return writeCounter{Begun: old.Begun, Acknowledged: old.Acknowledged, PrimaryToken: old.PrimaryToken, CheckpointCount: old.CheckpointCount}, nil
	}
	for _, offset := range counterOffsets {
		var record counterRecord
		if !decodeFixedSize(readBlock(file, offset), &record) {
			continue
		}
		if record.Format != counterFormat {
			return value, fmt.Errorf("the format is %d, expected %d", record.Format, counterFormat)
		}
		value.raiseTo(record.Value)
		readError = nil
	}
	if errors.Is(readError, io.EOF) {
		return value, nil
	}
	return value, readError
}

func (f *counterFile) writeRecord(offset int64, value counterState) error {
	payload := encodeFixedSize(counterRecord{counterFormat, value.writeCounter})
	if f.isComplete.Load() {
		payload = append(append(payload, 1), encodeFixedSize(value.inherited)...)
	}
	return writeBlock(f.blocks, offset, payload)
}

func (f *counterFile) getValue() writeCounter { return f.value.Load().writeCounter }

// raiseTo raises each field that is lower than that of floor.
func (f *counterFile) raiseTo(floor writeCounter) error { return f.raiseInTerm(floor, position{}) }

// raiseInTerm is raiseTo for a floor.Begun whose term has the Term.inheritedWrite inherited.
func (f *counterFile) raiseInTerm(floor writeCounter, inherited position) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	value := *f.value.Load()
	if value.Begun.Token < floor.Begun.Token {
		value.inherited = inherited
	}
	value.raiseTo(floor)
	if err := f.writeRecord(latestCounterOffset, value); err != nil {
		return err
	}
	f.value.Store(&value)
	return nil
}

// syncBegun returns once Begun is durable up to begun, which it has reached. No answered write may be later than Begun.
// It marks the counter as complete, so begun must be in the current term.
func (f *counterFile) syncBegun(begun position) error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if !f.syncedBegun.isBefore(begun) {
		return nil
	}
	wasComplete := f.isComplete.Swap(true)
	value := *f.value.Load()
	// The third block keeps an outdated first block from passing for a rollback. A full file system may refuse it.
	_ = f.writeRecord(begunCounterOffset, value)
	if err := errors.Join(f.raiseTo(writeCounter{}), f.blocks.syncData()); err != nil { // A failed sync leaves the page clean.
		f.isComplete.Store(wasComplete)
		return err
	}
	f.syncedBegun = value.Begun
	return nil
}

// getLastWriteOfTerm returns a position that no answered write of the term with token follows, or zero if that is unknown.
func (f *counterFile) getLastWriteOfTerm(token uint64) position {
	if !f.isComplete.Load() {
		return position{}
	}
	switch value := f.value.Load(); {
	case value.Begun.Token < token:
		return position{Token: token}
	case value.Begun.Token == token:
		return value.Begun
	case value.inherited.Token == token:
		return value.inherited
	default:
		return position{}
	}
}

// syncAcknowledged raises Acknowledged durably.
func (f *counterFile) syncAcknowledged(acknowledged position) error {
	f.syncMutex.Lock() // Only one of two concurrent syncs would report a failure.
	defer f.syncMutex.Unlock()
	return errors.Join(f.raiseTo(writeCounter{Acknowledged: acknowledged}), f.blocks.syncData())
}

// syncFloor makes the current value durable in the second block, unless it has the floor of the last call. Calls must not overlap.
func (f *counterFile) syncFloor() (counterFloor, error) {
	if wasComplete, value := f.isComplete.Load(), *f.value.Load(); value.getFloor() != f.floor {
		if err := errors.Join(f.writeRecord(syncedCounterOffset, value), f.blocks.syncData()); err != nil {
			return counterFloor{}, err
		}
		f.floor = value.getFloor()
		if wasComplete && f.syncMutex.TryLock() { // This spares syncBegun a sync, and does not wait for one.
			f.syncedBegun.raiseTo(value.Begun)
			f.syncMutex.Unlock()
		}
	}
	return f.floor, nil
}

func (f *counterFile) writeBack() { f.blocks.writeBack() }
