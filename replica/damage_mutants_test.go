package replica

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

func TestRemovingStorageCheckFailsTest(t *testing.T) {
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, file, old, replacement, test string }{
		{"a block is not checked", "block.go", "(block) != crc32", "(block) == 1+crc32", "LogSurvivesDamage"},
		{"a missing commit counts as torn", "log_file.go", "f.header.EndIndex < syncedEndIndex", "syncedEndIndex < 0", "LogRefusesDamage"},
		{"a snapshot overwrites the segment", "log_file.go", "firstSegmentIndex+f.snapshotBlockCount <= f.header.StartIndex", "true", "PowerLossLeaves"},
		{"a segment exceeds its half", "log_file.go", "if limit > 0 && ", "if false && ", "StateFileCommitsOnFull"},
		{"the floor is not synced", "counter.go", "value), f.blocks.syncData())", "value))", "LossOfUnsyncedCounter"},
		{"one block has the inherited write", "counter.go", "if f.isComplete.Load()", "if f.isComplete.Load() && offset == 0", "LastWriteSurvives"},
		{"idle copies survive the state file", "host.go", "context.AfterFunc(h.log.ctx, h.failCopies)", "", "FailedStateFileLeaves"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "replica/" + m.file, Old: m.old, New: m.replacement}}, Package: "replica", Tests: "^Test" + m.test,
		})
	}
	mutation.Run(t, mutants)
}
