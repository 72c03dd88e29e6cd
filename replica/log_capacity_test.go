package replica

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
)

// fixedSizeFile is a file on a full file system.
type fixedSizeFile struct {
	blockFile
	size int64
}

func (f fixedSizeFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > f.size {
		return 0, syscall.ENOSPC
	}
	return f.blockFile.WriteAt(data, offset)
}

func (fixedSizeFile) allocateSpace(int64) error { return syscall.ENOSPC }

// Bug 900. The records grow to six times their size after the file system has become full.
func TestStateFileCommitsOnFullFileSystem(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize, recordSize = 10, 50, 600
	path, expected := filepath.Join(t.TempDir(), "state"), logValues{}
	log, err := openStateLog(path)
	requireError(t, err, nil)
	writeRecords := func(size int) {
		for batch := range batchCount {
			value, keys := bytes.Repeat([]byte{byte(size)}, size), []string{}
			for index := range batchSize {
				keys = append(keys, fmt.Sprint(batch, "/", index))
				expected[keys[index]] = value
			}
			requireError(t, log.writeKeys(value, commitAtOnce, keys...), nil)
		}
	}
	writeRecords(recordSize)
	writeRecords(recordSize)
	log.commitMutex.Lock()
	log.file.file = fixedSizeFile{log.file.file, int64(len(readTestFile(t, path)))}
	log.commitMutex.Unlock()
	for size := recordSize; size <= 6*recordSize; size += recordSize / 10 {
		writeRecords(size)
		log.commitMutex.Lock()
		values, err := (&logFile{file: log.file.file}).loadValues()
		log.commitMutex.Unlock()
		requireError(t, err, nil)
		requireEqual(t, "the equality of the loaded values", reflect.DeepEqual(values, expected), true)
	}
	requireError(t, log.close(), nil)
}

// Bug 900.
func TestLoadAllocatesHolesOfStateFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	for _, size := range []int64{4 * initialLogSize, 8 * initialLogSize} {
		log, err := openStateLog(path)
		requireError(t, err, nil)
		requireError(t, log.close(), nil)
		var info syscall.Stat_t
		requireError(t, syscall.Stat(path, &info), nil)
		if info.Blocks*512 < info.Size {
			t.Errorf("%d of %d bytes are allocated, expected all", info.Blocks*512, info.Size)
		}
		requireError(t, syscall.Truncate(path, size), nil)
	}
}
