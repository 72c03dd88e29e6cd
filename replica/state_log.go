package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"sync"
	"time"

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

// stateLog stores the states and tokens of a Host's copies. Concurrent updates share one commit.
type stateLog struct {
	path       string
	lockedFile *os.File
	// ctx ends for good with a failed write, after which the page cache may differ from the disk. Its cause is the error.
	ctx  context.Context
	fail context.CancelCauseFunc
	// batchMutex guards batch, which collects the values for the next commit.
	batchMutex sync.Mutex
	batch      *logBatch
	// commitMutex is held during each commit, and guards file.
	commitMutex sync.Mutex
	file        *logFile
	// values has the committed values. A change holds both mutexes.
	values logValues
}

type logBatch struct {
	values logValues
	// burstEndTime is burstGap after the last value with commitAfterBurst, or zero without one.
	burstEndTime time.Time
	// done is closed once err has the result of the commit. A mutex would wake hundreds of writers one after another.
	done chan struct{}
	err  error
}

func openStateLog(path string) (_ *stateLog, err error) {
	l := &stateLog{path: path}
	if l.lockedFile, l.file, l.values, err = openLogFile(path); err != nil {
		return nil, fmt.Errorf("replica: open StateFile %s: %w", path, err)
	}
	l.ctx, l.fail = context.WithCancelCause(context.Background())
	return l, nil
}

// close waits for the commit in progress, and makes later ones fail.
func (l *stateLog) close() error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	l.recordFailure(fs.ErrClosed)
	return atomicfile.UnlockAndClose(l.lockedFile)
}

// loadValue returns fs.ErrNotExist if key does not exist.
func (l *stateLog) loadValue(key string, value any) error {
	l.batchMutex.Lock()
	data, exists := l.values[key]
	l.batchMutex.Unlock()
	if !exists {
		return fs.ErrNotExist
	}
	return json.Unmarshal(data, value)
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
		l.batch = &logBatch{values: logValues{}, done: make(chan struct{})}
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

// commitBatch lets l.batch grow until the previous commit has ended.
func (l *stateLog) commitBatch() {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	batch := l.takeBatchAfterBurst()
	batch.err = l.commitValues(batch.values)
	close(batch.done)
	if batch.err == nil && l.file.needsSnapshot() {
		l.recordFailure(l.file.writeSnapshot(l.values))
	}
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

func (l *stateLog) commitValues(changes logValues) error {
	if l.ctx.Err() == nil {
		err := l.file.appendCommit(changes)
		if errors.Is(err, errSegmentFull) {
			values := maps.Clone(l.values)
			values.applyChanges(changes)
			err = l.file.writeSnapshot(values)
		}
		l.recordFailure(err)
	}
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	l.values.applyChanges(changes)
	return nil
}

// recordFailure does nothing if err is nil.
func (l *stateLog) recordFailure(err error) {
	if err != nil {
		l.fail(fmt.Errorf("replica: write StateFile %s: %w", l.path, err))
	}
}

// fail has the effect of a failed update.
func (d *durableState) fail(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.getSnapshot(); previous.err == nil {
		d.snapshot.Store(&stateSnapshot{state: previous.state, err: err})
		if d.onCandidacyChange != nil {
			d.onCandidacyChange()
		}
	}
}
