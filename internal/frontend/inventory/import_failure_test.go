package inventory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestFailedImportChangesNeitherFile(t *testing.T) {
	file, output, conflicting := newFile(t), newFile(t), newFile(t)
	kept, deleted := createVolume(t, file, "kept"), createVolume(t, output, "deleted")
	createVolume(t, conflicting, "deleted")
	createVolume(t, conflicting, "kept")
	for outputPath, list := range map[string]string{
		filepath.Join(t.TempDir(), "missing", "ids.csv"): "new,p0/r1\n",
		output.Path:      "new,p0/r1\ntypo,pO/r1\n",
		conflicting.Path: "new,p0/r1\n",
	} {
		if _, err := file.ImportList(t.Context(), ImportOptions{List: newList(list), OutputPath: outputPath}); err == nil {
			t.Errorf("the import of %q with the output %s has succeeded", list, outputPath)
		}
		requireIDs(t, file, kept)
		requireIDs(t, output, deleted)
	}
}

func TestImportAcceptsNewInventoryAsOutput(t *testing.T) {
	file, link := newFile(t), newFile(t)
	requireNoError(t, os.Symlink(file.Path, link.Path))
	if counts, err := file.ImportList(t.Context(), ImportOptions{List: newList(sampleList), OutputPath: link.Path}); err != nil || counts.New != 2 {
		t.Errorf("ImportList = %+v, %v; expected 2 new volumes", counts, err)
	}
}

func TestImportFromStalledPipeBlocksNoCreation(t *testing.T) {
	file := newFile(t)
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := file.ImportList(t.Context(), ImportOptions{List: List{"list.csv", reader}})
		result <- err
	}()
	fmt.Fprintln(writer, "disk,p0/r0")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	id, err := file.AddID(ctx, generateID(t, file, "disk"))
	requireNoError(t, errors.Join(err, writer.Close(), <-result))
	requireIDs(t, file, id)
}

func TestWriterRemovesTemporaryFileOfKilledCommand(t *testing.T) {
	file := newFile(t)
	abandonedPath := filepath.Join(filepath.Dir(file.Path), ".ids.csv.pending-123")
	requireNoError(t, os.WriteFile(abandonedPath, nil, 0o600))
	createVolume(t, file, "disk")
	if _, err := os.Stat(abandonedPath); err == nil {
		t.Errorf("%s still exists", abandonedPath)
	}
}
