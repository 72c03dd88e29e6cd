package mapstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestFileStore(t *testing.T) {
	checkStore(t, config.MapStore{File: filepath.Join(t.TempDir(), "store.map")})
}

func TestEtcdStore(t *testing.T) {
	endpoint := testenv.StartEtcd(t).Endpoint
	checkStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: []string{endpoint}}})

	other := openStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: []string{endpoint}, Prefix: "/other"}})
	if _, err := other.Load(t.Context()); !errors.Is(err, ErrEmpty) {
		t.Fatalf("Load under another prefix returned %v, expected ErrEmpty", err)
	}
	// A comparison must not count against etcd's request limit of 1.5 MiB.
	first, second := bytes.Repeat([]byte{1}, 1400<<10), bytes.Repeat([]byte{2}, 1400<<10)
	if err := errors.Join(other.Swap(t.Context(), nil, first), other.Swap(t.Context(), first, second)); err != nil {
		t.Fatal(err)
	}
}

func TestEtcdStoreReportsOutage(t *testing.T) {
	store := openStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: []string{"http://" + testenv.FindFreeAddress(t).String()}}})
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := store.Load(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Load returned %v, expected a timeout", err)
	}
}

func TestEtcdStoreDoesNotWaitForHungMember(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	hungMember := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		<-stream.Context().Done()
		return stream.Context().Err()
	}))
	go func() { _ = hungMember.Serve(listener) }()
	defer hungMember.Stop()
	endpoints := []string{"http://" + listener.Addr().String(), testenv.StartEtcd(t).Endpoint}
	store := openStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: endpoints}})
	var previous []byte
	for version := range byte(5) {
		ctx, cancel := context.WithTimeout(t.Context(), etcdAttemptTimeout)
		err := store.Swap(ctx, previous, []byte{version})
		cancel()
		if err != nil {
			t.Fatalf("Swap to version %d returned %v, expected success within %v", version, err, etcdAttemptTimeout)
		}
		previous = []byte{version}
	}
}

// mapCounter counts the reads that transfer the map. Its members answer none before each of them has been asked.
type mapCounter struct {
	etcdserverpb.UnimplementedKVServer
	allAsked      sync.WaitGroup
	transferCount atomic.Int32
}

type countingMember struct {
	*mapCounter
	markAsked func()
}

func (m countingMember) Range(_ context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	response := &etcdserverpb.RangeResponse{Count: 1}
	if !request.CountOnly && !request.KeysOnly {
		m.transferCount.Add(1)
		response.Kvs = []*mvccpb.KeyValue{{Value: []byte("map"), ModRevision: 1}}
	}
	m.markAsked()
	m.allAsked.Wait()
	return response, nil
}

func TestEtcdStoreTransfersMapFromOneMember(t *testing.T) {
	var counter mapCounter
	var endpoints []string
	for range 3 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		requireNoErrors(t, err)
		counter.allAsked.Add(1)
		member := grpc.NewServer()
		etcdserverpb.RegisterKVServer(member, countingMember{&counter, sync.OnceFunc(counter.allAsked.Done)})
		go func() { _ = member.Serve(listener) }()
		t.Cleanup(member.Stop)
		endpoints = append(endpoints, "http://"+listener.Addr().String())
	}
	document, err := openStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: endpoints}}).Load(t.Context())
	if count := counter.transferCount.Load(); err != nil || string(document) != "map" || count != 1 {
		t.Errorf("Load returned %q and %v after %d transfers, expected the map after 1", document, err, count)
	}
}

func TestFileStoreSharesLockThroughSymlink(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), "store.map"), filepath.Join(t.TempDir(), "link.map")
	store := NewFile(path)
	if err := errors.Join(store.Swap(t.Context(), nil, []byte("1")), os.Symlink(path, link)); err != nil {
		t.Fatal(err)
	}
	lock, err := store.lockDirectory(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := NewFile(link).Swap(ctx, []byte("1"), []byte("2")); !errors.Is(err, context.Canceled) {
		t.Fatalf("Swap through a symbolic link returned %v while the store was locked", err)
	}
}

func openStore(t *testing.T, settings config.MapStore) Store {
	t.Helper()
	store, err := Open(settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// checkStore tests the Store contract, starting from an empty store.
func checkStore(t *testing.T, settings config.MapStore) {
	t.Helper()
	store := openStore(t, settings)
	if _, err := store.Load(t.Context()); !errors.Is(err, ErrEmpty) {
		t.Fatalf("Load of an empty store returned %v, expected ErrEmpty", err)
	}
	for _, step := range []struct {
		previous, next []byte
		expected       error
	}{
		{[]byte("absent"), []byte("0"), ErrConflict},
		{nil, []byte("0"), nil},
		{nil, []byte("second cluster"), ErrConflict},
		{[]byte("stale"), []byte("fork"), ErrConflict},
	} {
		if err := store.Swap(t.Context(), step.previous, step.next); !errors.Is(err, step.expected) {
			t.Fatalf("Swap(%q, %q) returned %v, expected %v", step.previous, step.next, err, step.expected)
		}
	}

	const writerCount, incrementCount = 4, 10
	var writers sync.WaitGroup
	for range writerCount {
		writer := openStore(t, settings)
		writers.Go(func() {
			for range incrementCount {
				if err := incrementCounter(t.Context(), writer); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	document, err := store.Load(t.Context())
	if expected := strconv.Itoa(writerCount * incrementCount); err != nil || string(document) != expected {
		t.Fatalf("counter is %q (error %v), expected %s: two writers committed the same version", document, err, expected)
	}
}

func incrementCounter(ctx context.Context, store Store) error {
	for {
		previous, err := store.Load(ctx)
		if err != nil {
			return err
		}
		counter, err := strconv.Atoi(string(previous))
		if err != nil {
			return err
		}
		if err := store.Swap(ctx, previous, fmt.Append(nil, counter+1)); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}
