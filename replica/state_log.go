package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// sharedCommitInterval is the least time from the start of a commit with several values to the next commit. It bounds
// the fsync calls of a mass takeover, and does not delay a single busy volume.
const sharedCommitInterval = 4 * time.Millisecond

// logLockTimeout is how long a restarted process waits for the file's lock, which can outlast the exit of a killed process.
const logLockTimeout = 5 * time.Second

// logBucket names the format of its values.
var logBucket = []byte("copies-1")

// stateLog stores the states and tokens of a Host's copies. Concurrent updates share one transaction.
type stateLog struct {
	path     string
	database *bbolt.DB
	// batchMutex guards batch, which collects the values for the next commit.
	batchMutex sync.Mutex
	batch      *logBatch
	// commitMutex is held during each commit, and guards the remaining fields.
	commitMutex    sync.Mutex
	nextCommitTime time.Time
	// err is set for good by a failed commit, after which the page cache may differ from the disk.
	err error
}

type logBatch struct {
	// values has nil for a key to delete.
	values map[string][]byte
	commit func() error
}

func openStateLog(path string) (*stateLog, error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: logLockTimeout, NoFreelistSync: true})
	if err != nil {
		return nil, fmt.Errorf("replica: open StateFile %s, which no other process may be using: %w", path, err)
	}
	// The commit also syncs whatever a killed process has left in the page cache.
	err = database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucketIfNotExists(logBucket)
		return err
	})
	if err := errors.Join(err, atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("replica: write StateFile %s: %w", path, err), database.Close())
	}
	return &stateLog{path: path, database: database}, nil
}

// loadValue leaves value unchanged if key does not exist.
func (l *stateLog) loadValue(key string, value any) error {
	return l.database.View(func(transaction *bbolt.Tx) error {
		if data := transaction.Bucket(logBucket).Get([]byte(key)); data != nil {
			return json.Unmarshal(data, value)
		}
		return nil
	})
}

func (l *stateLog) storeValue(key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return l.writeKeys(data, key)
}

// writeKeys returns once data is durable under each of keys. If data is nil, it deletes them.
func (l *stateLog) writeKeys(data []byte, keys ...string) error {
	l.batchMutex.Lock()
	if l.batch == nil {
		l.batch = &logBatch{values: map[string][]byte{}, commit: sync.OnceValue(l.commitBatch)}
	}
	batch := l.batch
	for _, key := range keys {
		batch.values[key] = data
	}
	l.batchMutex.Unlock()
	return batch.commit()
}

// commitBatch lets the batch grow until the previous commit has ended. bbolt's own Batch closes one after a fixed delay.
func (l *stateLog) commitBatch() error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	time.Sleep(time.Until(l.nextCommitTime))
	l.batchMutex.Lock()
	values := l.batch.values
	l.batch = nil
	l.batchMutex.Unlock()
	if len(values) > 1 {
		l.nextCommitTime = time.Now().Add(sharedCommitInterval)
	}
	if l.err != nil {
		return l.err
	}
	err := l.database.Update(func(transaction *bbolt.Tx) (err error) {
		bucket := transaction.Bucket(logBucket)
		for key, data := range values {
			if data == nil {
				err = errors.Join(err, bucket.Delete([]byte(key)))
			} else {
				err = errors.Join(err, bucket.Put([]byte(key), data))
			}
		}
		return err
	})
	if err != nil {
		l.err = fmt.Errorf("replica: write StateFile %s: %w", l.path, err)
	}
	return l.err
}
