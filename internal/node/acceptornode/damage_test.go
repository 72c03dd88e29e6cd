package acceptornode

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const sectorSize = 512

// damageFixture has two consecutive states of one acceptor, each of several sectors.
type damageFixture struct {
	t               *testing.T
	verifier        control.Client
	earlier, latest consensus.State
}

func newDamageFixture(t *testing.T, isLegacy bool) *damageFixture {
	t.Helper()
	key, topology := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), placement.Topology{CellsPerPod: 64}
	for index := range 5 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: testenv.FindFreeAddress(t), Location: fmt.Sprint("p0/r", index)})
	}
	first, _, err := placement.BuildFirstMap(topology, placement.ClusterID{1}, placement.DeriveSigner(key))
	if isLegacy {
		first, _, err = placement.BuildMap(topology, placement.ClusterID{1})
	}
	requireNoError(t, err)
	second, err := first.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	f := &damageFixture{t: t, verifier: control.Client{Keyring: keyring.Generate(first.ClusterID), PublicKey: placement.DerivePublicKey(key)}}
	f.earlier = consensus.State{DirectoryID: placement.DirectoryID{1}, IsUpgraded: isLegacy, Current: placement.SignedMap{Map: first, Document: placement.SignMap(first, key)}}
	f.latest = f.earlier
	f.latest.Current = placement.SignedMap{Map: second, Document: placement.SignMap(second, key)}
	if !isLegacy {
		f.latest.Promised = consensus.Ballot{Counter: 7}
		f.latest.Accepted = &consensus.Request{Phase: consensus.PhaseAccept, Ballot: f.latest.Promised, Body: placement.EncodeBody(second)}
	}
	return f
}

// openDirectory loads the state at path, and then stores the states written.
func (f *damageFixture) openDirectory(path string, written ...consensus.State) (consensus.State, error) {
	directory, err := lockStateDirectory(Config{IsEphemeral: true, StateDirectory: path})
	requireNoError(f.t, err)
	defer func() { requireNoError(f.t, directory.unlock()) }()
	loaded, err := directory.loadState(f.verifier, slog.New(slog.DiscardHandler))
	for _, state := range written {
		requireNoError(f.t, errors.Join(err, directory.storeState(state)))
	}
	return loaded, err
}

// The steps of a write of latest, after which the power can fail.
const (
	beforeRename = "before the rename"
	afterRename  = "after the rename"
	afterWrite   = "after the write"
)

// createDirectory returns a directory in which the write of latest has reached step, and the state that a reply may have revealed.
func (f *damageFixture) createDirectory(step string) (path string, expected consensus.State) {
	path = f.t.TempDir()
	_, err := f.openDirectory(path, f.earlier)
	requireNoError(f.t, err)
	statePath := filepath.Join(path, StateFileName)
	if step == afterWrite {
		_, err = f.openDirectory(path, f.latest)
		requireNoError(f.t, err)
		return path, f.latest
	}
	other := f.t.TempDir()
	_, err = f.openDirectory(other, f.latest)
	requireNoError(f.t, errors.Join(err, os.Rename(filepath.Join(other, StateFileName), statePath+".next"), os.Link(statePath, statePath+".previous")))
	if step == beforeRename {
		return path, f.earlier
	}
	requireNoError(f.t, os.Rename(statePath+".next", statePath))
	return path, f.latest
}

// damages change the sector at offset of the file at path, and keep its inode if it stays readable.
var damages = map[string]func(path string, data []byte, offset int) error{
	"zeroed": func(path string, data []byte, offset int) error {
		clear(data[offset:min(offset+sectorSize, len(data))])
		return os.WriteFile(path, data, 0o600)
	},
	"flipped": func(path string, data []byte, offset int) error {
		data[offset] ^= 0x10
		return os.WriteFile(path, data, 0o600)
	},
	"truncated": func(path string, _ []byte, offset int) error { return os.Truncate(path, int64(offset)) },
	// Each file is read whole, so the sector does not matter. A read of the unmapped address 0 gives EIO, like a bad sector.
	"unreadable": func(path string, _ []byte, _ int) error {
		return errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path))
	},
}

func isSameState(a, b consensus.State) bool {
	return a.DirectoryID == b.DirectoryID && a.Promised == b.Promised && reflect.DeepEqual(a.Accepted, b.Accepted) &&
		a.IsUpgraded == b.IsUpgraded && bytes.Equal(a.Current.Document, b.Current.Document)
}

// checkDamage returns an error unless the directory at path gives expected, a new voter or a refusal that says what to do.
// Only the state file is essential, so damage to another file must give expected.
func (f *damageFixture) checkDamage(path, name string, isEssential bool, expected consensus.State) error {
	loaded, err := f.openDirectory(path)
	switch {
	case err == nil && isSameState(loaded, expected):
		_, err = f.openDirectory(path, f.latest) // The next write succeeds too.
		return err
	case !isEssential:
		return fmt.Errorf("the state has the ID %v and version %d with the error %w, expected the intact state", loaded.DirectoryID, getVersion(loaded.Current.Map), err)
	case err != nil && strings.Contains(err.Error(), name) && strings.Contains(err.Error(), "empty the state directory"):
		return nil
	case err != nil:
		return fmt.Errorf("the refusal names no file or no remedy: %w", err)
	case loaded.DirectoryID == expected.DirectoryID || loaded.IsUpgraded:
		return fmt.Errorf("the acceptor may vote with version %d and the promise %v", getVersion(loaded.Current.Map), loaded.Promised)
	}
	if again, err := f.openDirectory(path); err != nil || !isSameState(again, loaded) {
		return fmt.Errorf("the new directory ID %v is %v after a restart, with the error %w", loaded.DirectoryID, again.DirectoryID, err)
	}
	return nil
}

// Bug 820. The leftovers of an interrupted write can have any content, so this also covers the torn writes of a power loss.
func TestDamageToAnySectorIsDetected(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isLegacy    bool
		step, name  string
		isEssential bool
	}{
		{false, afterWrite, StateFileName, true},
		{false, beforeRename, StateFileName, true},
		{false, beforeRename, StateFileName + ".next", false},
		{false, afterRename, StateFileName, true},
		{false, afterRename, StateFileName + ".previous", false},
		{true, afterWrite, StateFileName, true},
		// The previous release may have stored a later map in this file.
		{true, afterWrite, MapFileName, true},
	} {
		t.Run(fmt.Sprintf("%s %s with isLegacy = %t", test.name, test.step, test.isLegacy), func(t *testing.T) {
			t.Parallel()
			f := newDamageFixture(t, test.isLegacy)
			for damageName, damage := range damages {
				for offset, size := 0, 1; offset < size; offset += sectorSize {
					directory, expected := f.createDirectory(test.step)
					path := filepath.Join(directory, test.name)
					data, err := os.ReadFile(path)
					if size = len(data); size <= sectorSize {
						t.Fatalf("the file has %d bytes and the error %v, expected several sectors", size, err)
					}
					requireNoError(t, damage(path, data, offset))
					if err := f.checkDamage(directory, test.name, test.isEssential, expected); err != nil {
						t.Errorf("with offset %d %s: %v", offset, damageName, err)
					}
				}
			}
		})
	}
}
