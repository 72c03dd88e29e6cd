package acceptornode

import (
	"crypto/rand"
	"encoding/json"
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
	// MapFileName takes the place of StateFileName until the migration from a map store begins.
	MapFileName = "cluster.map"
	// provisionalFileName marks a MapFileName that may be older than one that the acceptor had before it was wiped.
	provisionalFileName = "provisional"
)

// storedState is the payload of the state file.
type storedState struct {
	DirectoryID placement.DirectoryID `json:"directory_id"`
	Promised    consensus.Ballot      `json:"promised"`
	Accepted    *consensus.Request    `json:"accepted,omitempty"`
	IsUpgraded  bool                  `json:"upgraded,omitempty"`
	Document    []byte                `json:"map,omitempty"`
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
		return nil, fmt.Errorf("state_directory %w; use a directory on ext4 or XFS, or set ephemeral_state, with which every restart needs a controller", err)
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
func (d *stateDirectory) loadState(verifier control.Client, isEphemeral bool, logger *slog.Logger) (consensus.State, error) {
	file, payload, origin, err := statefile.Open(d.getPath(StateFileName))
	if err != nil {
		return consensus.State{}, err
	}
	d.file = file
	var state consensus.State
	switch origin {
	case statefile.Original:
		state, err = decodeState(verifier, payload, d.getPath(StateFileName))
	case statefile.Copied:
		state, _ = decodeState(verifier, payload, "") // The map only helps to find the peers.
	case statefile.Missing:
		state, err = d.loadLegacyState(verifier)
	case statefile.Damaged:
	}
	if err != nil {
		return state, fmt.Errorf("load the stored map (correct the settings, or empty the state directory and let a controller enrol it): %w", err)
	}
	if origin == statefile.Original && !isEphemeral {
		return state, d.removeLegacyFiles()
	}
	if origin == statefile.Copied || origin == statefile.Damaged {
		logger.Warn("the state file may lack earlier votes; casting no vote until a controller has enrolled a new directory ID", "state_file", origin)
	}
	state = consensus.State{Current: state.Current, IsUpgraded: state.IsUpgraded && origin == statefile.Missing}
	rand.Read(state.DirectoryID[:])
	if state.IsUpgraded {
		return state, nil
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
	return consensus.State{Current: stored, IsUpgraded: err == nil && stored.Map.IsLegacy()}, err
}

func decodeState(verifier control.Client, payload []byte, path string) (state consensus.State, err error) {
	var stored storedState
	if err := json.Unmarshal(payload, &stored); err != nil {
		return state, fmt.Errorf("%s: %w", path, err)
	}
	state = consensus.State{DirectoryID: stored.DirectoryID, Promised: stored.Promised, Accepted: stored.Accepted, IsUpgraded: stored.IsUpgraded}
	if stored.Document != nil {
		state.Current, err = verifier.VerifyMap(stored.Document, path)
	}
	return state, err
}

// ReadStoredMap returns the map in the state file in directory. It can fail while an acceptor replaces that file.
func ReadStoredMap(directory string, key placement.ClusterPublicKey) (*placement.Map, error) {
	var stored storedState
	payload, _, err := statefile.Read(filepath.Join(directory, StateFileName))
	if err := errors.Join(err, json.Unmarshal(payload, &stored)); err != nil {
		return nil, err
	}
	return placement.VerifyMap(stored.Document, key)
}

func (d *stateDirectory) storeState(state consensus.State) error {
	// Until the first promise, the previous release can still run in this directory.
	if state.IsUpgraded && state.Promised == (consensus.Ballot{}) && !d.file.IsOriginal() {
		return atomicfile.WriteOwned(d.getPath(MapFileName), state.Current.Document, 0o644)
	}
	payload, err := json.Marshal(storedState{state.DirectoryID, state.Promised, state.Accepted, state.IsUpgraded, state.Current.Document})
	// The process has lost nothing if its directory was deleted.
	if err := errors.Join(err, os.MkdirAll(d.lock.Name(), 0o750)); err != nil {
		return err
	}
	if err := d.file.Write(payload); err != nil {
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
