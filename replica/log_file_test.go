package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// faultyFile has a page cache and a disk.
type faultyFile struct {
	memoryFile
	// mutex guards data and synced during writes and syncs.
	mutex  sync.Mutex
	synced []byte
	// unreadableOffset is that of a sector, if isUnreadable is set.
	unreadableOffset int64
	isUnreadable     bool
	beforeSync       func()
}

func newDamagedFile(data []byte, d damage) *faultyFile {
	return &faultyFile{memoryFile: memoryFile{d.applyTo(data)}, unreadableOffset: int64(d.offset), isUnreadable: d.kind == kindUnreadable}
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if start := f.unreadableOffset / fileBlockSize * fileBlockSize; f.isUnreadable && offset < start+fileBlockSize && start < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.memoryFile.ReadAt(buffer, offset)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.memoryFile.WriteAt(data, offset)
}

func (f *faultyFile) syncData() error {
	if f.beforeSync != nil {
		f.beforeSync()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.synced = slices.Clone(f.data)
	return nil
}

// losePower leaves old, new or random data in each sector of the blocks that are not synced.
func (f *faultyFile) losePower(random *rand.Rand) []byte {
	data := append(slices.Clone(f.synced), make([]byte, len(f.data)-len(f.synced))...)
	for start := 0; start < len(data); start += fileBlockSize {
		if bytes.Equal(data[start:][:fileBlockSize], f.data[start:][:fileBlockSize]) {
			continue
		}
		isTorn, outcome := random.IntN(3) == 0, random.IntN(2)
		for offset := start; offset < start+fileBlockSize; offset += sectorSize {
			if isTorn {
				outcome = random.IntN(3)
			}
			copy(data[offset:][:sectorSize], [][]byte{nil, f.data[offset:], bytes.Repeat([]byte{byte(random.Int())}, sectorSize)}[outcome])
		}
	}
	return data
}

// buildChanges has one to three blocks, and deletes a key.
func buildChanges(index int) logValues {
	return logValues{fmt.Sprint(index % 3): bytes.Repeat([]byte{byte(index)}, 1+index*2500%9000), fmt.Sprint(index % 5): nil, "index": fmt.Append(nil, index)}
}

// Bug 700. The synced content lacks the last header, as after a power loss.
func TestLogSurvivesDamageToAnySector(t *testing.T) {
	t.Parallel()
	file, expected := &faultyFile{}, logValues{}
	log := &logFile{file: file}
	for index := range 7 {
		if index%3 == 0 {
			requireError(t, log.writeSnapshot(expected), nil)
			continue
		}
		requireError(t, log.appendCommit(buildChanges(index)), nil)
		expected.applyChanges(buildChanges(index))
		for _, data := range [][]byte{file.data, file.synced} {
			for d := range listDamages(data, kindZero, kindFlip, kindUnreadable) {
				if values, err := (&logFile{file: newDamagedFile(data, d)}).loadValues(); !reflect.DeepEqual(values, expected) {
					t.Fatalf("%s after commit %d gives commit %s and the error %v", d, index, values["index"], err)
				}
			}
		}
		for d := range listDamages(file.data, kindTruncation) {
			if values, err := (&logFile{file: newDamagedFile(file.data, d)}).loadValues(); err == nil && !reflect.DeepEqual(values, expected) {
				t.Fatalf("%s after commit %d gives commit %s", d, index, values["index"])
			}
		}
	}
}

// Bug 700.
func TestLogRefusesDamageToBothInstances(t *testing.T) {
	file := &faultyFile{}
	log := &logFile{file: file}
	requireError(t, log.writeSnapshot(logValues{}), nil)
	requireError(t, log.appendCommit(buildChanges(3)), nil)
	for index := range log.header.EndIndex {
		data := damage{kindZero, int(getBlockOffset(index, 0))}.applyTo(file.data)
		if _, err := (&logFile{file: newDamagedFile(data, damage{kindUnreadable, int(getBlockOffset(index, 1))})}).loadValues(); err == nil {
			t.Errorf("the log loads without block %d", index)
		}
	}
}

// Each round continues with the result of one of the previous round's power losses.
func TestPowerLossLeavesLastOrPendingCommit(t *testing.T) {
	t.Parallel()
	random, file := rand.New(rand.NewPCG(1, 2)), &faultyFile{}
	requireError(t, (&logFile{file: file}).writeSnapshot(logValues{}), nil)
	for round := range 30 {
		log := &logFile{file: file}
		acknowledged, err := log.loadValues()
		requireError(t, err, nil)
		pending := maps.Clone(acknowledged)
		var results [][]byte
		file.beforeSync = func() {
			for range 4 {
				data := file.losePower(random)
				values, err := (&logFile{file: &memoryFile{data}}).loadValues()
				if !reflect.DeepEqual(values, acknowledged) && !reflect.DeepEqual(values, pending) {
					t.Fatalf("a power loss after commit %s gives commit %s and the error %v", acknowledged["index"], values["index"], err)
				}
				results = append(results, data)
			}
		}
		for index := range 6 {
			if index%4 == 0 {
				requireError(t, log.writeSnapshot(acknowledged), nil)
			}
			pending.applyChanges(buildChanges(6*round + index))
			requireError(t, log.appendCommit(buildChanges(6*round+index)), nil)
			acknowledged = maps.Clone(pending)
		}
		data := results[random.IntN(len(results))]
		file = &faultyFile{memoryFile: memoryFile{data}, synced: slices.Clone(data)}
	}
}

func TestStateFileKeepsItsSize(t *testing.T) {
	t.Parallel()
	path, expected := filepath.Join(t.TempDir(), "state"), logValues{}
	for range 2 {
		log, err := openStateLog(path)
		requireError(t, err, nil)
		requireEqual(t, "the equality of the loaded values", reflect.DeepEqual(log.values, expected), true)
		for index := range 3 * minSegmentBlockCount {
			key, value := fmt.Sprint(index%3), fmt.Append(nil, index)
			requireError(t, log.writeKeys(value, commitAtOnce, key), nil)
			expected[key] = value
		}
		requireError(t, log.close(), nil)
		requireEqual(t, "the size", len(readTestFile(t, path)), initialLogSize)
	}
}

// Bug 700.
func TestUnreadableSectorOfCounterOrSlotIsHarmless(t *testing.T) {
	f := newTestFile(t)
	previous, latest := f.storeValue("old"), f.storeValue("new")
	data := slices.Concat(previous[:len(previous)/2], latest[len(latest)/2:])
	for d := range listDamages(data, kindUnreadable) {
		read, err := readIntactBlocks(io.NewSectionReader(newDamagedFile(data, d), 0, int64(len(data))))
		requireError(t, err, nil)
		value, err := f.loadBytes(read)
		requireError(t, err, nil)
		requireEqual(t, "the value with "+d.String(), value, "new")
	}
	counter, err := openCounterFile(f.directory.File)
	requireError(t, err, nil)
	defer counter.file.Close()
	expected := writeCounter{Begun: position{7, 8}, CheckpointCount: 9}
	requireError(t, counter.raiseTo(expected), nil)
	_, err = counter.syncFloor()
	requireError(t, err, nil)
	data = readTestFile(t, filepath.Join(f.directory.path, counterFileName))
	for d := range listDamages(data, kindZero, kindFlip, kindUnreadable) {
		value, err := loadCounter(newDamagedFile(data, d))
		requireError(t, err, nil)
		requireEqual(t, "the counter with "+d.String(), value, expected)
	}
	_, err = loadCounter(newDamagedFile(data[:fileBlockSize], damage{kindUnreadable, 0}))
	requireError(t, err, syscall.EIO)
}

// Bug 711. The commit that fails belongs to no copy.
func TestFailedStateFileLeavesNoIdleCopyCurrent(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.waitForCompleteTerm()
	c, runResult := b.getCopy(), make(chan error, 1)
	go func() { runResult <- c.Run(t.Context(), func(context.Context, *Term) error { return nil }) }()
	readOnly, err := os.Open(b.hostConfig.StateFile)
	requireError(t, err, nil)
	defer readOnly.Close()
	c.host.log.commitMutex.Lock()
	c.host.log.file.file = diskFile{readOnly}
	c.host.log.commitMutex.Unlock()
	requireError(t, c.host.log.storeValue("other", 1, commitAtOnce), syscall.EBADF)
	a.waitUntil("the volume is degraded", func() bool { return a.getCopy().GetStatus().IsDegraded })
	requireEqual(t, "the role", c.GetStatus().Role, RoleFailed)
	requireError(t, <-runResult, syscall.EBADF)
}
