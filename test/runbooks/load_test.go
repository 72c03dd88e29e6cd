package runbooks

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	// handoverInterval paces one release and one lookup, so that acquisitions run during a change.
	handoverInterval = 10 * time.Millisecond
	// handoverVolumeCount is the number of volumes that change hands. The others keep one term.
	handoverVolumeCount  = 100
	maxLoggedExpiryCount = 5
)

// getVolumeCount returns the size of the load. The race detector, which runs with -short, multiplies
// the CPU time of a bulk acquisition, and P7 assumes that a first grant of 1 s is renewed in time.
func getVolumeCount() int {
	if testing.Short() {
		return 200
	}
	return 2000
}

// load is two storage servers that compete for every volume, and a VM host that looks them up. It
// fails the test if a volume gets two holders.
type load struct {
	t         *testing.T
	volumes   []volease.VolumeID
	reader    *volease.Client
	startTime time.Time
	// releaseMutex guards the start of each handover.
	releaseMutex sync.Mutex

	mutex sync.Mutex
	// leases holds the latest term of each volume.
	leases                                map[volease.VolumeID]*volease.Lease
	grantTimes                            map[volease.VolumeID]time.Duration
	grantCount, expiredCount, lookupCount int
}

// bulkAcquisitionMutex serializes the bulk acquisitions of parallel tests, which would begin at the same time. Their servers
// share this process, and P7 assumes CPU time for the renewal of each first grant.
var bulkAcquisitionMutex sync.Mutex

// startLoad creates volumes in the given racks and pairs of racks, and waits until all are held.
func (f *fleet) startLoad(racks ...string) *load {
	f.t.Helper()
	bulkAcquisitionMutex.Lock()
	defer bulkAcquisitionMutex.Unlock()
	l := &load{t: f.t, startTime: time.Now(), leases: map[volease.VolumeID]*volease.Lease{}, grantTimes: map[volease.VolumeID]time.Duration{}}
	harness := &volease.Harness{OnDeadline: l.checkDeadline, OnEnded: l.countEnd}
	servers := []*volease.Client{f.openClient("s1", "server.yaml", racks[0], harness), f.openClient("s2", "server.yaml", racks[0], harness)}
	l.reader = f.openClient("v1", "lookup.yaml", racks[0], nil)
	for index := range getVolumeCount() {
		id, err := servers[0].GenerateVolumeID(fmt.Sprint("volume-", index), []string{racks[index%len(racks)], racks[rand.N(len(racks))]})
		requireNoError(f.t, err)
		l.volumes = append(l.volumes, id)
	}
	var goroutines sync.WaitGroup
	f.t.Cleanup(goroutines.Wait)
	for index, server := range servers {
		goroutines.Go(func() { l.runServer(f.t.Context(), server, index) })
	}
	l.waitUntilAllHeld()
	goroutines.Go(func() { l.runHandovers(f.t.Context()) })
	return l
}

func (f *fleet) openClient(host, file, location string, harness *volease.Harness) *volease.Client {
	config, err := volease.LoadConfig(f.getPath("hosts", host, file))
	requireNoError(f.t, err)
	config.Name, config.Location, config.Listen, config.Harness = host, location, testenv.FindFreeAddress(f.t).String(), harness
	client, err := volease.Open(config)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { requireNoError(f.t, client.Close()) })
	return client
}

func (l *load) runServer(ctx context.Context, client *volease.Client, serverIndex int) {
	set := client.NewLeaseSet()
	defer set.Close()
	var err error
	for index, id := range l.volumes {
		if (index+serverIndex)%2 == 0 {
			err = errors.Join(err, set.Add(id))
		} else {
			err = errors.Join(err, set.Add(id, volease.WithRank(1)))
		}
	}
	for err == nil {
		var events []volease.LeaseEvent
		events, err = set.Next(ctx)
		for _, event := range events {
			if event.Err != nil {
				err = errors.Join(err, set.Add(event.ID))
			}
		}
	}
	if ctx.Err() == nil {
		l.t.Errorf("server %s: %v", client.Name(), err)
	}
}

func (l *load) runHandovers(ctx context.Context) {
	for ctx.Err() == nil {
		l.releaseMutex.Lock()
		if lease := l.getLease(l.volumes[rand.N(handoverVolumeCount)]); lease.IsValid() {
			lease.StartRelease()
		}
		l.releaseMutex.Unlock()
		id := l.volumes[handoverVolumeCount+rand.N(getVolumeCount()-handoverVolumeCount)]
		before := l.getLease(id)
		if holder, err := l.reader.Lookup(ctx, id); err == nil {
			l.mutex.Lock()
			if l.lookupCount++; l.leases[id] == before && holder.Token != before.Token() {
				l.t.Errorf("lookup of %s returned token %d, but the only term has token %d", id.Name(), holder.Token, before.Token())
			}
			l.mutex.Unlock()
		}
		time.Sleep(handoverInterval)
	}
}

// runWithoutHandovers calls check while every volume has a holder.
func (l *load) runWithoutHandovers(check func()) {
	l.t.Helper()
	l.releaseMutex.Lock()
	defer l.releaseMutex.Unlock()
	l.waitUntilAllHeld()
	check()
}

func (l *load) getLease(id volease.VolumeID) *volease.Lease {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.leases[id]
}

// checkDeadline runs before a deadline becomes visible to its holder.
func (l *load) checkDeadline(lease *volease.Lease, _ volease.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.leases[lease.VolumeID()]; previous != lease {
		if previous != nil && previous.IsValid() {
			l.t.Errorf("two holders of %s: tokens %d and %d", lease.VolumeID().Name(), previous.Token(), lease.Token())
		}
		l.leases[lease.VolumeID()] = lease
		l.grantTimes[lease.VolumeID()] = time.Since(l.startTime)
		l.grantCount++
	}
}

func (l *load) countEnd(lease *volease.Lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if errors.Is(lease.Err(), volease.ErrExpired) {
		if l.expiredCount++; l.expiredCount <= maxLoggedExpiryCount {
			l.t.Logf("%v after the load started, the lease of %s expired; it was granted after %v",
				time.Since(l.startTime), lease.VolumeID().Name(), l.grantTimes[lease.VolumeID()])
		}
	}
}

func (l *load) countExpiries() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.expiredCount
}

func (l *load) waitUntilAllHeld() {
	l.t.Helper()
	pending := l.volumes
	testenv.WaitUntil(l.t, 30*time.Second, "every volume has a holder", func() bool {
		for len(pending) > 0 {
			if lease := l.getLease(pending[0]); lease == nil || !lease.IsValid() {
				return false
			}
			pending = pending[1:]
		}
		return true
	})
}

// requireNoLeaseLost first lets every deadline that was given so far pass.
func (l *load) requireNoLeaseLost() {
	l.t.Helper()
	time.Sleep(testTiming.LeaseDuration)
	l.waitUntilAllHeld()
	ctx, cancel := context.WithTimeout(l.t.Context(), 10*time.Second)
	defer cancel()
	_, err := l.reader.Lookup(ctx, l.volumes[getVolumeCount()-1])
	if err != nil && !testenv.JudgesTiming {
		_, err = l.reader.WaitForHolder(ctx, l.volumes[getVolumeCount()-1], 0)
	}
	if err != nil {
		l.t.Errorf("lookup of a held volume: %v", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.t.Logf("%d grants, %d lookups, %d expired leases", l.grantCount, l.lookupCount, l.expiredCount)
	if (testenv.JudgesTiming && l.expiredCount > 0) || l.grantCount <= getVolumeCount() {
		l.t.Fatalf("%d healthy leases were lost, with %d handovers", l.expiredCount, l.grantCount-getVolumeCount())
	}
}
