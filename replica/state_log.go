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

// A server's failure changes the terms and replica sets of many volumes within a short time. Their commit waits until no
// such change has arrived for burstGap, or for maxBurstDelay. A write-intent mark alone never waits.
const (
	burstGap      = 3 * time.Millisecond
	maxBurstDelay = 30 * time.Millisecond
)

// urgency tells whether a value may wait for the end of a burst.
type urgency int

const (
	commitAtOnce urgency = iota
	commitAfterBurst
)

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
	commitMutex sync.Mutex
	// err is set for good by a failed commit, after which the page cache may differ from the disk.
	err error
}

type logBatch struct {
	// values has nil for a key to delete.
	values map[string][]byte
	// burstEndTime is burstGap after the last value with commitAfterBurst, or zero without one.
	burstEndTime time.Time
	// done is closed once err has the result of the commit. A mutex would wake hundreds of writers one after another.
	done chan struct{}
	err  error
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

func (l *stateLog) storeValue(key string, value any, u urgency) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return l.writeKeys(data, u, key)
}

// writeKeys returns once data is durable under each of keys. If data is nil, it deletes them.
func (l *stateLog) writeKeys(data []byte, u urgency, keys ...string) error {
	l.batchMutex.Lock()
	if l.batch == nil {
		l.batch = &logBatch{values: map[string][]byte{}, done: make(chan struct{})}
		go l.commitBatch()
	}
	batch := l.batch
	if u == commitAfterBurst {
		batch.burstEndTime = time.Now().Add(burstGap)
	}
	for _, key := range keys {
		batch.values[key] = data
	}
	l.batchMutex.Unlock()
	<-batch.done
	return batch.err
}

// commitBatch lets l.batch grow until the previous commit has ended. bbolt's own Batch closes one after a fixed delay.
func (l *stateLog) commitBatch() {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	batch := l.takeBatchAfterBurst()
	batch.err = l.commitValues(batch.values)
	close(batch.done)
}

func (l *stateLog) takeBatchAfterBurst() *logBatch {
	deadline := time.Now().Add(maxBurstDelay)
	for {
		l.batchMutex.Lock()
		batch := l.batch
		delay := min(time.Until(batch.burstEndTime), time.Until(deadline))
		if delay <= 0 {
			l.batch = nil
			l.batchMutex.Unlock()
			return batch
		}
		l.batchMutex.Unlock()
		time.Sleep(delay)
	}
}

func (l *stateLog) commitValues(values map[string][]byte) error {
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
