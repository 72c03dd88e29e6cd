package replica

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const sectorSize = 512

// testFile stores a string.
type testFile struct {
	t         *testing.T
	directory directory
	path      string
}

func newTestFile(t *testing.T) testFile {
	t.Helper()
	d, err := openDirectory(t.TempDir())
	requireError(t, err, nil)
	t.Cleanup(func() { requireError(t, d.Close(), nil) })
	return testFile{t, d, filepath.Join(d.path, "value")}
}

func (f testFile) readBytes() []byte {
	data, err := os.ReadFile(f.path)
	requireError(f.t, err, nil)
	return data
}

// storeValue returns the resulting bytes.
func (f testFile) storeValue(value string) []byte {
	requireError(f.t, f.directory.storeValue("value", 1, value, syncNow), nil)
	return f.readBytes()
}

func (f testFile) loadBytes(data []byte) (value string, err error) {
	requireError(f.t, os.WriteFile(f.path, data, 0o600), nil)
	err = f.directory.loadValue("value", map[int]any{1: &value})
	return value, err
}

// The slot that the update writes has either blanks or, if those were not durable, the record before the previous one.
func TestTornUpdateLeavesPreviousOrNewValue(t *testing.T) {
	f := newTestFile(t)
	values := []string{strings.Repeat("a", 1200), strings.Repeat("b", 1200), strings.Repeat("c", 1200)}
	first, second, third := f.storeValue(values[0]), f.storeValue(values[1]), f.storeValue(values[2])
	const sectorCount, halfMask, allSectors = 3, 0b111, 0b111_111
	for _, overwritten := range [][]byte{first, second} {
		for writtenSectors := range allSectors + 1 {
			data := slices.Concat(overwritten[:slotAlignment], second[slotAlignment:])
			for sector := range instanceCount * sectorCount {
				if offset := sector/sectorCount*fileBlockSize + sector%sectorCount*sectorSize; writtenSectors&(1<<sector) != 0 {
					copy(data[offset:], third[offset:][:sectorSize])
				}
			}
			value, err := f.loadBytes(data)
			requireError(t, err, nil)
			requireEqual(t, "the value", value, map[bool]string{false: values[1], true: values[2]}[writtenSectors&halfMask == halfMask || writtenSectors>>sectorCount == halfMask])
			requireEqual(t, "the number of records after the load", len(decodeSlots(f.readBytes())), instanceCount)
		}
	}
}

func TestDamagedRecordCausesNoRollback(t *testing.T) {
	f := newTestFile(t)
	f.storeValue("old")
	data := f.storeValue("new")
	for _, damaged := range [][]byte{bytes.ReplaceAll(data, []byte("new"), []byte("now")), data[:len(data)/2], make([]byte, len(data))} {
		_, err := f.loadBytes(damaged)
		requireErrorText(t, err, f.path)
	}
}

func TestValueWithDeferredSyncKeepsPreviousRecord(t *testing.T) {
	f := newTestFile(t)
	f.storeValue("old")
	for _, value := range []string{"first", "second"} {
		requireError(t, f.directory.storeValue("value", 1, value, syncLater), nil)
	}
	data := f.readBytes()
	for expected, stored := range map[string][]byte{"second": data, "old": bytes.ReplaceAll(data, []byte("second"), []byte("      "))} {
		value, err := f.loadBytes(stored)
		requireError(t, err, nil)
		requireEqual(t, "the value", value, expected)
	}
}

// The checkpoint has the mark already, so that the write changes no state.
func TestUpdateAfterCheckpointSyncsIt(t *testing.T) {
	a, _ := createPair(t, modePair)
	c := a.getCopy()
	var modes []syncMode
	store := c.state.store
	c.state.store = func(s state, mode syncMode) error {
		modes = append(modes, mode)
		return store(s, mode)
	}
	w := mirroredWrite{Extent: getBlockExtent(0), Position: position{Token: 1, Sequence: 1}}
	c.recentWrites.addWrite(w)
	requireError(t, c.state.change(func(s *state) { c.applyCheckpoint(s, checkpoint{ID: "new", Copies: []CopyID{c.id}}) }), nil)
	_, err := c.state.update(func(*state) error { return ErrNotPrimary })
	requireError(t, err, ErrNotPrimary)
	requireError(t, errors.Join(c.markIntent(w), c.state.change(func(*state) {})), nil)
	if expected := []syncMode{syncLater, syncNow}; !slices.Equal(modes, expected) {
		t.Errorf("the modes of the updates are %v, expected %v", modes, expected)
	}
}

func TestValueOfAnySizeIsStored(t *testing.T) {
	f := newTestFile(t)
	for _, size := range []int{0, 4000, slotAlignment, 5, 40_000, 40_001, 1} {
		expected := strings.Repeat("<", size/6) + strings.Repeat("x", size%6) // JSON escapes "<" with 6 bytes.
		value, err := f.loadBytes(f.storeValue(expected))
		requireError(t, err, nil)
		requireEqual(t, "the value", value, expected)
	}
}

func TestUpdateDoesNotChangeHardLink(t *testing.T) {
	f := newTestFile(t)
	expected := f.storeValue("old")
	requireError(t, os.Link(f.path, f.path+".link"), nil)
	f.storeValue("new")
	f.path += ".link"
	requireEqual(t, "the content of the link", string(f.readBytes()), string(expected))
}

// Bug 572. 4ef5e91 takes 6 and 4 syncs. Bug 902 needs one for the write counter.
// The child process syncs a marker directory before and after each return.
func TestReturnOfCopyTakesFewSyncs(t *testing.T) {
	const variable = "REPLICA_TEST_MARKER"
	if marker := os.Getenv(variable); marker != "" {
		a, b := createPair(t, modePair)
		a.waitForCompleteTerm().requireWrite(0, 1)
		a.stopProcess()
		term := b.waitForTerm()
		for range 2 {
			a.crashProcess()
			term.requireWrite(0, 2)
			a.isUnreachable.Store(true)
			a.openCopy()
			requireError(t, atomicfile.SyncDirectory(marker), nil)
			a.isUnreachable.Store(false)
			term.waitForPeers()
			requireError(t, atomicfile.SyncDirectory(marker), nil)
			term.requireWrite(0, 3)
			requireEqual(t, "the data of a", a.getBlocks(), b.getBlocks())
		}
		return
	}
	t.Parallel()
	marker, err := filepath.EvalSymlinks(t.TempDir())
	requireError(t, err, nil)
	command := exec.Command(testenv.RequireProgram(t, "strace"), "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync,fdatasync", "-o", marker+"/trace", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"="+marker)
	testenv.RunCommand(t, 2*testTimeout, command)
	trace, err := os.ReadFile(marker + "/trace")
	requireError(t, err, nil)
	phases := regexp.MustCompile(`fsync\(\d+<`+regexp.QuoteMeta(marker)+`>`).Split(string(trace), -1)
	requireEqual(t, "the number of phases", len(phases), 5)
	requireEqual(t, "the number of syncs for the return of a former primary", strings.Count(phases[1], "sync("), 5)
	requireEqual(t, "the number of syncs for the return of a secondary", strings.Count(phases[3], "sync("), 4)
}
