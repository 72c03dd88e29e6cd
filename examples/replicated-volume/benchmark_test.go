package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/connector"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

var (
	primaryCount   = flag.Int("primaries", 500, "primaries per server in BenchmarkServerFailure")
	benchmarkLease = flag.Duration("lease", 10*time.Second, "lease duration in BenchmarkServerFailure")
)

const (
	benchmarkServerCount = 4
	meanWriteInterval    = 4 * time.Second
)

// guest overwrites the first 4 KiB of its volume with a sequence number.
type guest struct {
	volume             admin.Volume
	connector          *connector.Connector
	primary, secondary int

	mutex    sync.Mutex
	sequence uint64
	// acknowledgeTimes has one entry for each write.
	acknowledgeTimes []time.Time
}

// writeBlock returns the write's latency, including the wait for the preceding one.
func (g *guest) writeBlock(ctx context.Context) (time.Duration, error) {
	startTime := time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sequence++
	block := make([]byte, 4096)
	binary.LittleEndian.PutUint64(block, g.sequence)
	err := g.connector.Write(ctx, block, 0)
	g.acknowledgeTimes = append(g.acknowledgeTimes, time.Now())
	return time.Since(startTime), err
}

func (g *guest) verifyBlock(ctx context.Context) (time.Duration, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	block := make([]byte, 8)
	err := g.connector.Read(ctx, block, 0)
	if sequence := binary.LittleEndian.Uint64(block); err == nil && sequence != g.sequence {
		err = fmt.Errorf("%s has write %d, expected %d", g.volume.ID, sequence, g.sequence)
	}
	return 0, err
}

func (g *guest) runBackgroundWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * meanWriteInterval)):
			_, _ = g.writeBlock(ctx) // verifyBlock reveals a failed write.
		}
	}
}

type guestAction func(*guest, context.Context) (time.Duration, error)

// failureBenchmark fails server 0. Its primaries have their secondaries on all other servers, and the other way round.
type failureBenchmark struct {
	*testFleet
	b                                  *testing.B
	guests, withPrimary, withSecondary []*guest
}

// runOnGuests runs action on all of guests at once, and returns the 99th percentile of its results in milliseconds.
func (f *failureBenchmark) runOnGuests(guests []*guest, action guestAction) float64 {
	durations := make([]time.Duration, len(guests))
	group, ctx := errgroup.WithContext(newContext(f.b))
	for index, g := range guests {
		group.Go(func() (err error) {
			durations[index], err = action(g, ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		f.b.Error(err)
	}
	slices.Sort(durations)
	return durations[len(durations)*99/100].Seconds() * 1000
}

func (f *failureBenchmark) createVolumes() {
	var group errgroup.Group
	group.SetLimit(32)
	ctx := f.b.Context()
	for index := range benchmarkServerCount * *primaryCount {
		g := &guest{volume: f.generateVolume(fmt.Sprint("volume-", index)), primary: index % benchmarkServerCount}
		g.secondary = (g.primary + 1 + index/benchmarkServerCount%(benchmarkServerCount-1)) % benchmarkServerCount
		g.connector = connector.New(f.leases, f.transport, g.volume.ID)
		if f.guests = append(f.guests, g); g.primary == 0 {
			f.withPrimary = append(f.withPrimary, g)
		} else if g.secondary == 0 {
			f.withSecondary = append(f.withSecondary, g)
		}
		group.Go(func() error {
			if err := g.volume.Create(newContext(f.b), volumeSize, []string{f.addresses[g.primary], f.addresses[g.secondary]}); err != nil {
				return err
			}
			go g.runBackgroundWrites(ctx)
			_, err := g.writeBlock(ctx)
			return err
		})
	}
	requireNoError(f.b, group.Wait())
}

// countDegradedVolumes also counts those without a primary.
func (f *failureBenchmark) countDegradedVolumes() int {
	return len(f.guests) - len(slices.DeleteFunc(f.listPrimaries(f.addresses...), func(status store.Status) bool { return status.IsDegraded }))
}

// waitForRedundancy returns the time until no volume is degraded, and then waits until new terms have their full duration.
func (f *failureBenchmark) waitForRedundancy() time.Duration {
	startTime := time.Now()
	testenv.WaitUntil(f.b, 4*testTimeout, "every volume has two current copies", func() bool {
		time.Sleep(250 * time.Millisecond)
		return f.countDegradedVolumes() == 0
	})
	defer time.Sleep(*benchmarkLease)
	return time.Since(startTime)
}

// writeAffectedVolumes writes once to every volume with a copy on server 0, and returns the stall of those with a secondary there.
func (f *failureBenchmark) writeAffectedVolumes() float64 {
	var primaries sync.WaitGroup
	defer primaries.Wait()
	primaries.Go(func() { f.runOnGuests(f.withPrimary, (*guest).writeBlock) })
	return f.runOnGuests(f.withSecondary, (*guest).writeBlock)
}

// countStateSyncs reads the sequence numbers in the two headers of each state log, which count its syncs.
func (f *failureBenchmark) countStateSyncs() (syncCount float64) {
	const sequenceOffset, secondHeaderOffset = 16, 64 << 10
	for _, directory := range f.directories {
		file, err := os.ReadFile(filepath.Join(directory, "state.db"))
		requireNoError(f.b, err)
		syncCount += float64(max(binary.LittleEndian.Uint64(file[sequenceOffset:]), binary.LittleEndian.Uint64(file[secondHeaderOffset+sequenceOffset:])))
	}
	return syncCount
}

// countTimeouts returns the number of sessions that have ended because a running copy exceeded the peer timeout.
func (f *failureBenchmark) countTimeouts() (count float64) {
	for _, process := range f.processes {
		count += float64(strings.Count(process.GetOutput(), "exceeded the peer timeout"))
	}
	return count
}

func (f *failureBenchmark) measureCrash() {
	initialSyncCount := f.countStateSyncs()
	time.Sleep(2 * meanWriteInterval)
	syncCount := f.countStateSyncs()
	f.reportMetric((syncCount-initialSyncCount)/(2*meanWriteInterval).Seconds(), "no-fault-state-syncs/s")
	f.processes[0].Kill()
	f.reportMetric(f.writeAffectedVolumes(), "killed-secondary-p99-ms")
	f.reportMetric(f.countStateSyncs()-syncCount, "state-syncs")
	startTimes := map[volease.VolumeID]time.Time{}
	for _, status := range f.listPrimaries(f.addresses[1:]...) {
		startTimes[status.Volume] = status.TermStartTime
	}
	f.reportMetric(f.runOnGuests(f.withPrimary, func(g *guest, _ context.Context) (time.Duration, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		startTime := startTimes[g.volume.ID]
		index := slices.IndexFunc(g.acknowledgeTimes, startTime.Before)
		if index < 0 || startTime.IsZero() {
			return 0, fmt.Errorf("%s has lost its new primary", g.volume.ID)
		}
		return g.acknowledgeTimes[index].Sub(startTime), nil
	}), "grant-to-write-p99-ms")
	f.startServer(0)
	f.reportMetric(f.waitForRedundancy().Seconds(), "resynchronization-s")
}

// failBack hands all of server 0's volumes back at once. Each writes as soon as its old primary has released it.
func (f *failureBenchmark) failBack() float64 {
	defer f.waitForRedundancy()
	defer func(startTime time.Time) {
		f.reportMetric(time.Since(startTime).Seconds()*1000, "fail-back-duration-ms")
	}(time.Now())
	return f.runOnGuests(f.withPrimary, func(g *guest, ctx context.Context) (time.Duration, error) {
		primary, err := f.leases.Lookup(ctx, g.volume.ID)
		if err == nil {
			_, err = f.transport.Call(ctx, primary.ServiceAddress, "transfer", rpc.Message{Volume: g.volume.ID.String(), Token: primary.Token, Server: formatServerName(0)})
		}
		stall, writeError := g.writeBlock(ctx)
		return stall, errors.Join(err, writeError)
	})
}

// measureDrain counts the volumes that have one current copy right after their first write on the new primary.
func (f *failureBenchmark) measureDrain() {
	requireNoError(f.b, admin.DrainServer(newContext(f.b), f.transport, f.addresses[0]))
	f.runOnGuests(f.withPrimary, (*guest).writeBlock)
	f.reportMetric(float64(f.countDegradedVolumes()), "degraded-after-drain")
}

// BenchmarkServerFailure produces the figures of docs/performance.md. Run it with -benchtime 1x. TMPDIR selects the file system.
func BenchmarkServerFailure(b *testing.B) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	f := &failureBenchmark{testFleet: startFleet(b, benchmarkServerCount, *benchmarkLease), b: b}
	f.createVolumes()
	f.waitForRedundancy()
	f.runOnGuests(f.guests, (*guest).writeBlock) // This opens the connections.
	f.waitForRedundancy()
	f.reportMetric(f.runOnGuests(f.withPrimary, (*guest).writeBlock), "no-fault-p99-ms")
	f.measureCrash()
	f.reportMetric(f.failBack(), "fail-back-p99-ms")
	f.reportMetric(f.countTimeouts(), "healthy-secondary-timeouts")
	f.processes[0].Pause()
	f.reportMetric(f.writeAffectedVolumes(), "hung-secondary-p99-ms")
	f.processes[0].Signal(syscall.SIGCONT)
	f.waitForRedundancy()
	f.failBack()
	f.measureDrain()
	f.runOnGuests(f.guests, (*guest).verifyBlock)
}

func (f *failureBenchmark) reportMetric(value float64, unit string) {
	f.b.ReportMetric(value, unit)
	f.b.Logf("%.0f %s", value, unit)
}
