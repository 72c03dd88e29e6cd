package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

const benchmarkLeaseCount = 5000

// measureCalls also reports the median and the 99th percentile.
func measureCalls(b *testing.B, name string, call func(context.Context) error) {
	b.Helper()
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			start := time.Now()
			requireNoError(b, call(b.Context()))
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1e6, "p50-us")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e6, "p99-us")
	})
}

// BenchmarkInterfaces times sequential calls through each interface while one agent holds
// 5,000 leases. Lookups are made by a second agent, so they cross the network. Times include
// the Go client's encoding and decoding, and every answer is checked.
func BenchmarkInterfaces(b *testing.B) {
	c := startCluster(b, 10*time.Second)
	holder, reader := c.startAgent(b, "holder"), c.startAgent(b, "reader")
	volumes, free := c.createVolumes(b, benchmarkLeaseCount), c.createVolumes(b, benchmarkLeaseCount)
	ids := holder.holdLeases(b, &voleasev1.AcquireRequest{VolumeIds: volumes})
	var keepAlive sync.WaitGroup
	b.Cleanup(keepAlive.Wait)
	keepAlive.Go(func() {
		for err := error(nil); err == nil; {
			_, err = holder.KeepAlive(b.Context(), &voleasev1.KeepAliveRequest{LeaseIds: ids, Wait: true})
		}
	})

	for _, size := range []int{1, benchmarkLeaseCount} {
		benchmarkLibrary(b, c, volumes[:size], free[:size])
		for _, protocol := range []struct {
			name      string
			newClient func(socket string) voleasev1.AgentServiceClient
		}{{"grpc", newGRPCClient}, {"json", newJSONClient}} {
			benchmarkAPI(b, protocol.name, protocol.newClient(holder.socket), protocol.newClient(reader.socket), volumes[:size], free[:size], ids[:size])
		}
	}
	measureRawJSON(b, "keep-alive", holder.socket, voleasev1.AgentServiceKeepAliveProcedure, &voleasev1.KeepAliveRequest{LeaseIds: ids}, `"STATE_HELD"`)
	measureRawJSON(b, "lookup", reader.socket, voleasev1.AgentServiceLookupProcedure, &voleasev1.LookupRequest{VolumeIds: volumes}, `"holder"`)
	measureCalls(b, "process-start/1/cli", func(context.Context) error { return exec.Command(c.binary, "version").Run() })
	measureCalls(b, "lookup/1/cli", func(context.Context) error {
		return exec.Command(c.binary, "lookup", "-c", c.configFile, volumes[0]).Run()
	})
	measureCalls(b, "acquire-release/1/cli", func(context.Context) error {
		return exec.Command(c.binary, "run", "-c", c.configFile, "--name", "cli", free[0], "--", "true").Run()
	})
}

func newGRPCClient(socket string) voleasev1.AgentServiceClient {
	return agent.NewUnixClient(socket, connect.WithGRPC())
}

// newHTTPClient uses HTTP/1.1, as curl does.
func newHTTPClient(socket string) *http.Client {
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	return &http.Client{Transport: &http.Transport{DialContext: dial}}
}

func newJSONClient(socket string) voleasev1.AgentServiceClient {
	return voleasev1.NewAgentServiceClient(newHTTPClient(socket), "http://localhost", connect.WithProtoJSON())
}

// measureRawJSON leaves out the client's JSON library: it encodes the request once, and only
// counts the occurrences of expectedValue in the response.
func measureRawJSON(b *testing.B, name, socket, procedure string, request proto.Message, expectedValue string) {
	b.Helper()
	client := newHTTPClient(socket)
	requestBody, err := protojson.Marshal(request)
	requireNoError(b, err)
	var body bytes.Buffer
	measureCalls(b, fmt.Sprintf("%s/%d/raw-json", name, benchmarkLeaseCount), func(context.Context) error {
		response, err := client.Post("http://localhost"+procedure, "application/json", bytes.NewReader(requestBody))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body.Reset()
		_, err = body.ReadFrom(response.Body)
		if count := bytes.Count(body.Bytes(), []byte(expectedValue)); err == nil && count != benchmarkLeaseCount {
			err = fmt.Errorf("response has %s %d times, expected %d", expectedValue, count, benchmarkLeaseCount)
		}
		return err
	})
}

func benchmarkAPI(b *testing.B, protocol string, holder, reader voleasev1.AgentServiceClient, volumes, free []string, ids []uint64) {
	b.Helper()
	suffix := fmt.Sprintf("/%d/%s", len(volumes), protocol)
	measureCalls(b, "keep-alive"+suffix, func(ctx context.Context) error {
		response, err := holder.KeepAlive(ctx, &voleasev1.KeepAliveRequest{LeaseIds: ids})
		if err == nil {
			_, err = collectHeldIDs(response)
		}
		return err
	})
	measureCalls(b, "lookup"+suffix, func(ctx context.Context) error {
		response, err := reader.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: volumes})
		if slices.ContainsFunc(response.GetHolders(), func(h *voleasev1.Holder) bool { return h.Server != "holder" }) {
			return volease.ErrUnknown
		}
		return err
	})
	measureCalls(b, "acquire-release"+suffix, func(ctx context.Context) error {
		response, err := holder.Acquire(ctx, &voleasev1.AcquireRequest{VolumeIds: free})
		if err != nil {
			return err
		}
		ids, err := collectHeldIDs(response)
		if err == nil {
			_, err = holder.Release(ctx, &voleasev1.ReleaseRequest{LeaseIds: ids})
		}
		return err
	})
}

func collectHeldIDs(response *voleasev1.LeaseResponse) ([]uint64, error) {
	ids := make([]uint64, len(response.Leases))
	for i, lease := range response.Leases {
		if lease.State != stateHeld {
			return nil, fmt.Errorf("lease %d = {%v}, expected %v", i, lease, stateHeld)
		}
		ids[i] = lease.LeaseId
	}
	return ids, nil
}

func benchmarkLibrary(b *testing.B, c *cluster, volumeTexts, freeTexts []string) {
	b.Helper()
	client, suffix := c.openClient(b, "library"), fmt.Sprintf("/%d/go", len(volumeTexts))
	var volumes, free []volease.VolumeID
	for i := range volumeTexts {
		volumes, free = append(volumes, parseVolume(b, volumeTexts[i])), append(free, parseVolume(b, freeTexts[i]))
	}
	measureCalls(b, "lookup"+suffix, func(ctx context.Context) error {
		holders, err := client.LookupBatch(ctx, volumes)
		if slices.ContainsFunc(holders, func(h volease.Holder) bool { return h.Server != "holder" }) {
			return volease.ErrUnknown
		}
		return err
	})
	measureCalls(b, "acquire-release"+suffix, func(ctx context.Context) error { return acquireAndRelease(ctx, client, free) })
}

func acquireAndRelease(ctx context.Context, client *volease.Client, volumes []volease.VolumeID) error {
	set := client.NewLeaseSet()
	defer set.Close()
	for _, volume := range volumes {
		if err := set.TryAdd(volume); err != nil {
			return err
		}
	}
	var leases []*volease.Lease
	for len(leases) < len(volumes) {
		events, err := set.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if event.Err != nil {
				return event.Err
			}
			leases = append(leases, event.Lease)
		}
	}
	for _, lease := range leases {
		lease.StartRelease()
	}
	for _, lease := range leases {
		if err := lease.Release(ctx); err != nil {
			return err
		}
	}
	return nil
}
