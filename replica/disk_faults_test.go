package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// faultyDisk has the syncs of one server's counter and state, and outlasts its processes.
type faultyDisk struct {
	// blockFile is the counter file of the latest process.
	blockFile
	server    *testServer
	isFailing atomic.Bool
	syncDelay atomic.Int64
	// mutex guards the writes of the counter, and syncedFiles.
	mutex sync.Mutex
	// syncedFiles has the durable content of the files that may have unsynced changes, by name.
	syncedFiles map[string][]byte
}

func (d *faultyDisk) attachProcess(p *testProcess) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.blockFile, p.counter.blocks = p.counter.blocks, d
	store := p.state.store
	p.state.store = func(s state, mode syncMode) error {
		if err := d.beginSync(); err != nil {
			return err
		}
		d.mutex.Lock()
		if mode == syncNow {
			delete(d.syncedFiles, stateFileName)
		} else {
			d.saveFile(stateFileName)
		}
		d.mutex.Unlock()
		return store(s, mode)
	}
}

// saveFile precedes an unsynced change. The caller holds mutex.
func (d *faultyDisk) saveFile(name string) {
	if content, err := os.ReadFile(filepath.Join(d.server.directory, name)); err != nil {
		d.server.t.Error(err)
	} else if d.syncedFiles[name] == nil {
		d.syncedFiles[name] = content
	}
}

func (d *faultyDisk) beginSync() error {
	if time.Sleep(time.Duration(d.syncDelay.Load())); d.isFailing.Load() {
		return syscall.EIO
	}
	return nil
}

func (d *faultyDisk) WriteAt(data []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.saveFile(counterFileName)
	return d.blockFile.WriteAt(data, offset)
}

func (d *faultyDisk) writeBack() {}

func (d *faultyDisk) syncData() error {
	err := d.beginSync()
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.syncedFiles, counterFileName)
	}
	return err
}

// dropUnsyncedWrites ends the process, as a power loss or a remount does.
func (d *faultyDisk) dropUnsyncedWrites() {
	d.isFailing.Store(true)
	d.server.crashProcess()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, content := range d.syncedFiles {
		requireError(d.server.t, os.WriteFile(filepath.Join(d.server.directory, name), content, 0o600), nil)
	}
	clear(d.syncedFiles)
	d.isFailing.Store(false)
}

// injectDiskFault returns when the fault has ended. It leaves some processes stopped.
func injectDiskFault(f *faultInjector, disks []*faultyDisk) {
	d := disks[f.random.IntN(len(disks))]
	delaySyncs := func(delay, duration time.Duration) {
		d.syncDelay.Store(int64(delay))
		time.Sleep(duration)
		d.syncDelay.Store(0)
	}
	failSyncs := func() {
		d.isFailing.Store(true)
		defer d.isFailing.Store(false)
		time.Sleep(50 * time.Millisecond)
		d.server.crashProcess()
	}
	faults := []struct {
		name   string
		inject func()
	}{
		{"power loss", d.dropUnsyncedWrites},
		{"power loss of all servers", func() {
			for _, d := range disks {
				d.isFailing.Store(true)
			}
			for _, d := range disks {
				d.dropUnsyncedWrites()
			}
		}},
		{"power loss just after a return", func() {
			d.server.crashProcess()
			time.Sleep(30 * time.Millisecond)
			d.server.startRun()
			time.Sleep(time.Millisecond << f.random.IntN(8))
			d.dropUnsyncedWrites()
		}},
		{"failing syncs", failSyncs},
		{"failing syncs and a remount", func() { failSyncs(); d.dropUnsyncedWrites() }},
		{"slow syncs", func() { delaySyncs(20*time.Millisecond, 100*time.Millisecond) }},
		{"hung syncs", func() { delaySyncs(3*DefaultHostPeerTimeout/2, DefaultHostPeerTimeout) }},
	}
	fault := faults[f.random.IntN(len(faults))]
	f.t.Logf("%s (drawn server %s)", fault.name, d.server.name)
	fault.inject()
}

// writeDuring writes two blocks concurrently until action has returned.
func (c *faultClient) writeDuring(lastValue *atomic.Int64, action func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for _, block := range []int{0, 2} {
		writers.Go(func() {
			for ctx.Err() == nil {
				if value := lastValue.Add(1); c.sendRequest(func(term *testTerm) error { return term.writeBlock(block, value) }) {
					c.minValues[block].Store(value)
					c.writeCount.Add(1)
				}
			}
		})
	}
	writeCount := c.writeCount.Load()
	c.waitUntil("the volume acknowledges writes", func() bool { return c.writeCount.Load() > writeCount+4 })
	action()
}

// requireTakeover lets only successor compete. The other copies stay open, so they can make it yield but not resynchronize it.
func (c *faultClient) requireTakeover(f *faultInjector, successor *testServer) {
	f.endFaults()
	for _, s := range excludeServers(f.members, successor) {
		requireError(c.t, s.stopRun(), context.Canceled)
	}
	for _, block := range []int{0, 2} {
		c.waitUntil(successor.name+" has taken over", func() bool {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			if term := successor.findTerm(); term == nil || term.WaitForPeers(ctx) != nil {
				return false
			}
			_, isAnswered := c.readBlock(block)
			return isAnswered
		})
	}
}

// Bugs 710, 760 and 902. The seed fixes the faults, but not their interleaving with the writes.
func TestEveryCurrentCopyTakesOverAfterRandomDiskFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+2**faultSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			v := newTestVolume(t, []testMode{modeLog, modeFiles}[seed%2], time.Second)
			v.checkpointInterval = 20 * time.Millisecond
			v.servers = v.servers[:2+seed/2%2]
			var disks []*faultyDisk
			for _, s := range v.servers {
				d := &faultyDisk{server: s, syncedFiles: map[string][]byte{}}
				s.hostConfig.PeerTimeout, s.hostConfig.DiskTimeout, s.onOpen = DefaultHostPeerTimeout, DefaultHostPeerTimeout, d.attachProcess
				disks = append(disks, d)
			}
			v.createCopies(len(v.servers))
			client, injector := &faultClient{testVolume: v}, &faultInjector{testVolume: v, random: rand.New(rand.NewPCG(seed, 0)), members: v.servers}
			var lastValue atomic.Int64
			for episode := 0; episode < *faultCount/5 && !t.Failed(); episode++ {
				injector.endFaults()
				client.writeDuring(&lastValue, func() {
					injectDiskFault(injector, disks)
					time.Sleep(time.Duration(injector.random.IntN(2)) * 30 * time.Millisecond) // Without later writes, no copy becomes stale.
				})
				for _, index := range injector.random.Perm(len(v.servers)) {
					client.requireTakeover(injector, v.servers[index])
				}
			}
		})
	}
}
