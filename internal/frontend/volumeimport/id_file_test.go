package volumeimport

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeCreatedID starts the ID file with an ID of name, as "volume create" prints it.
func writeCreatedID(t *testing.T, options Options, name string) string {
	t.Helper()
	id, err := options.Map.GenerateVolumeID(name, []string{"p0/r0"}, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(options.IDFile, []byte(id.String()+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return id.String()
}

func TestNameWithSurroundingWhitespaceKeepsItsID(t *testing.T) {
	for _, name := range []string{"disk ", " disk", "disk\t", "disk\u00a0"} {
		options := newOptions(t)
		writeCreatedID(t, options, name)
		importList(t, options, name+",p0/r0", Counts{Existing: 1})
		importList(t, options, `"`+name+`",p0/r0`, Counts{Existing: 1})
	}
}

func TestControlCharacterInNameKeepsIDFileReadable(t *testing.T) {
	for _, name := range []string{"a\nb", "a\rb", "a\x1bb", "\ufeffa", "a\",\n"} {
		options := newOptions(t)
		id := writeCreatedID(t, options, name)
		importList(t, options, sampleList, Counts{New: 2})
		content := importList(t, options, sampleList, Counts{Existing: 2})
		if !strings.HasPrefix(content, id+",") || strings.Count(content, "\n") != 3 {
			t.Errorf("ID file = %q, expected 3 lines, the first with %s", content, id)
		}
	}
}

func TestDanglingSymlinkSharesIDFileAndLockWithTarget(t *testing.T) {
	direct := newOptions(t)
	linked := newOptions(t)
	target, err := filepath.Rel(filepath.Dir(linked.IDFile), direct.IDFile)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(target, linked.IDFile); err != nil {
		t.Fatal(err)
	}
	lock, err := lockIDFile(direct.IDFile)
	if err != nil {
		t.Fatal(err)
	}
	linked.List = strings.NewReader(sampleList)
	if _, err := Run(t.Context(), linked); err == nil || !strings.Contains(err.Error(), "another import is using it") {
		t.Errorf("Run = %v, expected a lock error", err)
	}
	if err := lock.Close(); err != nil {
		t.Fatal(err)
	}
	importList(t, linked, sampleList, Counts{New: 2})
	importList(t, direct, sampleList, Counts{Existing: 2})
}
