package control

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestLargestGenerationsSurviveImportAndExport(t *testing.T) {
	cluster := newTestCluster(t)
	member := cluster.startServer(t, 1, nil).member
	generations := make([]wire.VolumeGeneration, 2*generationsPerImport+1)
	for index := range generations {
		generations[index] = wire.VolumeGeneration{
			Key: placement.VolumeKey{byte(index), byte(index >> 8)}, Cell: placement.MaxCellCount - 1,
			Generation: paxoslease.Generation{Token: paxoslease.MaxCounter, Sequence: math.MaxUint64, IsSet: true},
		}
	}
	requireNoError(t, cluster.client.ImportGenerations(t.Context(), member, testIncarnation, 1, generations))
	exported, err := cluster.client.ExportGenerations(t.Context(), member, 1)
	requireNoError(t, err)
	if !slices.Equal(exported, generations) {
		t.Fatalf("the %d exported generations differ from the %d imported ones", len(exported), len(generations))
	}
	requireErrorText(t, cluster.client.ImportGenerations(t.Context(), member, testIncarnation, 1, []wire.VolumeGeneration{{}}), "malformed")
	member.ID++
	_, err = cluster.client.ExportGenerations(t.Context(), member, 1)
	requireErrorText(t, err, "parameter member")
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// forwardSlowly buffers 64 KiB from source, and delivers 1 KiB per second until it has delivered maxByteCount.
func forwardSlowly(destination, source net.Conn, maxByteCount int) {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := source.Read(buffer)
		for segment := range slices.Chunk(buffer[:byteCount], 1<<10) {
			if maxByteCount -= len(segment); maxByteCount >= 0 {
				time.Sleep(time.Duration(len(segment)) * time.Second >> 10)
				_, _ = destination.Write(segment)
			}
		}
		if err != nil {
			if maxByteCount >= 0 {
				_ = destination.Close()
			}
			return
		}
	}
}

func TestGenerationTransferTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		member := placement.Acceptor{ID: 1, Address: netip.MustParseAddrPort("127.0.0.1:7400")}
		server := NewHandler(&fakeBackend{keys: cluster.client.Keyring, member: member}, cluster.client.PublicKey).NewServer(slog.New(slog.DiscardHandler))
		listener := make(pipeListener)
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(writeStallTimeout) // until forwardSlowly has drained its buffers
		defer server.Close()
		client, maxByteCount := cluster.client, math.MaxInt
		client.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, clientProxy := net.Pipe()
			serverEnd, serverProxy := net.Pipe()
			go forwardSlowly(serverProxy, clientProxy, maxByteCount)
			go forwardSlowly(clientProxy, serverProxy, maxByteCount)
			listener <- serverEnd
			return clientEnd, nil
		}
		// Each page takes longer than documentTimeout, and the export longer than writeStallTimeout.
		generations := make([]wire.VolumeGeneration, 10*generationsPerImport)
		for index := range generations {
			generations[index] = wire.VolumeGeneration{
				Key: placement.VolumeKey{byte(index), byte(index >> 8)}, Generation: paxoslease.Generation{Sequence: math.MaxUint64, IsSet: true},
			}
		}
		requireNoError(t, client.ImportGenerations(t.Context(), member, testIncarnation, 1, generations))
		exported, err := client.ExportGenerations(t.Context(), member, 1)
		requireNoError(t, err)
		digests, err := client.GetGenerationDigests(t.Context(), member, 1)
		requireNoError(t, err)
		if !slices.Equal(exported, generations) || !maps.Equal(digests, wire.ComputeGenerationDigests(generations)) {
			t.Fatalf("the %d exported generations or their digests %v differ from the %d imported ones", len(exported), digests, len(generations))
		}

		maxByteCount = 8 << 10
		startTime := time.Now()
		if _, err = client.ExportGenerations(t.Context(), member, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the error of a stalled export is %v, expected context.DeadlineExceeded", err)
		}
		if client.ImportGenerations(t.Context(), member, testIncarnation, 1, generations) == nil {
			t.Fatal("a stalled import has succeeded")
		}
		if elapsed := time.Since(startTime); elapsed > 3*documentTimeout {
			t.Fatalf("two stalled transfers took %v, expected at most %v", elapsed, 3*documentTimeout)
		}
	})
}

func TestJointImportHasItsOwnEndpoint(t *testing.T) {
	cluster := newTestCluster(t)
	backend := cluster.startServer(t, 1, nil)
	requireNoError(t, cluster.client.ImportJointGenerations(t.Context(), backend.member, testIncarnation, 1, []wire.VolumeGeneration{{Generation: paxoslease.Generation{IsSet: true}}}))
	if len(backend.jointGenerations) != 1 || len(backend.generations) != 0 {
		t.Fatalf("jointGenerations is %v and generations is %v, expected one entry and none", backend.jointGenerations, backend.generations)
	}
}
