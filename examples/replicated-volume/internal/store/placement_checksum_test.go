package store

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// Bug 700.
func TestDamagedPlacementIsRefused(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, placementFileName)
	readContent := func(content []byte) (placementFile, error) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return readPlacementFile(directory)
	}
	const contentOfEarlierRelease = `{"format":1,"volume":"v","version":{"token":7,"sequence":1},"servers":["10.0.0.1:1","10.0.0.2:1"]}`
	expected, err := readContent([]byte(contentOfEarlierRelease))
	if err != nil || len(expected.Servers) != 2 {
		t.Fatalf("the file of an earlier release gives %+v and %v", expected, err)
	}
	if err := new(placementState).load(directory, "v", rpc.Placement{}); err != nil { // This adds the checksum.
		t.Fatal(err)
	}
	expected.needsChecksum = false
	content, err := os.ReadFile(path)
	if actual, loadError := readContent(content); err != nil || loadError != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the stored file gives %+v, %v and %v", actual, err, loadError)
	}
	for bit := range 8 * len(content) {
		content[bit/8] ^= 1 << (bit % 8)
		if actual, err := readContent(content); err == nil && (actual.Volume != "v" || !reflect.DeepEqual(actual.Placement, expected.Placement)) {
			t.Fatalf("%s gives %+v, expected an error", content, actual)
		}
		content[bit/8] ^= 1 << (bit % 8)
	}
}
