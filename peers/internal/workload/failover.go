package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
)

const (
	// handoverServerCount servers hand their volumes over one at a time.
	handoverServerCount = 2
	// drainServerCount servers release all their volumes at once.
	drainServerCount = 5
	// handoverInterval lets all processes go to sleep between two handovers.
	handoverInterval = 2 * time.Millisecond
	// All servers share the client's cores.
	standbysPerSecond = 60_000
	// A standby is in its holder's pod of serversPerPod, as in the reference fleet.
	serversPerPod       = 800
	lookupRetryInterval = 5 * time.Millisecond
)

// addStandbys gives each volume that never had a standby one, and waits until the standbys
// have learned the holders.
func (r *Run) addStandbys(ctx context.Context, volumes []int) error {
	if r.ServerCount < r.FailingServerCount+handoverServerCount+drainServerCount {
		return fmt.Errorf("%d servers are too few for failover", r.ServerCount)
	}
	volumesByStandby := map[int][]int{}
	for _, volume := range volumes {
		if !r.hasStandby[volume] {
			r.hasStandby[volume] = true
			standby := r.drawStandby(volume / r.VolumesPerServer)
			volumesByStandby[standby] = append(volumesByStandby[standby], volume)
		}
	}
	start := time.Now()
	addedCount := 0
	for standby, added := range volumesByStandby {
		r.standbys.AddStandbys(standby, added)
		addedCount += len(added)
		if err := Sleep(ctx, time.Duration(addedCount)*time.Second/standbysPerSecond-time.Since(start)); err != nil {
			return err
		}
	}
	if addedCount == 0 {
		return nil
	}
	return Sleep(ctx, r.RenewInterval+time.Second)
}

// drawStandby returns another server of holder's pod that will not fail.
func (r *Run) drawStandby(holder int) int {
	podCount := (r.ServerCount + serversPerPod - 1) / serversPerPod
	for {
		standby := r.FailingServerCount + rand.IntN(r.ServerCount-r.FailingServerCount)
		if standby != holder && standby*podCount/r.ServerCount == holder*podCount/r.ServerCount {
			return standby
		}
	}
}

// measureHandover measures the time from a release to the standby's grant, for single
// volumes and for all volumes of a server. It uses the last servers.
func (r *Run) measureHandover(ctx context.Context) error {
	const serverCount = handoverServerCount + drainServerCount
	volumes := listRange((r.ServerCount-serverCount)*r.VolumesPerServer, serverCount*r.VolumesPerServer)
	if err := r.addStandbys(ctx, volumes); err != nil {
		return err
	}
	singleCount := handoverServerCount * r.VolumesPerServer
	if err := r.measureReleases(ctx, "handover", volumes[:singleCount], 1, handoverInterval); err != nil {
		return err
	}
	return r.measureReleases(ctx, "drain", volumes[singleCount:], r.VolumesPerServer, 100*handoverInterval)
}

// measureReleases releases volumes in batches, and times each batch until its last grant.
func (r *Run) measureReleases(ctx context.Context, name string, volumes []int, batchSize int, interval time.Duration) error {
	var samples []time.Duration
	for ; len(volumes) > 0; volumes = volumes[batchSize:] {
		time.Sleep(interval)
		waiter := r.Ledger.ExpectGrants(volumes[:batchSize], nil)
		start := time.Now()
		r.failover.Release(volumes[:batchSize])
		if err := waiter.Wait(ctx); err != nil {
			return err
		}
		samples = append(samples, time.Since(start))
	}
	r.reportPercentiles(name, samples)
	return nil
}

// measureTakeover measures each new grant against the stopped holder's deadline.
func (r *Run) measureTakeover(ctx context.Context) error {
	lags := make([]time.Duration, r.FailingServerCount*r.VolumesPerServer)
	_, err := r.stopServersAndWait(ctx, func(grant ledger.Grant) { lags[grant.Volume] = grant.Gap })
	if err != nil {
		return err
	}
	// A server that stops with a renewal in flight leaves records that outlast its deadline by a renewal interval.
	lateServerCount := 0
	for serverLags := range slices.Chunk(lags, r.VolumesPerServer) {
		if slices.Min(serverLags) > r.RenewInterval {
			lateServerCount++
		}
	}
	r.Report("takeover_late_servers", float64(lateServerCount))
	r.reportPercentiles("takeover_lag", lags)
	return nil
}

// measureFreeze measures the time from the fault until a lookup names the new holder. Each
// volume is looked up from its grant on, which is the best that a polling VM can do.
func (r *Run) measureFreeze(ctx context.Context) error {
	samples := make([]time.Duration, r.FailingServerCount*r.VolumesPerServer)
	var lookups sync.WaitGroup
	var lookUp func(grant ledger.Grant)
	lookUp = func(grant ledger.Grant) {
		r.failover.Lookup(grant.Volume, func(server int) {
			if server != grant.Server && ctx.Err() == nil {
				time.AfterFunc(lookupRetryInterval, func() { lookUp(grant) })
				return
			}
			samples[grant.Volume] = ledger.Now()
			lookups.Done()
		})
	}
	lookups.Add(len(samples))
	stoppedAt, err := r.stopServersAndWait(ctx, lookUp)
	if err != nil {
		return err
	}
	if lookups.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for volume := range samples {
		samples[volume] -= stoppedAt
	}
	r.reportPercentiles("freeze", samples)
	return nil
}

// stopServersAndWait stops the first FailingServerCount servers at once, waits until all
// their volumes are granted again, and returns the time of the fault.
func (r *Run) stopServersAndWait(ctx context.Context, onGrant func(ledger.Grant)) (time.Duration, error) {
	volumes := listRange(0, r.FailingServerCount*r.VolumesPerServer)
	if err := r.addStandbys(ctx, volumes); err != nil {
		return 0, err
	}
	if err := r.waitUntilSettled(ctx, "fault"); err != nil {
		return 0, err
	}
	waiter := r.Ledger.ExpectGrants(volumes, onGrant)
	stoppedAt := ledger.Now()
	var stops sync.WaitGroup
	for server := range r.FailingServerCount {
		r.Ledger.RecordStop(server)
		stops.Go(func() { r.failover.StopServer(server) })
	}
	stops.Wait()
	return stoppedAt, waiter.Wait(ctx)
}
