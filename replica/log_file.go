package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
)

// A log file is a sequence of blocks, each of which is stored twice. The current segment has a snapshot of all values,
// and then the changes of each later commit. A commit begins in a new block, and is synced before it is acknowledged.
// The segments alternate between the halves of the allocated blocks, so that commits succeed on a full file system.
//
// A torn commit and a damaged one look alike, so two things tell them apart. Damage to one instance of a block leaves the
// other, and the header has the end of the synced commits, before which a missing block is an error.
const (
	logFormat = 2
	// The two instances of a block are stripeBlockCount blocks apart, so that one defect seldom reaches both.
	stripeBlockCount = 16
	instanceCount    = 2
	// The instances of block 0 have the two latest headers. Only one of them is ever written between two syncs.
	headerIndex, firstSegmentIndex = 0, 1
	// A segment is replaced when it exceeds twice its snapshot by minSegmentBlockCount.
	minSegmentBlockCount = 128
	// Each half has room for snapshotsPerHalf times the snapshot, so the values can still grow on a full file system.
	snapshotsPerHalf = 4
	initialLogSize   = instanceCount * 2 * (minSegmentBlockCount + stripeBlockCount) * fileBlockSize
)

var errNoLogHeader = errors.New("it has no intact header")

// logValues has an empty value for a key to delete.
type logValues map[string][]byte

func (v logValues) applyChanges(changes logValues) {
	for key, value := range changes {
		if v[key] = value; len(value) == 0 {
			delete(v, key)
		}
	}
}

type logHeader struct {
	Format uint64
	// Sequence counts the headers.
	Sequence uint64
	// SegmentID is random, so that no block of an earlier segment or process counts as one of this segment.
	SegmentID uint64
	// The blocks from StartIndex to before EndIndex are synced.
	StartIndex, EndIndex int64
}

// fragmentHeader precedes the part of a commit that is in one block.
type fragmentHeader struct {
	SegmentID uint64
	Index     int64
	IsLast    bool
}

var maxFragmentSize = maxBlockPayloadSize - binary.Size(fragmentHeader{})

// logFile must not be used concurrently, nor after an error.
type logFile struct {
	file               blockFile
	header             logHeader
	snapshotBlockCount int64
	// halfBlockCount is half the number of allocated blocks.
	halfBlockCount int64
}

// countHalfBlocks returns halfBlockCount for a file of size bytes.
func countHalfBlocks(size int64) int64 {
	return size / (instanceCount * stripeBlockCount * fileBlockSize) * stripeBlockCount / 2
}

func getBlockOffset(index int64, instance int) int64 {
	return ((index/stripeBlockCount*instanceCount+int64(instance))*stripeBlockCount + index%stripeBlockCount) * fileBlockSize
}

// loadValues returns the values after the last complete commit. The next write must be writeSnapshot.
func (f *logFile) loadValues() (logValues, error) {
	if err := f.loadHeader(); err != nil {
		return nil, err
	}
	values, syncedEndIndex := logValues{}, f.header.EndIndex
	f.header.EndIndex = f.header.StartIndex
	var commit bytes.Buffer
	for index := f.header.StartIndex; ; index++ {
		header, fragment := f.readFragment(index)
		if fragment == nil && f.header.EndIndex < syncedEndIndex {
			return nil, fmt.Errorf("the blocks at offsets %d and %d are both missing, unreadable or damaged", getBlockOffset(index, 0), getBlockOffset(index, 1))
		}
		if fragment == nil {
			return values, nil
		}
		if commit.Write(fragment); header.IsLast {
			var changes logValues
			if err := gob.NewDecoder(&commit).Decode(&changes); err != nil {
				return nil, err
			}
			values.applyChanges(changes)
			f.header.EndIndex = index + 1
		}
	}
}

func (f *logFile) loadHeader() error {
	for instance := range instanceCount {
		var header logHeader
		if !decodeFixedSize(readBlock(f.file, getBlockOffset(headerIndex, instance)), &header) {
			continue
		}
		if header.Format != logFormat {
			return fmt.Errorf("its format is %d, expected %d", header.Format, logFormat)
		}
		if header.Sequence > f.header.Sequence {
			f.header = header
		}
	}
	if f.header.Sequence == 0 {
		return errNoLogHeader
	}
	if _, err := f.file.ReadAt(make([]byte, fileBlockSize), getBlockOffset(headerIndex, instanceCount-1)); errors.Is(err, io.EOF) {
		return errors.New("it is truncated") // The lost header may be the later one.
	}
	return nil
}

// readFragment returns a nil fragment unless an instance of the block at index is intact, and of the current segment.
func (f *logFile) readFragment(index int64) (header fragmentHeader, fragment []byte) {
	for instance := range instanceCount {
		payload := readBlock(f.file, getBlockOffset(index, instance))
		if decodeFixedSize(payload, &header) && header.SegmentID == f.header.SegmentID && header.Index == index {
			return header, payload[binary.Size(header):]
		}
	}
	return header, nil
}

func encodeFragments(values logValues) ([][]byte, error) {
	var commit bytes.Buffer
	err := gob.NewEncoder(&commit).Encode(values)
	return slices.Collect(slices.Chunk(commit.Bytes(), maxFragmentSize)), err
}

// errSegmentFull means that nothing was written, and that a snapshot must store the changes.
var errSegmentFull = errors.New("the commit would exceed the segment's half of the file")

// appendCommit makes changes durable with one sync.
func (f *logFile) appendCommit(changes logValues) error {
	fragments, err := encodeFragments(changes)
	if err != nil {
		return err
	}
	limit := f.halfBlockCount
	if f.header.StartIndex >= f.halfBlockCount {
		limit *= 2
	}
	if limit > 0 && f.header.EndIndex+int64(len(fragments)) > limit {
		return errSegmentFull
	}
	return f.appendFragments(fragments)
}

// reserveBlocks doubles the file until it suits the snapshot. After a failure, the segments are replaced more often.
func (f *logFile) reserveBlocks() {
	count := max(f.halfBlockCount, countHalfBlocks(initialLogSize))
	for count < snapshotsPerHalf*f.snapshotBlockCount+minSegmentBlockCount {
		count *= 2
	}
	if count > f.halfBlockCount && f.file.allocateSpace(getBlockOffset(2*count, 0)) == nil {
		f.halfBlockCount = count
	}
}

func (f *logFile) appendFragments(fragments [][]byte) error {
	for fragmentIndex, fragment := range fragments {
		header := fragmentHeader{SegmentID: f.header.SegmentID, Index: f.header.EndIndex, IsLast: fragmentIndex == len(fragments)-1}
		payload := append(encodeFixedSize(header), fragment...)
		for instance := range instanceCount {
			if err := writeBlock(f.file, getBlockOffset(header.Index, instance), payload); err != nil {
				return err
			}
		}
		f.header.EndIndex++
	}
	return f.syncAndWriteHeader()
}

// syncAndWriteHeader leaves the header to the next sync, because a load finds the commits after an earlier one.
func (f *logFile) syncAndWriteHeader() error {
	if err := f.file.syncData(); err != nil {
		return err
	}
	f.header.Sequence++
	err := writeBlock(f.file, getBlockOffset(headerIndex, int(f.header.Sequence%instanceCount)), encodeFixedSize(f.header))
	f.file.writeBack()
	return err
}

func (f *logFile) needsSnapshot() bool {
	return f.header.EndIndex-f.header.StartIndex > 2*f.snapshotBlockCount+minSegmentBlockCount
}

// writeSnapshot begins a segment with values, outside the current one. It writes both headers, so that each of them leads
// to the next commit.
func (f *logFile) writeSnapshot(values logValues) error {
	fragments, err := encodeFragments(values)
	if err != nil {
		return err
	}
	f.snapshotBlockCount = int64(len(fragments))
	f.reserveBlocks()
	startIndex := max(f.header.EndIndex, f.halfBlockCount, firstSegmentIndex)
	if firstSegmentIndex+f.snapshotBlockCount <= f.header.StartIndex {
		startIndex = firstSegmentIndex
	}
	f.header = logHeader{Format: logFormat, Sequence: f.header.Sequence, SegmentID: rand.Uint64(), StartIndex: startIndex, EndIndex: startIndex}
	if err := f.appendFragments(fragments); err != nil {
		return err
	}
	return f.syncAndWriteHeader()
}

// memoryFile is a blockFile that is not on a disk yet.
type memoryFile struct{ data []byte }

func (m *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(m.data).ReadAt(buffer, offset)
}

func (m *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	m.data = append(m.data, make([]byte, max(0, int(offset)+len(data)-len(m.data)))...)
	return copy(m.data[offset:], data), nil
}

func (*memoryFile) syncData() error { return nil }
func (*memoryFile) writeBack()      {}

func (*memoryFile) allocateSpace(int64) error { return errors.ErrUnsupported }

// writeNewLog writes a log file with values to writer.
func writeNewLog(writer io.Writer, values logValues) error {
	content := &memoryFile{data: make([]byte, initialLogSize)}
	if err := (&logFile{file: content}).writeSnapshot(values); err != nil {
		return err
	}
	_, err := writer.Write(content.data)
	return err
}
