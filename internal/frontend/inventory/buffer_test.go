package inventory

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

func TestPipedImportWritesNothingBesideSymlink(t *testing.T) {
	file := newFile(t)
	createVolume(t, file, "first")
	opened, err := os.Open(file.Path)
	requireNoError(t, err)
	defer opened.Close()
	// This directory of links is read-only for root too.
	link := File{fmt.Sprintf("/proc/self/fd/%d", opened.Fd()), file.Map}
	_, closeList, err := link.bufferList(t.Context(), List{"-", io.MultiReader(strings.NewReader("second,p0/r1\n"))})
	requireNoError(t, err)
	closeList()
}
