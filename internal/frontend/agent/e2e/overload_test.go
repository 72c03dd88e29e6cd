package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

func TestOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector distorts the agent's memory use and latency")
	}
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"waiting calls on one connection": testManyWaitingCalls,
		"leaked connections":              testLeakedConnections,
		"oversized requests":              testOversizedRequests,
		"largest valid requests":          testLargestValidRequests,
	})
}

// Each standby's call waits for 3.3 s, which exceeds the keep-alive timeout of the held lease.
func testManyWaitingCalls(t *testing.T, c *cluster) {
	t.Helper()
	const standbyCount = 1000
	volumes := c.createVolumes(t, standbyCount)
	holder := c.startAgent(t, "holder")
	holder.keepAliveInBackground(t, holder.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes}))
	a := c.startAgent(t, "a")
	standbys, err := a.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: volumes, Standby: true})
	requireNoError(t, err)
	heldIDs := a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: c.createVolumes(t, 1), KeepAliveTimeoutMs: 2000})
	// Unlike net/http, grpc-go opens no further connection at the stream limit.
	channel, err := grpc.NewClient("unix://"+a.socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer channel.Close()
	sendKeepAlive := func(id uint64, response *voleasev1.LeaseResponse) error {
		request := &voleasev1.KeepAliveRequest{LeaseIds: []uint64{id}, Wait: true}
		return channel.Invoke(t.Context(), voleasev1.AgentServiceKeepAliveProcedure, request, response)
	}
	var calls errgroup.Group
	for _, standby := range standbys.Leases {
		calls.Go(func() error {
			return sendKeepAlive(standby.LeaseId, &voleasev1.LeaseResponse{})
		})
	}
	for start := time.Now(); time.Since(start) < leaseDuration; {
		var response voleasev1.LeaseResponse
		requireNoError(t, sendKeepAlive(heldIDs[0], &response))
		expectLease(t, response.Leases[0], stateHeld, 0)
	}
	requireNoError(t, calls.Wait())
}

func testLeakedConnections(t *testing.T, c *cluster) {
	t.Helper()
	const leakedCount = 8192 + 100
	a := c.startAgent(t, "a")
	lease := a.holdLease(t, c.createVolume(t))
	a.keepAliveInBackground(t, []uint64{lease.LeaseId})
	ctx := newContext(t)
	for count := 0; count < leakedCount; {
		requireNoError(t, ctx.Err())
		connection, err := net.Dial("unix", a.socket)
		if err == nil { // It fails while the listen backlog is full.
			count++
			t.Cleanup(func() { _ = connection.Close() })
			// Without a request, the header timeout would close the connection.
			_, err = connection.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"))
			requireNoError(t, err)
		}
	}
	a.AgentServiceClient = agent.NewUnixClient(a.socket)
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
}

func compressBody(t *testing.T, body []byte) []byte {
	t.Helper()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(body)
	requireNoError(t, err)
	requireNoError(t, writer.Close())
	return compressed.Bytes()
}

func (a *agentProcess) readPeakMemoryMiB(t *testing.T) int {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.PID()))
	requireNoError(t, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(value, &kibibytes)
	requireNoError(t, err)
	return kibibytes >> 10
}

func testOversizedRequests(t *testing.T, c *cluster) {
	t.Helper()
	const requestCount, requestBytes, maxMemoryMiB = 64, 17_000_000, 1024
	a := c.startAgent(t, "a")
	lease := a.holdLease(t, c.createVolume(t))
	a.keepAliveInBackground(t, []uint64{lease.LeaseId})
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", a.socket)
	}}
	emptyIDs := bytes.Repeat([]byte{0x0a, 0}, requestBytes/2)
	for _, oversized := range []struct {
		method, codec, encoding string
		body                    []byte
	}{
		{"Lookup", "json", "identity", []byte(`{"volumeIds":[` + strings.Repeat(`"",`, requestBytes/3) + `""]}`)},
		{"Watch", "json", "identity", []byte(`{"volumeIds":["` + strings.Repeat("x", requestBytes) + `"]}`)},
		{"KeepAlive", "json", "identity", []byte(`{"leaseIds":[` + strings.Repeat("1,", requestBytes/2) + `1]}`)},
		{"Acquire", "proto", "identity", emptyIDs},
		{"Acquire", "proto", "gzip", compressBody(t, emptyIDs)},
	} {
		var calls sync.WaitGroup
		for range requestCount {
			url := "http://localhost/volease.v1.AgentService/" + oversized.method
			request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, url, bytes.NewReader(oversized.body))
			requireNoError(t, err)
			request.Header = http.Header{"Content-Type": {"application/" + oversized.codec}, "Content-Encoding": {oversized.encoding}}
			calls.Go(func() {
				response, err := transport.RoundTrip(request)
				if err != nil {
					return // The agent closed the connection before the body was written.
				}
				defer response.Body.Close()
				if response.StatusCode != http.StatusBadRequest && response.StatusCode != http.StatusTooManyRequests {
					t.Errorf("%s returned status %d, expected 400 or 429", oversized.method, response.StatusCode)
				}
			})
		}
		expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
		calls.Wait()
		peakMiB := a.readPeakMemoryMiB(t)
		t.Logf("peak memory after %s in %s with %s: %d MiB", oversized.method, oversized.codec, oversized.encoding, peakMiB)
		if peakMiB > maxMemoryMiB {
			t.Fatalf("peak memory is %d MiB, expected at most %d MiB", peakMiB, maxMemoryMiB)
		}
	}
}

// The requests together exceed the quota, so neither an ended call nor a running Watch may keep its share.
func testLargestValidRequests(t *testing.T, c *cluster) {
	t.Helper()
	a := c.startAgent(t, "a")
	var distinctVolumes, volumes []string
	for range 200 {
		volume, err := c.observer.GenerateVolumeID(strings.Repeat(",", 255), []string{"a/p0/r0"})
		requireNoError(t, err)
		distinctVolumes = append(distinctVolumes, volume.String())
	}
	for len(volumes) < 20_000 {
		volumes = append(volumes, distinctVolumes...)
	}
	for range 5 {
		_, err := a.Lookup(newContext(t), &voleasev1.LookupRequest{VolumeIds: volumes})
		requireNoError(t, err)
		stream, err := a.Watch(newContext(t), &voleasev1.WatchRequest{VolumeIds: volumes})
		requireNoError(t, err)
		if !stream.Receive() {
			t.Fatalf("Watch ended with error %v", stream.Err())
		}
	}
}
