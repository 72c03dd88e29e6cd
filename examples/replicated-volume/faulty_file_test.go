package main

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// faultyFile injects disk faults.
type faultyFile struct {
	dataFile
	// unreadableSectors has the indexes of the sectors that fail reads until they are overwritten.
	unreadableSectors sync.Map
	// truncatesBeforeWrite makes the next WriteAt truncate the file to one sector first.
	truncatesBeforeWrite atomic.Bool
}

// markUnreadable also erases the range, so that only a repair restores its data.
func (f *faultyFile) markUnreadable(start, end int64) error {
	for index := start / sectorSize; index*sectorSize < end; index++ {
		f.unreadableSectors.Store(index, true)
	}
	_, err := f.dataFile.WriteAt(make([]byte, end-start), start)
	return err
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for index := offset / sectorSize; index*sectorSize < offset+int64(len(buffer)); index++ {
		if _, isUnreadable := f.unreadableSectors.Load(index); isUnreadable {
			return 0, syscall.EIO
		}
	}
	return f.dataFile.ReadAt(buffer, offset)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.truncatesBeforeWrite.Swap(false) {
		if err := f.Truncate(sectorSize); err != nil {
			return 0, err
		}
	}
	byteCount, err := f.dataFile.WriteAt(data, offset)
	for index := (offset + sectorSize - 1) / sectorSize; index < (offset+int64(byteCount))/sectorSize; index++ {
		f.unreadableSectors.Delete(index)
	}
	return byteCount, err
}

// startCopiesWithFaultyPrimary runs copy 0 in this process, and returns once it is primary.
func (v *testVolume) startCopiesWithFaultyPrimary() (disk *faultyFile, secondary *testenv.Process) {
	// As the sole copy it wins before copy 1 starts.
	testenv.RunCommand(v.t, testTimeout, v.buildCommand("promote", v.directories[0], "--other-copy-is-lost"))
	s := &server{name: "copy-0", address: netip.MustParseAddrPort(v.addresses[0])}
	s.peer.address, s.peer.timeout = v.startProxy(v.addresses[1]), 5*time.Second
	disk = &faultyFile{}
	var running sync.WaitGroup
	v.t.Cleanup(running.Wait)
	running.Go(func() {
		shared := &options{configFile: v.cluster.ConfigFile(), volume: v.volume}
		v.t.Log("copy 0 returned:", s.openAndRun(v.t.Context(), shared, v.directories[0], func(ctx context.Context) error {
			disk.dataFile, s.data = s.data, disk
			return s.serve(ctx)
		}))
	})
	testenv.WaitUntil(v.t, testTimeout, "copy 0 is primary", func() bool { return s.term.Load() != nil })
	secondary = v.startCopy(1)
	v.waitForEqualCopies()
	return disk, secondary
}
