//go:build long

package audit

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/jinhae-cloud/volease"
)

const (
	pollInterval = 20 * time.Millisecond
	// handoverOdds makes a server hand over each lease once in this many polls, on average.
	handoverOdds = 1500
)

type heldLease struct {
	*volease.Lease
	token       uint64
	deadline    volease.Instant
	promised    instant
	lastValidAt instant
	invalidAt   instant
	isReleasing bool
	// suspension is the part of the current suspension that the client has seen, or empty.
	suspension        event
	suspendedDeadline volease.Instant
}

type goClient struct {
	*volease.Client
	*recorder
	spec    clientSpec
	ids     []volease.VolumeID
	indexes map[volease.VolumeID]int
	random  *rand.Rand
	set     *volease.LeaseSet
	leases  map[int]*heldLease
	kept    chan *heldLease // Leases whose Transfer found no standby.
}

func runGoClient(spec clientSpec, output *recorder) {
	config, err := volease.LoadConfig(spec.ConfigFile)
	exitOnError(err)
	config.Name, config.Listen, config.Location = spec.Name, spec.Listen, spec.Location
	config.FailoverTimeout = spec.FailoverTimeout
	client, err := volease.Open(config)
	exitOnError(err)
	c := &goClient{
		Client: client, recorder: output, spec: spec, indexes: map[volease.VolumeID]int{},
		random: rand.New(rand.NewPCG(spec.Seed, 0)), set: client.NewLeaseSet(),
		leases: map[int]*heldLease{}, kept: make(chan *heldLease, len(spec.Claimed)),
	}
	for index, text := range spec.VolumeIDs {
		id, err := volease.ParseVolumeID(text)
		exitOnError(err)
		c.ids = append(c.ids, id)
		c.indexes[id] = index
	}
	go c.watchVolumes()
	go c.lookUpVolumes()
	c.requestLeases(spec.Claimed, 0)
	if spec.CancelAfter > 0 {
		c.handleLeaseEvents(spec.CancelAfter)
		c.cancelRequests()
	}
	for {
		c.handleLeaseEvents(pollInterval)
		c.pollLeases()
	}
}

// requestLeases records all requests first, so that the calls follow each other without a delay.
func (c *goClient) requestLeases(volumes []int, lastToken uint64) {
	var requests []event
	for _, volume := range volumes {
		request := event{Kind: kindRequest, Volume: volume, Rank: c.random.IntN(len(c.spec.Candidates[volume])), Start: readClock()}
		if volume%16 == 0 {
			request.Token = lastToken + c.random.Uint64N(1000)
		}
		requests = append(requests, request)
	}
	c.record(requests...)
	for _, request := range requests {
		exitOnError(c.set.Add(c.ids[request.Volume], volease.WithMinToken(request.Token), volease.WithRank(request.Rank)))
	}
}

func (c *goClient) cancelRequests() {
	pending := slices.DeleteFunc(slices.Clone(c.spec.Claimed), func(volume int) bool { return c.leases[volume] != nil })
	var events []event
	for _, volume := range pending {
		events = append(events, event{Kind: kindRelease, Volume: volume, Start: readClock()})
	}
	c.record(events...)
	for _, volume := range pending {
		c.set.Cancel(c.ids[volume])
	}
}

func (c *goClient) handleLeaseEvents(duration time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	for ctx.Err() == nil {
		events, _ := c.set.Next(ctx)
		for _, e := range events {
			c.handleLeaseEvent(e)
		}
	}
}

func (c *goClient) handleLeaseEvent(e volease.LeaseEvent) {
	volume := c.indexes[e.ID]
	if errors.Is(e.Err, volease.ErrCancelled) {
		c.record(event{Kind: kindEnded, Volume: volume, End: readClock()})
		if volume%2 == 0 { // The others are left to their other candidates.
			c.requestLeases([]int{volume}, 0)
		}
		return
	}
	if e.Lease == nil {
		exitOnError(e.Err)
	}
	if e.Err == nil {
		lease := &heldLease{Lease: e.Lease, token: e.Lease.Token()}
		c.leases[volume] = lease
		c.checkLease(volume, lease)
		return
	}
	lease := c.leases[volume]
	delete(c.leases, volume)
	c.checkLease(volume, lease)
	ended := event{Kind: kindEnded, Volume: volume, Token: lease.token, Start: lease.lastValidAt, End: lease.invalidAt}
	if lease.invalidAt == 0 {
		c.record(event{Kind: kindContract, Volume: volume, Detail: "IsValid is true after the final event"})
	}
	if errors.Is(e.Err, volease.ErrExpired) {
		// The client's clock may be up to 0.1% ahead of a slewed CLOCK_BOOTTIME.
		elapsed := time.Duration(c.Now() - lease.Deadline())
		ended.End, ended.Detail = min(ended.End, readClock()-elapsed+elapsed/1000), reasonExpired
	}
	c.record(ended)
	c.requestLeases([]int{volume}, lease.token)
}

// checkLease is a primary's check before a write. It records every new deadline.
func (c *goClient) checkLease(volume int, lease *heldLease) {
	start := readClock()
	deadline, isValid, timeLeft := lease.Deadline(), lease.IsValid(), lease.TimeLeft()
	end := readClock()
	switch {
	case lease.Token() != lease.token || deadline < lease.deadline:
		c.record(event{Kind: kindContract, Volume: volume, End: end, Detail: "the token changed or the deadline decreased"})
	case isValid && lease.invalidAt != 0:
		c.record(event{Kind: kindContract, Volume: volume, End: end, Detail: "IsValid became true again"})
	case !isValid && !lease.isReleasing && end < lease.promised-5*time.Millisecond:
		c.record(event{Kind: kindContract, Volume: volume, End: end, Detail: "IsValid is false before the deadline"})
	}
	isSuspended := !isValid && c.spec.FailoverTimeout > 0 && lease.Err() == nil
	c.trackSuspension(volume, lease, isSuspended && !lease.isReleasing, start)
	if !isValid && !isSuspended && lease.invalidAt == 0 {
		lease.invalidAt = end
	}
	if !isValid || lease.isReleasing {
		return
	}
	lease.lastValidAt = start
	if deadline != lease.deadline {
		lease.deadline, lease.promised = deadline, start+timeLeft
		c.record(event{Kind: kindHeld, Volume: volume, Token: lease.token, Start: start, End: end, Deadline: lease.promised})
	}
}

// trackSuspension follows a check that began at start. A resumption would raise the deadline, so the
// term has been suspended since its deadline. The record of a suspension follows its end.
func (c *goClient) trackSuspension(volume int, lease *heldLease, isSuspended bool, start instant) {
	deadline := lease.Deadline()
	if lease.suspension.Kind != "" && (!isSuspended || deadline != lease.suspendedDeadline) {
		c.record(lease.suspension)
		lease.suspension = event{}
	}
	if elapsed := c.Now().Sub(deadline); isSuspended && elapsed > 0 && lease.Deadline() == deadline {
		lease.suspension = event{Kind: kindSuspended, Volume: volume, Token: lease.token, Start: readClock() - elapsed + elapsed/1000, End: start}
		lease.suspendedDeadline = deadline
	}
}

func (c *goClient) pollLeases() {
	for len(c.kept) > 0 {
		lease := <-c.kept
		lease.isReleasing, lease.deadline = false, 0
	}
	for _, volume := range slices.Sorted(maps.Keys(c.leases)) {
		lease := c.leases[volume]
		c.checkLease(volume, lease)
		if lease.invalidAt == 0 && !lease.isReleasing && c.random.IntN(handoverOdds) == 0 {
			c.handOverLease(volume, lease)
		} else if lease.invalidAt == 0 && c.random.IntN(handoverOdds) == 0 {
			go func() {
				_ = c.askStandby(volume, "", func() error { return lease.ConfirmStandby(context.Background()) })
			}()
		}
	}
}

// handOverLease transfers the lease to a random candidate, or releases it if that is this server.
func (c *goClient) handOverLease(volume int, lease *heldLease) {
	candidates := c.spec.Candidates[volume]
	target := candidates[c.random.IntN(len(candidates))]
	lease.isReleasing = true
	if target == c.spec.Name {
		c.record(event{Kind: kindRelease, Volume: volume, Start: readClock()})
		lease.StartRelease()
		lease.invalidAt = readClock()
		c.checkLease(volume, lease)
		return
	}
	c.record(event{Kind: kindRelease, Volume: volume, Server: target, Start: readClock()})
	go func() {
		if errors.Is(c.askStandby(volume, target, func() error { return lease.Transfer(context.Background(), target) }), volease.ErrNoStandby) {
			c.kept <- lease
		}
	}()
}

// askStandby records the outcome of a call that needs an answer from the standby named server, or from any.
func (c *goClient) askStandby(volume int, server string, call func() error) error {
	outcome := event{Kind: kindConfirm, Volume: volume, Server: server, Start: readClock()}
	err := call()
	if outcome.End = readClock(); errors.Is(err, volease.ErrNoStandby) {
		outcome.Detail = reasonNoStandby
	}
	if err == nil || outcome.Detail != "" {
		c.record(outcome)
	}
	return err
}

func (c *goClient) watchVolumes() {
	var ids []volease.VolumeID
	for _, volume := range c.spec.Watched {
		ids = append(ids, c.ids[volume])
	}
	c.recordWatchStart(c.spec.Watched, readClock())
	watcher, err := c.Watch(context.Background(), ids)
	exitOnError(err)
	for {
		observations, err := watcher.Next(context.Background())
		exitOnError(err)
		end, now := readClock(), c.Now()
		var events []event
		for _, o := range observations {
			events = append(events, event{
				Kind: kindWatch, Volume: c.indexes[o.ID], Server: o.Holder.Server, Token: o.Holder.Token,
				Start: end - time.Duration(now-o.AskedAt), End: end,
			})
		}
		c.record(events...)
	}
}

// lookUpVolumes is an open loop of 500 calls per second, a quarter of them on 8 hot volumes.
func (c *goClient) lookUpVolumes() {
	random := rand.New(rand.NewPCG(c.spec.Seed, 1))
	for range time.Tick(pollInterval) {
		for range 10 {
			volume := random.IntN(len(c.ids))
			if random.IntN(4) == 0 {
				volume %= 8
			}
			go func() {
				start := readClock()
				holder, err := c.Lookup(context.Background(), c.ids[volume])
				if !errors.Is(err, volease.ErrUnknown) {
					exitOnError(err)
				}
				c.record(event{Kind: kindLookup, Volume: volume, Server: holder.Server, Token: holder.Token, Start: start, End: readClock()})
			}()
		}
	}
}

// runCommand is the program under `volease run`. It acts as primary for 2 s, or until it is stopped.
func runCommand(spec clientSpec, output *recorder) {
	token, err := strconv.ParseUint(os.Getenv("VOLEASE_TOKEN"), 10, 64)
	exitOnError(err)
	for range 100 {
		now := readClock()
		output.record(event{Kind: kindHeld, Volume: spec.Claimed[0], Token: token, Start: now, End: now, Deadline: now})
		time.Sleep(pollInterval)
	}
}
