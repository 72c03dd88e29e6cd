//go:build long

package audit

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// groupSize is the number of volumes that share calls and connections.
const groupSize = 4

type agentClaim struct {
	volume     int
	leaseID    string
	token      uint64
	version    uint64
	isStopped  bool
	isReleased bool // A Release has been sent.
}

// unreliableClient follows docs/guides/agent.md, but cancels calls, closes connections, drops and delays
// responses and stalls, on the time scale of the agent's rules for absent clients.
type unreliableClient struct {
	*agentClient
	mutex  sync.Mutex
	claims map[int]*agentClaim
}

func runUnreliableClient(spec clientSpec, output *recorder) {
	for volumes := range slices.Chunk(spec.Claimed, groupSize) {
		c := &unreliableClient{agentClient: newAgentClient(spec, output), claims: map[int]*agentClaim{}}
		for worker := range 1 + volumes[0]%2 { // With two workers, responses overtake each other.
			go c.runWorker(volumes, worker == 0, rand.New(rand.NewPCG(spec.Seed, uint64(2*volumes[0]+worker))))
		}
	}
	select {}
}

// pickDelay returns 0 in two of three calls, and otherwise up to 1.6 s.
func pickDelay(random *rand.Rand) time.Duration {
	if random.IntN(3) > 0 {
		return 0
	}
	return time.Duration(random.Int64N(int64(100*time.Millisecond) << random.IntN(5)))
}

// runWorker sends keep-alives. The owner also acquires and gives up the leases.
func (c *unreliableClient) runWorker(volumes []int, isOwner bool, random *rand.Rand) {
	for {
		if isOwner {
			c.acquireLeases(volumes, random)
		}
		if random.IntN(4) == 0 {
			c.http.CloseIdleConnections()
		}
		time.Sleep(pollInterval + pickDelay(random))
		c.callUnreliably("KeepAlive", c.listClaims(func(*agentClaim) bool { return true }), map[string]any{"wait": random.IntN(4) > 0}, random)
		if !isOwner {
			continue
		}
		stopping := c.listClaims(func(claim *agentClaim) bool { return claim.isStopped || claim.token != 0 && random.IntN(3) == 0 })
		if random.IntN(3) == 0 {
			c.callUnreliably("Release", stopping, map[string]any{}, random)
		} else { // The server "absent" makes the agent keep the lease.
			c.callUnreliably("Transfer", stopping, map[string]any{"server": []string{"", "absent"}[random.IntN(2)]}, random)
		}
	}
}

func (c *unreliableClient) listClaims(isSelected func(*agentClaim) bool) (claims []*agentClaim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, volume := range slices.Sorted(maps.Keys(c.claims)) {
		if claim := c.claims[volume]; isSelected(claim) {
			claims = append(claims, claim)
		}
	}
	return claims
}

func (c *unreliableClient) stopClaim(claim *agentClaim) {
	claim.isStopped = true
	c.record(event{Kind: kindRelease, Volume: claim.volume, Start: readClock()})
}

func (c *unreliableClient) acquireLeases(volumes []int, random *rand.Rand) {
	for _, volume := range volumes {
		if len(c.listClaims(func(claim *agentClaim) bool { return claim.volume == volume })) > 0 {
			continue
		}
		start := readClock()
		body := map[string]any{"volumeIds": c.listVolumeIDs([]int{volume}), "standby": random.IntN(8) > 0, "keepAliveTimeoutMs": 1000 + random.IntN(2000)}
		c.call(context.Background(), "Acquire", body, func(response agentResponse) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.claims[volume] = &agentClaim{volume: volume, leaseID: response.Leases[0].LeaseID}
			c.record(event{Kind: kindRequest, Volume: volume, Start: start})
			c.applyState(c.claims[volume], response.Leases[0], start)
		})
	}
}

// beginCall returns the IDs and versions of claims, and stops using those that the call gives up.
func (c *unreliableClient) beginCall(method string, claims []*agentClaim) (leaseIDs []string, versions []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, claim := range claims {
		leaseIDs, versions = append(leaseIDs, claim.leaseID), append(versions, claim.version)
		if method == "KeepAlive" || c.claims[claim.volume] != claim {
			continue
		}
		c.stopClaim(claim)
		claim.isReleased = claim.isReleased || method == "Release"
	}
	return leaseIDs, versions
}

func (c *unreliableClient) callUnreliably(method string, claims []*agentClaim, body map[string]any, random *rand.Rand) {
	if len(claims) == 0 {
		return
	}
	leaseIDs, versions := c.beginCall(method, claims)
	if body["leaseIds"] = leaseIDs; method == "Transfer" {
		body["versions"] = versions
	}
	start := readClock()
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(pickDelay(random)/4, time.Minute))
	defer cancel()
	c.call(ctx, method, body, func(response agentResponse) {
		if time.Sleep(pickDelay(random)); random.IntN(8) == 0 {
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index, claim := range claims {
			c.applyState(claim, response.Leases[index], start)
		}
	})
}

// applyState keeps the last deadline of an ended lease in the record, so an early release is an overlap.
func (c *unreliableClient) applyState(claim *agentClaim, lease agentLease, start instant) {
	end := readClock()
	claim.version = max(claim.version, lease.Version)
	if lease.Reason == "REASON_NO_STANDBY" && !claim.isReleased {
		claim.isStopped = false
	}
	switch {
	case c.claims[claim.volume] != claim:
	case lease.State == "STATE_ENDED":
		c.record(event{Kind: kindEnded, Volume: claim.volume, End: end, Detail: lease.Reason})
		delete(c.claims, claim.volume)
	case claim.isStopped:
	case lease.State == "STATE_STOPPING":
		c.stopClaim(claim)
	case lease.State == "STATE_HELD":
		if claim.token != 0 && claim.token != lease.Token {
			c.record(event{Kind: kindContract, Volume: claim.volume, End: end, Detail: "the token of a lease ID changed"})
		}
		claim.token = lease.Token
		c.record(event{Kind: kindHeld, Volume: claim.volume, Token: lease.Token, Start: start, End: end, Deadline: lease.getDeadline(start)})
	}
}
