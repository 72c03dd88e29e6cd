package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/peers/internal/process"
	"github.com/jinhae-cloud/volease/peers/internal/voleasesystem"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	// The capacity search raises the rate per acceptor until the answers stop following it.
	firstDatagramsPerSecond = 5000
	rampFactor              = 1.25
	rampStepDuration        = 700 * time.Millisecond
	saturatedAnswerShare    = 0.75

	probeInterval = 100 * time.Millisecond
	// normalLatency is the time in which an unloaded cluster grants a lease and names a holder.
	normalLatency = 20 * time.Millisecond

	minThroughputShare = 0.8
	// minOfferedShare is the part of the requested overload that the senders must achieve.
	minOfferedShare = 0.95
	maxRecoveryTime = 5 * time.Second
	// maxMemoryGrowth allows each acceptor full admission queues, twice over for the collector.
	maxMemoryGrowth = acceptorCount * 48 << 20
)

type storm struct {
	options
	system     *voleasesystem.System
	flooders   []*flooder
	probeCount int
}

// rates holds operations per second and acceptor.
type rates struct{ offered, answered float64 }

func (s *storm) startFlooders() error {
	cluster, held := s.system.Cluster, s.system.VolumeIDs[:s.system.CountHeldVolumes()]
	drawVolume := func() placement.VolumeID { return held[rand.IntN(len(held))] }
	for _, acceptor := range slices.Repeat(cluster.Map.Acceptors, s.floodersPerAcceptor) {
		f, err := newFlooder(cluster.Map, cluster.Operator.Keyring, acceptor, s.operationCount, drawVolume)
		if err != nil {
			return err
		}
		s.flooders = append(s.flooders, f)
		go func() {
			if err := f.loop.Run(f); err != nil {
				s.system.Fail(err)
			}
		}()
	}
	return nil
}

func (s *storm) stopFlooders() {
	for _, f := range s.flooders {
		_ = f.loop.Close() // The results are complete by then.
	}
}

// measure prints the results, and returns an error for each requirement that is missed.
func (s *storm) measure(ctx context.Context) error {
	memoryBefore, err := process.ReadMemory(s.system.ListProcessIDs()...)
	if err != nil {
		return err
	}
	capacity, err := s.findCapacity(ctx)
	if err != nil {
		return err
	}
	var latencies []time.Duration
	overload, err := s.offerLoad(s.overloadFactor*capacity, func() (err error) {
		latencies, err = s.probeFor(ctx, s.stormDuration)
		return err
	})
	if err != nil {
		return err
	}
	recoveryTime, err := s.measureRecovery(ctx)
	if err != nil {
		return err
	}
	memoryAfter, err := process.ReadMemory(s.system.ListProcessIDs()...)
	lostCount, overlapCount := s.system.Ledger.CountLostLeases(), s.system.Ledger.GetOverlapCount()
	offeredFactor, throughputShare := overload.offered/capacity, overload.answered/capacity

	slices.Sort(latencies)
	fmt.Printf("capacity_per_s %.0f\noffered_factor %.1f\nthroughput_share %.2f\n", capacity, offeredFactor, throughputShare)
	fmt.Printf("acquisition_p50_ms %d\nacquisition_max_ms %d\n", latencies[len(latencies)/2].Milliseconds(), slices.Max(latencies).Milliseconds())
	fmt.Printf("memory_growth_mib %d\nrecovery_ms %d\n", (memoryAfter.ResidentBytes-memoryBefore.ResidentBytes)>>20, recoveryTime.Milliseconds())
	fmt.Printf("healthy_leases_lost %d\noverlaps %d\n", lostCount, overlapCount)
	return errors.Join(err,
		require(offeredFactor >= minOfferedShare*s.overloadFactor, "the senders did not reach --factor; give them more --senders and cores"),
		require(lostCount == 0 && overlapCount == 0, "leases were lost or overlapped"),
		require(throughputShare >= minThroughputShare, "the throughput fell below 80% of the capacity"),
		require(memoryAfter.ResidentBytes-memoryBefore.ResidentBytes <= maxMemoryGrowth, "the acceptors' memory grew beyond their queue limits"),
		require(recoveryTime <= maxRecoveryTime, "the latency was not normal within 5 s"))
}

func require(isMet bool, failure string) error {
	if isMet {
		return nil
	}
	return errors.New(failure)
}

// findCapacity returns the highest answer rate of a rising series of offered rates.
func (s *storm) findCapacity(ctx context.Context) (float64, error) {
	capacity := 0.0
	for offered := float64(firstDatagramsPerSecond * s.operationCount); ; offered *= rampFactor {
		step, err := s.offerLoad(offered, func() error { return workload.Sleep(ctx, rampStepDuration) })
		if err != nil {
			return 0, err
		}
		capacity = max(capacity, step.answered)
		if step.answered < saturatedAnswerShare*offered {
			return capacity, require(capacity > 0, "the acceptors answered nothing")
		}
	}
}

// offerLoad offers each acceptor operationsPerSecond while wait runs.
func (s *storm) offerLoad(operationsPerSecond float64, wait func() error) (rates, error) {
	var err error
	for _, f := range s.flooders {
		f.sentCount.Store(0)
		f.answerCount.Store(0)
		err = errors.Join(err, f.setRate(operationsPerSecond/float64(s.operationCount*s.floodersPerAcceptor)))
	}
	start := time.Now()
	err = errors.Join(err, wait())
	acceptorSeconds := acceptorCount * time.Since(start).Seconds()
	var measured rates
	for _, f := range s.flooders {
		measured.offered += float64(f.sentCount.Load()) * float64(s.operationCount) / acceptorSeconds
		measured.answered += float64(f.answerCount.Load()) / acceptorSeconds
		err = errors.Join(err, f.setRate(0))
	}
	return measured, err
}

// probeFor returns the latencies of a well-behaved server's acquisitions during duration.
func (s *storm) probeFor(ctx context.Context, duration time.Duration) ([]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, duration+time.Minute)
	defer cancel()
	var latencies []time.Duration
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(probeInterval) {
		start := time.Now()
		if _, err := s.acquireNewVolume(ctx); err != nil {
			return nil, err
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, nil
}

// measureRecovery returns the time until an acquisition and a lookup have normal latency.
func (s *storm) measureRecovery(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for stormEnd := time.Now(); ; time.Sleep(probeInterval) {
		start := time.Now()
		volume, err := s.acquireNewVolume(ctx)
		if err != nil {
			return 0, err
		}
		holders := make(chan int, 1)
		s.system.Lookup(volume, func(server int) { holders <- server })
		if <-holders == 0 && time.Since(start) <= normalLatency {
			return time.Since(stormEnd), nil
		}
	}
}

func (s *storm) acquireNewVolume(ctx context.Context) (int, error) {
	volume := s.system.CountHeldVolumes() + s.probeCount
	s.probeCount++
	waiter := s.system.Ledger.ExpectGrants([]int{volume}, nil)
	s.system.Acquire(0, []int{volume})
	return volume, waiter.Wait(ctx)
}
