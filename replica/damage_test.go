package replica

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// damage changes the sector at offset of a file's content.
type damage struct {
	kind   string
	offset int
}

const (
	kindZero       = "zeros"
	kindFlip       = "a flipped bit"
	kindTruncation = "a truncation"
	kindUnreadable = "an unreadable sector"
)

func (d damage) String() string { return fmt.Sprintf("%s at offset %d", d.kind, d.offset) }

// listDamages yields each of kinds for each sector of data.
func listDamages(data []byte, kinds ...string) iter.Seq[damage] {
	return func(yield func(damage) bool) {
		for offset := 0; offset < len(data); offset += sectorSize {
			for _, kind := range kinds {
				if !yield(damage{kind, offset}) {
					return
				}
			}
		}
	}
}

// applyTo flips a bit of the last digit if there is one, so that JSON stays valid.
func (d damage) applyTo(original []byte) []byte {
	data := slices.Clone(original)
	switch sector := data[d.offset:min(d.offset+sectorSize, len(data))]; d.kind {
	case kindZero:
		clear(sector)
	case kindFlip:
		sector[min(len(sector)-1, max(24, bytes.LastIndexAny(sector, "0123456789")))] ^= 1
	case kindTruncation:
		return data[:d.offset]
	}
	return data
}

func readTestFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	requireError(t, err, nil)
	return data
}

// openWithoutPeers returns what a copy loads, or the error of OpenHost or OpenCopy.
func (s *testServer) openWithoutPeers() (loaded state, token uint64, err error) {
	config := s.hostConfig
	config.Call = func(context.Context, string, []byte) ([]byte, error) { return nil, errUnreachable }
	if s.mode != modeLog {
		config.StateFile = ""
	}
	host, err := OpenHost(config)
	if err != nil {
		return loaded, 0, err
	}
	defer func() { requireError(s.t, host.Close(), nil) }()
	resynchronize := func(context.Context, Session, []Extent) error { return nil }
	c, err := host.OpenCopy(CopyConfig{Volume: s.id, Directory: s.directory, Peers: s.peers, Resynchronize: resynchronize})
	if err != nil {
		return loaded, 0, err
	}
	return c.state.getSnapshot().state, c.fence.Token(), nil
}

// createSoleCopy stops a copy whose last commit is a write-intent mark.
func createSoleCopy(t *testing.T, mode testMode) (a *testServer, stored state, token uint64) {
	t.Helper()
	a, b := createPair(t, mode)
	term := a.waitForCompleteTerm()
	b.stopProcess()
	term.requireWrite(0, 1)
	term.requireWrite(4, 2)
	c := a.getCopy()
	a.stopProcess()
	return a, c.state.getSnapshot().state, c.fence.Token()
}

// Bug 700. The tests of each format have the unreadable sectors, and the sectors of the state file that were never written.
func TestDamagedSectorOfAnyFileIsHarmlessOrDetected(t *testing.T) {
	t.Parallel()
	for _, mode := range []testMode{modeFiles, modeLog} {
		t.Run(string(mode), func(t *testing.T) { sweepFiles(t, mode) })
	}
}

func sweepFiles(t *testing.T, mode testMode) {
	t.Helper()
	a, expected, expectedToken := createSoleCopy(t, mode)
	paths, err := filepath.Glob(filepath.Join(a.directory, "*"))
	requireError(t, err, nil)
	if mode == modeLog {
		paths = append(paths, a.hostConfig.StateFile)
	}
	originals := map[string][]byte{}
	for _, path := range paths {
		originals[path] = readTestFile(t, path)
	}
	for damagedPath, original := range originals {
		for d := range listDamages(original, kindZero, kindFlip, kindTruncation) {
			if damagedPath == a.hostConfig.StateFile && len(bytes.Trim(original[d.offset:][:sectorSize], "\x00")) == 0 {
				continue
			}
			for path, data := range originals {
				requireError(t, os.WriteFile(path, data, 0o600), nil)
			}
			requireError(t, os.WriteFile(damagedPath, d.applyTo(original), 0o600), nil)
			loaded, token, err := a.openWithoutPeers()
			isIntact := err == nil && token == expectedToken && reflect.DeepEqual(loaded, expected)
			isDetected := err != nil && strings.Contains(err.Error(), damagedPath) || err == nil && token == expectedToken && loaded.IsRolledBack
			if !isIntact && (d.kind != kindTruncation || !isDetected) {
				t.Fatalf("%s with %s gives %+v, token %d and error %v, expected %+v and token %d", damagedPath, d, loaded, token, err, expected, expectedToken)
			}
		}
	}
}

// Bug 700.
func TestRestoredStateFileIsRefused(t *testing.T) {
	a, _, _ := createSoleCopy(t, modeLog)
	backup := readTestFile(t, a.hostConfig.StateFile)
	a.waitForTerm().requireWrite(6, 3)
	a.stopProcess()
	requireError(t, os.WriteFile(a.hostConfig.StateFile, backup, 0o600), nil)
	requireErrorText(t, a.tryOpenCopy(), "is rolled back")
	requireError(t, os.Remove(filepath.Join(a.directory, stateFileName)), nil)
	requireEqual(t, "the role after the remedy in the message", a.openCopy().GetStatus().Role, RoleEmpty)
}

// Bug 700.
func TestLostFenceFileAdmitsNoEarlierWriter(t *testing.T) {
	a, _, token := createSoleCopy(t, modeFiles)
	requireError(t, os.Remove(filepath.Join(a.directory, fenceFileName)), nil)
	_, err := a.openCopy().fence.OpenSession(token - 1)
	requireError(t, err, ErrFenced)
}

// Bug 700. A power loss has undone the blanking of the previous record.
func TestDamageAfterPowerLossDoesNotRestorePreviousRecord(t *testing.T) {
	f := newTestFile(t)
	previous, latest := f.storeValue("value 1"), f.storeValue("value 2")
	data := slices.Concat(previous[:len(previous)/2], latest[len(latest)/2:])
	for d := range listDamages(data, kindZero, kindFlip, kindTruncation) {
		if value, err := f.loadBytes(d.applyTo(data)); value != "value 2" && (err == nil || d.kind != kindTruncation) {
			t.Fatalf("%s gives %q and the error %v, expected the latest value", d, value, err)
		}
	}
}

// Bug 760. The file system fails, and loses what the counter's last sync did not cover.
func TestLossOfUnsyncedCounterIsNoRollback(t *testing.T) {
	a, b := createPair(t, modeLog)
	cutPower := a.trackCounterSyncs()
	term := a.waitForCompleteTerm()
	b.stopProcess()
	for block := range blockCount {
		term.requireWrite(block, 1)
	}
	cutPower()
	requireEqual(t, "the role", a.openCopy().GetStatus().Role, RoleSecondary)
	a.waitForTerm().requireBlock(blockCount-1, 1)
}

// Bug 760. No write syncs the counter that the advance has raised.
func TestLossOfUnsyncedCounterAfterAdvanceIsNoRollback(t *testing.T) {
	a, _ := createPair(t, modeLog)
	a.getCopy().counter.isComplete.Store(true) // The advance would sync an incomplete counter itself.
	cutPower := a.trackCounterSyncs()
	requireError(t, a.waitForCompleteTerm().advanceUnless(t.Context(), func() bool { return false }), nil)
	cutPower()
	a.openCopy()
	requireEqual(t, "IsRolledBack", a.getState().IsRolledBack, false)
}
