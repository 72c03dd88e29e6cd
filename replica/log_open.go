package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// logLockTimeout is how long a restarted process waits for the file's lock, which can outlast the exit of a killed process.
const (
	logLockTimeout       = 5 * time.Second
	logLockRetryInterval = 20 * time.Millisecond
)

var errLogReplaced = errors.New("the file has been replaced")

// openLogFile locks and loads the file at path. It rewrites all values, which repairs a damaged instance of a block.
func openLogFile(path string) (file *os.File, log *logFile, values logValues, err error) {
	for deadline := time.Now().Add(logLockTimeout); ; {
		if file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return nil, nil, nil, err
		}
		if err = lockFile(file, deadline); err == nil {
			if log, values, err = loadLogFile(diskFile{file}); err == nil {
				return file, log, values, nil
			}
		}
		if err = errors.Join(err, atomicfile.UnlockAndClose(file)); !errors.Is(err, errLogReplaced) {
			return nil, nil, nil, err
		}
	}
}

// lockFile returns errLogReplaced if the previous holder of the lock has created or migrated the file.
func lockFile(file *os.File, deadline time.Time) error {
	for {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("lock it, which fails if another process is using it: %w", err)
		}
		time.Sleep(logLockRetryInterval)
	}
	openedInfo, descriptorError := file.Stat()
	currentInfo, pathError := os.Stat(file.Name())
	switch err := errors.Join(descriptorError, pathError); {
	case err != nil:
		return err
	case !openedInfo.Mode().IsRegular():
		return errors.New("it is not a regular file")
	case !os.SameFile(openedInfo, currentInfo):
		return errLogReplaced
	default:
		return nil
	}
}

// loadLogFile returns errLogReplaced after it has replaced an empty file or one of the first format.
func loadLogFile(file diskFile) (*logFile, logValues, error) {
	// A killed process may have left a commit in the page cache, and after a failed sync the cache may differ from the disk.
	err := errors.Join(file.syncData(), atomicfile.SyncDirectory(filepath.Dir(file.Name())), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if err != nil {
		return nil, nil, err
	}
	file.disableReadahead()
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	log := &logFile{file: file, halfBlockCount: countHalfBlocks(info.Size())}
	values, err := log.loadValues()
	if err == nil {
		_ = file.allocateSpace(info.Size()) // A copied file can have holes. After a failure, the writes allocate them.
		return log, values, log.writeSnapshot(values)
	}
	if errors.Is(err, errNoLogHeader) {
		values, err = readFirstFormat(file)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w; if the disk cannot be repaired, delete the file and empty the directories of its copies, which their primaries then rebuild", err)
	}
	err = atomicfile.WriteState(file.Name(), 0o600, func(writer io.Writer) error { return writeNewLog(writer, values) })
	return nil, nil, cmp.Or(err, errLogReplaced)
}

// readFirstFormat accepts an empty file. If that is a truncated one, each of its copies refuses to open.
func readFirstFormat(file io.Reader) (logValues, error) {
	data, err := io.ReadAll(file)
	if err != nil || len(data) == 0 {
		return logValues{}, err
	}
	return decodeBoltFile(data)
}
