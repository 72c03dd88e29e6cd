package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"syscall"
)

// The files in a copy's directory, and their formats.
const (
	volumeFileName, volumeFormat = "volume.json", 1
	fenceFileName, fenceFormat   = "fence.json", 1
	stateFileName                = "generation.json"
	pairStateFormat, stateFormat = 1, 2
	counterFileName              = "counter"
)

const lostStateHint = "if the original state file is lost, delete " + stateFileName + " to make the copy empty"

// stateFileContent has only the ID if IsInLog is set. The ID stays in the directory so that an emptied one gets another.
type stateFileContent struct {
	state
	IsInLog bool `json:"is_in_log,omitzero"`
}

// logRecord is a copy's state in a stateLog. The record and the write counter each reveal a rollback of the other.
type logRecord struct {
	state
	// Revision counts the records of the copy.
	Revision     uint64       `json:"revision"`
	CounterFloor counterFloor `json:"counter_floor"`
}

func formatStateKey(id CopyID) string { return "state/" + string(id) }
func formatTokenKey(id CopyID) string { return "token/" + string(id) }

// loadDirectory locks the directory, and sets the fields of c that come from the disk.
func (c *Copy) loadDirectory() (err error) {
	if err := syscall.Flock(int(c.directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("replica: lock %s, which another process may be using: %w", c.directory.path, err)
	}
	if err := c.directory.Sync(); err != nil {
		return fmt.Errorf("replica: %w", err)
	}
	if err := c.checkVolume(); err != nil {
		return err
	}
	var pair pairState
	var content stateFileContent
	var token uint64
	err = errors.Join(c.directory.loadValue(stateFileName, map[int]any{pairStateFormat: &pair, stateFormat: &content}),
		c.directory.loadValue(fenceFileName, map[int]any{fenceFormat: &token}))
	if err != nil {
		return err
	}
	if c.counter, err = openCounterFile(c.directory.File); err != nil {
		return err
	}
	hasID := content.ID != ""
	if !hasID {
		content.ID = CopyID(rand.Text())
		content.replicaSet, content.Servers = pair.convertToSet(content.ID), c.config.Peers
	}
	c.id = content.ID
	if c.host.log != nil {
		err = c.useLog(c.host.log, content, token)
	} else {
		err = c.useFiles(content, token, hasID)
	}
	if err != nil {
		return errors.Join(err, c.counter.file.Close())
	}
	return nil
}

// checkVolume binds a new directory to the volume, and refuses that of another.
func (c *Copy) checkVolume() error {
	stored, expected := "", c.config.Volume.String()
	switch err := c.directory.loadValue(volumeFileName, map[int]any{volumeFormat: &stored}); {
	case err != nil || stored == expected:
		return err
	case stored == "":
		return c.directory.storeValue(volumeFileName, volumeFormat, expected, syncNow)
	default:
		return fmt.Errorf("replica: %s is a copy of %s, not of %s", c.directory.path, stored, expected)
	}
}

func (c *Copy) useFiles(content stateFileContent, token uint64, isStored bool) error {
	if content.IsInLog {
		return fmt.Errorf("replica: the state of %s is in a host's state file; open it with that HostConfig.StateFile", c.directory.path)
	}
	if err := c.openFence(token, func(token uint64) error { return c.directory.storeValue(fenceFileName, fenceFormat, token, syncNow) }); err != nil {
		return err
	}
	c.state.store = func(s state, mode syncMode) error { return c.directory.storeValue(stateFileName, stateFormat, s, mode) }
	c.state.canDeferSync = true
	if !isStored {
		if err := c.state.store(content.state, syncNow); err != nil {
			return err
		}
	}
	return c.checkCounter(content.state, counterFloor{})
}

func (c *Copy) useLog(log *stateLog, content stateFileContent, token uint64) error {
	storeToken := func(token uint64) error { return log.storeValue(formatTokenKey(c.id), token, commitAfterBurst) }
	c.state.store = func(s state, _ syncMode) error { return c.storeLogRecord(log, s) }
	if !content.IsInLog { // The files stay authoritative until the last step.
		if err := errors.Join(storeToken(token), c.state.store(content.state, syncNow)); err != nil {
			return err
		}
		if err := c.directory.storeValue(stateFileName, stateFormat, stateFileContent{state: state{ID: c.id}, IsInLog: true}, syncNow); err != nil {
			return err
		}
	}
	var record logRecord
	switch err := errors.Join(log.loadValue(formatStateKey(c.id), &record), log.loadValue(formatTokenKey(c.id), &token)); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("replica: load the state of %s from %s: %w", c.directory.path, log.path, err)
	case err != nil || record.ID != c.id:
		return fmt.Errorf("replica: StateFile %s does not have the state of %s; %s", log.path, c.directory.path, lostStateHint)
	case record.Revision < c.counter.getValue().StateRevision:
		return fmt.Errorf("replica: StateFile %s is rolled back: it has revision %d of the state of %s, expected at least %d; %s",
			log.path, record.Revision, c.directory.path, c.counter.getValue().StateRevision, lostStateHint)
	}
	if err := errors.Join(c.counter.raiseTo(writeCounter{StateRevision: record.Revision}), c.openFence(token, storeToken)); err != nil {
		return err
	}
	return c.checkCounter(record.state, record.CounterFloor)
}

// storeLogRecord syncs the write counter first, because any failure of its file system could otherwise pass for a rollback.
func (c *Copy) storeLogRecord(log *stateLog, s state) error {
	if err := c.host.counterSyncSlots.Acquire(context.Background(), 1); err != nil {
		return err
	}
	floor, err := c.counter.syncFloor()
	c.host.counterSyncSlots.Release(1)
	if err != nil {
		return err
	}
	u := commitAtOnce
	if previous := c.state.getSnapshot(); previous != nil && !reflect.DeepEqual(previous.replicaSet, s.replicaSet) {
		u = commitAfterBurst
	}
	record := logRecord{state: s, Revision: c.counter.getValue().StateRevision + 1, CounterFloor: floor}
	if err := log.storeValue(formatStateKey(c.id), record, u); err != nil {
		return err
	}
	return c.counter.raiseTo(writeCounter{StateRevision: record.Revision})
}

// openFence raises token to that of the last write, which is higher only if the stored token was lost or rolled back.
func (c *Copy) openFence(token uint64, storeToken func(uint64) error) error {
	c.fence = newFence(token, storeToken)
	if writeToken := c.counter.getValue().Begun.Token; writeToken > token {
		c.fence.token.Store(writeToken)
		return storeToken(writeToken)
	}
	return nil
}

// checkCounter makes loaded the state, except for what is newer than the write counter, and so may be newer than the data.
// The counter is known to have reached floor.
func (c *Copy) checkCounter(loaded state, floor counterFloor) error {
	c.state.snapshot.Store(&stateSnapshot{state: loaded})
	counter := c.counter.getValue()
	c.servedBlocks.resetBase(loaded.Generation, counter.Acknowledged)
	return c.state.change(func(s *state) {
		s.IsRolledBack = s.IsRolledBack || counter.Begun.isBefore(floor.Begun) || counter.CheckpointCount < floor.CheckpointCount
		s.Checkpoints = s.Checkpoints.filterCheckpoints(func(c checkpoint) bool { return c.Number <= counter.CheckpointCount })
	})
}
