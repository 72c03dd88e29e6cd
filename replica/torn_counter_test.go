package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// padCounter returns a copy of content with zeros for the missing blocks.
func padCounter(content []byte) []byte {
	return slices.Concat(content, make([]byte, len(counterOffsets)*fileBlockSize-len(content)))
}

// loadLastWrite returns getLastWriteOfTerm for token of a counter file with content.
func loadLastWrite(t *testing.T, content []byte, token uint64) position {
	t.Helper()
	directory, err := os.Open(t.TempDir())
	requireError(t, err, nil)
	defer directory.Close()
	requireError(t, os.WriteFile(filepath.Join(directory.Name(), counterFileName), content, 0o600), nil)
	counter, err := openCounterFile(directory)
	requireError(t, err, nil)
	defer counter.file.Close()
	return counter.getLastWriteOfTerm(token)
}

// checkBlockSubsets requires one of expected as the last write of the term with token, for each subset of the unsynced blocks.
func checkBlockSubsets(t *testing.T, file *faultyFile, token uint64, expected ...position) {
	t.Helper()
	for subset := range 1 << len(counterOffsets) {
		content := padCounter(file.synced)
		for index, offset := range counterOffsets {
			if subset>>index&1 == 1 {
				copy(content[offset:], padCounter(file.data)[offset:][:fileBlockSize])
			}
		}
		if last := loadLastWrite(t, content, token); !slices.Contains(expected, last) {
			t.Errorf("the last write is %v if the blocks %03b are stored, expected one of %v", last, subset, expected)
		}
	}
}

// Bugs 1029 and 1030. The primary of a later term moves Begun. During each sync, the counter must have its own last write
// or the inherited one, and only the latter once the state has changed.
func TestLastWriteSurvivesEverySubsetOfBlocks(t *testing.T) {
	t.Parallel()
	own, inherited := position{1, 3}, position{1, 23}
	for _, mode := range []testMode{modeFiles, modeLog} {
		for _, wasComplete := range []bool{false, true} {
			for sequence := range uint64(2) {
				t.Run(fmt.Sprintf("%s, complete %t, sequence %d", mode, wasComplete, sequence), func(t *testing.T) {
					_, b := createPair(t, mode)
					c, previous := b.getCopy(), position{}
					requireError(t, c.counter.raiseTo(writeCounter{Begun: own}), nil)
					if wasComplete {
						requireError(t, c.counter.syncBegun(own), nil)
						previous = own
					}
					session, err := c.fence.OpenSession(own.Token + 1)
					requireError(t, err, nil)
					content := readTestFile(t, filepath.Join(b.directory, counterFileName))
					file := &faultyFile{memoryFile: memoryFile{slices.Clone(content)}, synced: content}
					file.beforeSync = func() { checkBlockSubsets(t, file, own.Token, previous, inherited) }
					store, storeCount := c.state.store, 0
					c.counter.blocks, c.state.store = file, func(s state, mode syncMode) error {
						defer checkBlockSubsets(t, file, own.Token, inherited)
						storeCount++
						return store(s, mode)
					}
					added := checkpoint{ID: "next", Copies: []CopyID{c.ID()}}
					requireError(t, c.applyUpdate(session, update{Checkpoint: &added, Begun: position{session.Token, sequence}, Inherited: inherited}), nil)
					requireEqual(t, "the number of stored states", storeCount, 1)
				})
			}
		}
	}
}

// Bug 1030. 328fa89f rewrites the first two blocks when it opens the counter, and syncs no write.
func TestEarlierReleaseLeavesCounterIncomplete(t *testing.T) {
	counter, err := openCounterFile(newTestFile(t).directory.File)
	requireError(t, err, nil)
	defer counter.file.Close()
	file, value := &faultyFile{}, writeCounter{Begun: position{1, 3}}
	counter.blocks = file
	requireError(t, counter.raiseTo(value), nil)
	requireError(t, counter.syncBegun(value.Begun), nil)
	requireEqual(t, "the last write before the downgrade", loadLastWrite(t, file.data, 1), value.Begun)
	for _, offset := range []int64{latestCounterOffset, syncedCounterOffset} {
		requireError(t, writeBlock(file, offset, encodeFixedSize(counterRecord{counterFormat, value})), nil)
	}
	requireEqual(t, "the last write after the downgrade", loadLastWrite(t, file.data, 1), position{})
}

// Bug 1031. A power loss under d0ca6e42 may have lowered the counters of both the primary and this copy.
func TestPositionOfEarlierTermCompletesNoCounter(t *testing.T) {
	_, b := createPair(t, modeFiles)
	c, low := b.getCopy(), position{1, 3}
	session, err := c.fence.OpenSession(low.Token + 1)
	requireError(t, err, nil)
	requireError(t, c.applyUpdate(session, update{Begun: low, Acknowledged: low}), nil)
	requireEqual(t, "the last write of the earlier term", c.counter.getLastWriteOfTerm(low.Token), position{})
}

// Bugs 1025 and 1200. A process that crashes during its first sync leaves a complete counter in the page cache only.
func TestAdvanceCompletesCounterOfPrimary(t *testing.T) {
	t.Parallel()
	for _, isCached := range []bool{false, true} {
		t.Run(fmt.Sprintf("complete in the page cache %t", isCached), func(t *testing.T) {
			a, _ := createPair(t, modeFiles)
			cutPower := a.trackCounterSyncs()
			a.getCopy().counter.isComplete.Store(isCached)
			term := a.waitForCompleteTerm()
			requireError(t, term.advanceUnless(t.Context(), func() bool { return false }), nil)
			cutPower()
			token := term.lease.Token()
			requireEqual(t, "the last write of the term", a.openCopy().counter.getLastWriteOfTerm(token), position{Token: token})
		})
	}
}

// unsyncableFile fails each sync.
type unsyncableFile struct{ blockFile }

func (unsyncableFile) syncData() error { return syscall.EIO }

// Bug 1200. With a state file, a counter that is marked as complete gets no call of syncBegun before the next generation.
func TestFailedSyncCompletesNoCounter(t *testing.T) {
	counter, err := openCounterFile(newTestFile(t).directory.File)
	requireError(t, err, nil)
	defer counter.file.Close()
	counter.blocks = unsyncableFile{counter.blocks}
	requireError(t, counter.syncBegun(position{Token: 1}), syscall.EIO)
	requireEqual(t, "isComplete", counter.isComplete.Load(), false)
}
