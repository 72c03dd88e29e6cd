//go:build long

package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

const keepAliveTimeout = 4 * time.Second

type agentLease struct {
	LeaseID            string
	State, Reason      string
	Token, Version     uint64 `json:",string"`
	ValidForMs         int64
	DeadlineBoottimeNs int64  `json:",string"`
	Epoch              uint64 `json:",string"`
	ValidInEpochMs     int64
}

// getDeadline returns the later form of the deadline. Either is sufficient, so that one must be safe.
func (l agentLease) getDeadline(sentAt instant) instant {
	return max(instant(l.DeadlineBoottimeNs), sentAt+time.Duration(l.ValidForMs)*time.Millisecond)
}

type agentHolder struct {
	VolumeID, Server string
	Token            uint64 `json:",string"`
}

type agentResponse struct {
	Leases                []agentLease
	Holders, Observations []agentHolder
	// These belong to a Heartbeat.
	Epoch      uint64 `json:",string"`
	ValidForMs int64
}

// agentClient follows "Integrate a daemon" in docs/guides/agent.md, over HTTP/JSON or gRPC.
type agentClient struct {
	*recorder
	spec    clientSpec
	http    *http.Client
	grpc    voleasev1.AgentServiceClient
	session *agentSession

	stateMutex sync.Mutex
	// states is indexed by volume.
	states []volumeState
}

// volumeState is what an agentClient knows about one volume. leaseID is empty while it has no claim.
type volumeState struct {
	leaseID string
	version uint64
	retryAt instant
	isHeld  bool
	// isHandingOver keeps the lease out of other calls, so that its responses are recorded in order.
	isHandingOver bool
}

func newAgentClient(spec clientSpec, output *recorder) *agentClient {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", spec.Socket)
	}
	// By default all but two idle connections are closed, and the agent takes such a close for the client's exit.
	transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: len(spec.VolumeIDs)}
	return &agentClient{
		recorder: output, spec: spec, http: &http.Client{Transport: transport},
		grpc: agent.NewUnixClient(spec.Socket, connect.WithGRPC()), states: make([]volumeState, len(spec.VolumeIDs)),
	}
}

func runAgentClient(spec clientSpec, output *recorder) {
	c := newAgentClient(spec, output)
	if spec.UsesSession {
		c.session = &agentSession{recorder: output, id: spec.Seed | 1, leases: map[int]sessionLease{}}
		go c.sendHeartbeats()
	}
	go c.observeVolumes("Lookup", kindLookup, observationTimeout)
	go c.observeVolumes("Watch", kindWatch, observationTimeout)
	go c.observeVolumes("Watch", kindWatch, time.Hour) // The interval of reports is promised only within one stream.
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	for {
		c.acquireMissingLeases()
		c.callWithLeases("KeepAlive", c.selectVolumes(func(s volumeState) bool { return s.leaseID != "" }), map[string]any{"wait": true})
		for _, volume := range c.selectVolumes(func(s volumeState) bool { return s.isHeld && random.IntN(handoverOdds) == 0 }) {
			c.startHandover(volume, spec.Candidates[volume][random.IntN(len(spec.Candidates[volume]))])
		}
		time.Sleep(pollInterval)
	}
}

// selectVolumes omits the volumes that are being handed over.
func (c *agentClient) selectVolumes(isSelected func(volumeState) bool) []int {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.spec.Claimed), func(volume int) bool { return c.states[volume].isHandingOver || !isSelected(c.states[volume]) })
}

func (c *agentClient) updateState(volume int, update func(*volumeState)) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	update(&c.states[volume])
}

func (c *agentClient) getState(volume int) volumeState {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	return c.states[volume]
}

// call passes each message of the response to handle. It ignores a failure to reach the agent, and an
// aborted Transfer, which has no effect.
func (c *agentClient) call(ctx context.Context, method string, body any, handle func(agentResponse)) {
	data, err := json.Marshal(body)
	exitOnError(err)
	if c.spec.UsesGRPC {
		c.callGRPC(ctx, method, data, handle)
		return
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/volease.v1.AgentService/"+method, bytes.NewReader(data))
	exitOnError(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.http.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict && method == "Transfer" {
		return
	}
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		log.Panicf("%s: status %d: %s", method, response.StatusCode, text)
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var message agentResponse
		if decoder.Decode(&message) != nil {
			return
		}
		handle(message)
	}
}

func (c *agentClient) listVolumeIDs(volumes []int) (ids []string) {
	for _, volume := range volumes {
		ids = append(ids, c.spec.VolumeIDs[volume])
	}
	return ids
}

func (c *agentClient) acquireMissingLeases() {
	start := readClock()
	missing := c.selectVolumes(func(s volumeState) bool { return s.leaseID == "" && start >= s.retryAt })
	if len(missing) == 0 {
		return
	}
	body := map[string]any{"volumeIds": c.listVolumeIDs(missing), "standby": true, "keepAliveTimeoutMs": keepAliveTimeout.Milliseconds()}
	if c.session != nil {
		body["sessionId"] = c.session.id
	}
	c.call(context.Background(), "Acquire", body, func(response agentResponse) {
		for _, volume := range missing {
			c.record(event{Kind: kindRequest, Volume: volume, Start: start})
		}
		c.handleLeases(missing, response.Leases, start)
	})
}

func (c *agentClient) callWithLeases(method string, volumes []int, body map[string]any) {
	if len(volumes) == 0 {
		return
	}
	var leaseIDs []string
	for _, volume := range volumes {
		leaseIDs = append(leaseIDs, c.getState(volume).leaseID)
	}
	body["leaseIds"] = leaseIDs
	start := readClock()
	c.call(context.Background(), method, body, func(response agentResponse) { c.handleLeases(volumes, response.Leases, start) })
}

func (c *agentClient) handleLeases(volumes []int, leases []agentLease, start instant) {
	end := readClock()
	var events []event
	var stopping []int
	for index, lease := range leases {
		volume := volumes[index]
		isHeld := lease.State == "STATE_HELD"
		c.updateState(volume, func(s *volumeState) { s.leaseID, s.version, s.isHeld = lease.LeaseID, lease.Version, isHeld })
		if !isHeld {
			c.session.stopLease(volume)
		}
		switch lease.State {
		case "STATE_HELD":
			c.session.updateLease(volume, lease, start)
			if c.spec.FailoverTimeout > 0 && lease.getDeadline(start) == start {
				continue // The term is suspended, or belongs to a session.
			}
			events = append(events, event{Kind: kindHeld, Volume: volume, Token: lease.Token, Start: start, End: end, Deadline: lease.getDeadline(start)})
		case "STATE_STOPPING":
			stopping = append(stopping, volume)
			events = append(events, event{Kind: kindRelease, Volume: volume, Start: end})
		case "STATE_ENDED":
			ended := event{Kind: kindEnded, Volume: volume, End: end, Detail: lease.Reason}
			if slices.Contains([]string{"REASON_EXPIRED", "REASON_KEEP_ALIVE_TIMEOUT", "REASON_SESSION_TIMEOUT"}, lease.Reason) {
				ended.Detail = reasonExpired
			}
			events = append(events, ended)
			c.updateState(volume, func(s *volumeState) { s.leaseID, s.retryAt = "", end+time.Second })
		}
	}
	c.record(events...)
	c.callWithLeases("Release", stopping, map[string]any{})
}

// startHandover does not block the KeepAlive calls. A Transfer to a stopped standby takes 300 ms, and the agent
// releases a grant that its client has not fetched within 500 ms.
func (c *agentClient) startHandover(volume int, target string) {
	c.updateState(volume, func(s *volumeState) { s.isHandingOver = true })
	go func() {
		c.handOverLease(volume, target)
		c.updateState(volume, func(s *volumeState) { s.isHandingOver = false })
	}()
}

func (c *agentClient) handOverLease(volume int, target string) {
	c.session.stopLease(volume)
	if target == c.spec.Name {
		c.record(event{Kind: kindRelease, Volume: volume, Start: readClock()})
		c.callWithLeases("Release", []int{volume}, map[string]any{})
		return
	}
	c.record(event{Kind: kindRelease, Volume: volume, Server: target, Start: readClock()})
	c.callWithLeases("Transfer", []int{volume}, map[string]any{"server": target, "versions": []uint64{c.getState(volume).version}})
}

// observeVolumes repeats a Lookup or Watch call. A client cannot tell when the agent sent a message,
// so an observation counts from the start of its call, and a stream is replaced after timeout.
func (c *agentClient) observeVolumes(method, kind string, timeout time.Duration) {
	ids := c.listVolumeIDs(c.spec.Watched)
	for range time.Tick(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		start := readClock()
		if kind == kindWatch {
			c.recordWatchStart(c.spec.Watched, start)
		}
		c.call(ctx, method, map[string]any{"volumeIds": ids}, func(response agentResponse) {
			end := readClock()
			var events []event
			for index, holder := range append(response.Holders, response.Observations...) {
				if kind == kindWatch {
					index = slices.Index(ids, holder.VolumeID)
				}
				events = append(events, event{Kind: kind, Volume: c.spec.Watched[index], Server: holder.Server, Token: holder.Token, Start: start, End: end})
			}
			c.record(events...)
		})
		cancel()
		if kind == kindWatch {
			c.record(event{Kind: kindWatchEnd, Start: start, End: min(readClock(), start+timeout)})
		}
	}
}

// observationTimeout ends a stream, because P6 is judged from its start.
const observationTimeout = 4 * time.Second
