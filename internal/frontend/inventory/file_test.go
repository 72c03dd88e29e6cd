package inventory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireInputError(t *testing.T, err error, expected string) {
	t.Helper()
	if _, ok := errors.AsType[InputError](err); !ok || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected an InputError with %q", err, expected)
	}
}

func generateID(t *testing.T, file File, name string) placement.VolumeID {
	t.Helper()
	id, err := file.Map.GenerateVolumeID(name, []string{"p0/r0"}, rand.Reader)
	requireNoError(t, err)
	return id
}

func createVolume(t *testing.T, file File, name string) placement.VolumeID {
	t.Helper()
	id, err := file.AddID(t.Context(), generateID(t, file, name))
	requireNoError(t, err)
	return id
}

func requireIDs(t *testing.T, file File, expected ...placement.VolumeID) {
	t.Helper()
	if ids, err := file.ListIDs(t.Context()); err != nil || !slices.Equal(ids, expected) {
		t.Fatalf("ListIDs = %v, %v for %q; expected %v", ids, err, readIDFile(t, file), expected)
	}
}

// requireLocked fails unless a writer waits for the lock of file.
func requireLocked(t *testing.T, file File) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := file.AddID(ctx, generateID(t, file, "blocked")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("AddID returned %v, expected a timeout", err)
	}
}

func TestSpellingsOfOneNameKeepItsID(t *testing.T) {
	spellings := []string{"caf\u00e9", "cafe\u0301", "caf\u00e9 ", " caf\u00e9", "caf\u00e9\t", "caf\u00e9\u00a0"}
	for _, name := range spellings {
		file := newFile(t)
		id := createVolume(t, file, name)
		for _, other := range spellings {
			if repeated := createVolume(t, file, other); repeated != id {
				t.Errorf("%q has the ID %v, and %q has %v", name, id, other, repeated)
			}
		}
		importList(t, file, name+",p0/r0", Counts{Existing: 1})
		importList(t, file, `"`+name+`",p0/r0`, Counts{Existing: 1})
	}
}

func TestAnyNameKeepsFileReadable(t *testing.T) {
	for _, name := range []string{"a\nb", "a\rb", "a\x1bb", "\ufeffa", "a\",\n", "a;b;c", "a\tb\tc", "#a", "id", "vl1.a.b"} {
		file := newFile(t)
		id := createVolume(t, file, name)
		importList(t, file, sampleList, Counts{New: 2})
		content := importList(t, file, sampleList, Counts{Existing: 2})
		if !strings.HasPrefix(content, id.String()+",") || strings.Count(content, "\n") != 3 || createVolume(t, file, name) != id {
			t.Errorf("file = %q, expected 3 lines, the first with %s", content, id)
		}
	}
}

func TestConcurrentCreationsGiveOneIDPerName(t *testing.T) {
	const nameCount = 4
	file := newFile(t)
	ids := make([]placement.VolumeID, 8*nameCount)
	var calls sync.WaitGroup
	for index := range ids {
		generated := generateID(t, file, fmt.Sprint("disk-", index%nameCount))
		calls.Go(func() { ids[index], _ = file.AddID(t.Context(), generated) })
	}
	calls.Wait()
	stored, err := file.ListIDs(t.Context())
	requireNoError(t, err)
	for index, id := range ids {
		if len(stored) != nameCount || !slices.Contains(stored, id) || id != ids[index%nameCount] {
			t.Errorf("call %d returned %v, and the file has %v", index, id, stored)
		}
	}
}

func TestInterruptedAppendHasNoEffect(t *testing.T) {
	file := newFile(t)
	first := createVolume(t, file, "first")
	before := readIDFile(t, file)
	createVolume(t, file, "a, b")
	comment := "#" + readIDFile(t, file)[len(before)+1:]
	for length := range len(comment) + 1 {
		for _, tail := range []string{comment[:length], strings.Repeat("\x00", length)} {
			requireNoError(t, os.WriteFile(file.Path, []byte(before+tail), 0o600))
			requireIDs(t, file, first)
			requireIDs(t, file, first, createVolume(t, file, "a, b"))
		}
	}
}

func TestChangesKeepColumnsAndCommentsOfEditedInventory(t *testing.T) {
	file := newFile(t)
	kept, deleted := generateID(t, file, "kept"), generateID(t, file, "deleted")
	for _, content := range listExports(t, fmt.Sprintf("# eu1\nName^Owner^Volume ID\ndeleted^bob^%v\nkept^alice^%v\n", deleted, kept)) {
		requireNoError(t, os.WriteFile(file.Path, []byte(content), 0o600))
		added := createVolume(t, file, "added; 1")
		requireIDs(t, file, deleted, createVolume(t, file, "kept"), added)
		replacement, removedCount, err := file.prepareRemoval(t.Context(), []*indexedVolume{{VolumeRef: placement.VolumeRef{Key: placement.GetVolumeKey(deleted)}}, {}})
		requireNoError(t, err)
		requireNoError(t, replacement.Commit())
		requireIDs(t, file, kept, added)
		if actual := readIDFile(t, file); removedCount != 1 || !strings.Contains(actual, "alice") || !strings.HasPrefix(actual, "# eu1\nName") {
			t.Errorf("after %d removals, %q has become %q", removedCount, content, actual)
		}
	}
}

func TestDanglingSymlinkSharesFileAndLockWithTarget(t *testing.T) {
	direct, linked := newFile(t), newFile(t)
	requireNoError(t, os.Symlink(direct.Path, linked.Path))
	unlock, err := direct.lock(t.Context())
	requireNoError(t, err)
	requireLocked(t, linked)
	unlock()
	importList(t, linked, sampleList, Counts{New: 2})
	importList(t, direct, sampleList, Counts{Existing: 2})
}
