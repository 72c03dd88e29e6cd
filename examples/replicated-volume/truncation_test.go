//go:build long

package main

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// The write of the last sector restores the size of a data file that was truncated just before it.
func TestTruncationDuringWriteOfLastSectorLosesNoData(t *testing.T) {
	const file, write = examplePackage + "/internal/datafile/sectors.go", "if _, err := f.data.WriteAt(sectors, offset)"
	binary := mutation.BuildBinary(t, examplePackage, []mutation.Edit{
		{File: file, Old: "import (", New: `import ("os"`},
		{File: file, Old: write, New: `if _, err := os.Stat(f.data.Name() + ".truncate"); err == nil { _ = f.data.Truncate(SectorSize) }; ` + write},
	})
	v := createTestVolume(t)
	v.binary = binary
	c, primaryIndex, primary, _ := v.startCopies()
	expected := strings.Repeat("D", 512)
	c.writeValue(expected, volumeSize/2)
	runScript(t, v.directories[primaryIndex], "touch data.truncate")
	c.writeValue(expected, volumeSize-512)
	requireFailure(t, primary, "is truncated")
	c.requireValue(expected, volumeSize/2)
	c.requireValue(expected, volumeSize-512)
}
