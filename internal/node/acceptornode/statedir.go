package acceptornode

import (
	"bytes"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// The files of a state directory.
const (
	StateFileName = "acceptor.state"
	// MapFileName is the file of the releases with a map store. It is kept current until the migration begins.
	MapFileName = "cluster.map"
	// provisionalFileName marks a MapFileName that may be older than one that the acceptor had before it was wiped.
	provisionalFileName = "provisional"
)

// storedState is the payload of the state file, in gob.
type storedState struct {
	DirectoryID               placement.DirectoryID
	Promised                  consensus.Ballot
	Accepted                  *consensus.Request
	IsUpgraded, IsUnconfirmed bool
	Document                  []byte
}

// stateDirectory is an acceptor's locked state directory.
type stateDirectory struct {
	lock *os.File
	file *statefile.File
}

// lockStateDirectory locks the directory itself, so that a restart writes no file (C5, P8).
func lockStateDirectory(settings Config) (*stateDirectory, error) {
	path := filepath.Clean(settings.StateDirectory) // The lock must be on the directory that filepath.Join names.
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	if err := statefile.CheckDurable(path); err != nil && !settings.IsEphemeral {
		return nil, fmt.Errorf("state_directory %w; use a directory on ext4 or XFS, or set ephemeral_state in a development cluster", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = errors.New("another acceptor process is using it")
		}
		return nil, errors.Join(fmt.Errorf("lock state directory %s: %w", path, err), lock.Close())
	}
	return &stateDirectory{lock: lock}, nil
}

func (d *stateDirectory) getPath(name string) string { return filepath.Join(d.lock.Name(), name) }

// loadState returns the durable state. That has a new directory ID unless it has every write of the previous one (M1).
func (d *stateDirectory) loadState(verifier control.Client, logger *slog.Logger) (state consensus.State, err error) {
	path := d.getPath(StateFileName)
	file, payload, origin, err := statefile.Open(path)
	if err != nil {
		return state, fmt.Errorf("open the state file (repair the disk, or empty the state directory and let a controller enrol it): %w", err)
	}
	switch d.file = file; origin {
	case statefile.Original:
		state, err = decodeState(verifier, payload, path)
	case statefile.Missing:
		state, err = d.loadLegacyState(verifier)
	case statefile.Copied, statefile.Damaged:
		logger.Warn("the state file may lack earlier votes; casting no vote until a controller has enrolled a new directory ID", "state_file", origin)
		copied, _ := decodeState(verifier, payload, path)
		state.Current = copied.Current // The map only helps to find the peers.
	}
	if err == nil && origin == statefile.Original && state.IsUnmigrated() {
		var legacy consensus.State // The previous release may have run here since.
		if legacy, err = d.loadLegacyState(verifier); err == nil && legacy.Current.Map != nil {
			state, _, err = state.AdoptMap(legacy.Current)
		}
	}
	if err != nil {
		return state, fmt.Errorf("load the stored map (correct the settings, or empty the state directory and let a controller enrol it): %w", err)
	}
	if origin != statefile.Original {
		rand.Read(state.DirectoryID[:])
	}
	switch {
	case state.IsUnmigrated():
		return state, nil
	case origin == statefile.Original:
		return state, d.removeLegacyFiles()
	}
	return state, d.storeState(state)
}

func (d *stateDirectory) loadLegacyState(verifier control.Client) (consensus.State, error) {
	stored, err := verifier.LoadMapFile(d.getPath(MapFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return consensus.State{}, nil
	}
	_, markErr := os.Lstat(d.getPath(provisionalFileName))
	if !errors.Is(markErr, fs.ErrNotExist) {
		return consensus.State{Current: stored}, errors.Join(err, markErr)
	}
	isUpgraded := err == nil && stored.Map.IsLegacy()
	return consensus.State{Current: stored, IsUpgraded: isUpgraded, IsUnconfirmed: isUpgraded}, err
}

func decodeState(verifier control.Client, payload []byte, path string) (state consensus.State, err error) {
	var stored storedState
	if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&stored); err != nil {
		return state, fmt.Errorf("%s: %w", path, err)
	}
	state = consensus.State{DirectoryID: stored.DirectoryID, Promised: stored.Promised, Accepted: stored.Accepted, IsUpgraded: stored.IsUpgraded, IsUnconfirmed: stored.IsUnconfirmed}
	if stored.Document != nil {
		state.Current, err = verifier.VerifyMap(stored.Document, path)
	}
	return state, err
}

// ReadStoredMap returns the map in the state file in directory. It can fail while an acceptor replaces that file.
func ReadStoredMap(directory string, key placement.ClusterPublicKey) (*placement.Map, error) {
	var stored storedState
	payload, _, err := statefile.Read(filepath.Join(directory, StateFileName))
	if err := errors.Join(err, gob.NewDecoder(bytes.NewReader(payload)).Decode(&stored)); err != nil {
		return nil, err
	}
	return placement.VerifyMap(stored.Document, key)
}

func (d *stateDirectory) storeState(state consensus.State) error {
	// Until the first promise, the previous release can still run in this directory.
	if state.IsUnmigrated() {
		if err := atomicfile.WriteOwned(d.getPath(MapFileName), state.Current.Document, 0o644); err != nil {
			return err
		}
	}
	var payload bytes.Buffer
	err := gob.NewEncoder(&payload).Encode(storedState{state.DirectoryID, state.Promised, state.Accepted, state.IsUpgraded, state.IsUnconfirmed, state.Current.Document})
	// The process has lost nothing if its directory was deleted.
	if err := errors.Join(err, os.MkdirAll(d.lock.Name(), 0o750)); err != nil {
		return err
	}
	if err := d.file.Write(payload.Bytes()); err != nil || state.IsUnmigrated() {
		return err
	}
	return d.removeLegacyFiles()
}

// removeLegacyFiles durably removes what would let the acceptor vote without its state file.
func (d *stateDirectory) removeLegacyFiles() error {
	for _, name := range []string{MapFileName, provisionalFileName} {
		if err := os.Remove(d.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err := errors.Join(err, atomicfile.SyncDirectory(d.lock.Name())); err != nil {
			return err
		}
	}
	return nil
}

func (d *stateDirectory) unlock() error {
	return errors.Join(d.file.Close(), atomicfile.UnlockAndClose(d.lock))
}
