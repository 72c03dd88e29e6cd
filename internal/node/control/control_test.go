package control

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// testCluster holds the keys and two map versions of a cluster with five acceptors in one cell.
type testCluster struct {
	signingKey ed25519.PrivateKey
	client     Client
	versions   [3]SignedMap // indexed by version
}

func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	topology := placement.Topology{CellsPerPod: 1}
	for index := range 5 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("acceptor-", index), Location: fmt.Sprint("rack-", index),
			Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + index)}), 7400),
		})
	}
	first, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	requireNoError(t, err)
	second, err := first.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	_, signingKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	return &testCluster{
		signingKey: signingKey, client: Client{Keyring: keyring.Generate(first.ClusterID), PublicKey: placement.DerivePublicKey(signingKey)},
		versions: [3]SignedMap{{}, {Map: first, Document: placement.SignMap(first, signingKey)}, {Map: second, Document: placement.SignMap(second, signingKey)}},
	}
}

type fakeBackend struct {
	VolumeBackend
	keys        *keyring.Keyring
	member      placement.Acceptor
	signedMap   SignedMap
	commitCount atomic.Int32
}

func (b *fakeBackend) GetKeyring() *keyring.Keyring      { return b.keys }
func (b *fakeBackend) GetID() placement.MemberID         { return b.member.ID }
func (b *fakeBackend) GetSignedMap() SignedMap           { return b.signedMap }
func (b *fakeBackend) CompareVersions(Versions) Versions { return Versions{ID: b.member.ID} }

func (b *fakeBackend) ReadRecoveryPage(context.Context, wire.RecoveryRequest) (wire.RecoveryPage, error) {
	return wire.RecoveryPage{}, nil
}

func (b *fakeBackend) RequestRecovery(context.Context, []placement.MemberID) error { return nil }

func (b *fakeBackend) GetFloorReport(context.Context, bool) (FloorReport, error) {
	return FloorReport{}, nil
}

func (b *fakeBackend) NewClient() Client { return Client{Keyring: b.GetKeyring()} }

func (b *fakeBackend) HandleCommitRequest(_ context.Context, request consensus.Request) (consensus.Reply, error) {
	b.commitCount.Add(1)
	if request.Base.Version > b.signedMap.Map.Version && request.BaseBody == nil {
		return consensus.Reply{Refusal: consensus.RefusalNeedsBase}, nil
	}
	return consensus.Reply{Document: request.BaseBody}, nil
}

func (b *fakeBackend) GetControlStatus(context.Context) (Status, error) {
	return Status{ID: b.member.ID, Name: b.member.Name}, nil
}

func (b *fakeBackend) GetCensus(context.Context) (Census, error) { return Census{}, nil }

func (b *fakeBackend) GetRecord(_ context.Context, volume placement.VolumeID) (Record, error) {
	return Record{Holder: volume.Name()}, nil
}

// startServer serves the given map version. wrap, if set, intercepts the handler.
func (c *testCluster) startServer(t *testing.T, version int, wrap func(http.Handler) http.Handler) *fakeBackend {
	t.Helper()
	backend := &fakeBackend{keys: c.client.Keyring, signedMap: c.versions[version]}
	var handler http.Handler = NewHandler(backend)
	if wrap != nil {
		handler = wrap(handler)
	}
	server := httptest.NewUnstartedServer(handler)
	backend.member = placement.Acceptor{ID: 1, Name: "acceptor", Address: netip.MustParseAddrPort(server.Listener.Addr().String())}
	server.Start()
	t.Cleanup(server.Close)
	return backend
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}

func TestFetchMapSkipsSilentAndStaleAcceptors(t *testing.T) {
	cluster := newTestCluster(t)
	stale, current := cluster.startServer(t, 1, nil).member.Address.String(), cluster.startServer(t, 2, nil).member.Address.String()
	options := FetchOptions{
		Addresses: []string{"silent:1", "refusing:1", stale, current}, NewerThan: 1,
		PublicKey: cluster.client.PublicKey, Keyring: cluster.client.Keyring,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			switch address {
			case "silent:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing:1":
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}
	m, err := FetchMap(t.Context(), options)
	if err != nil || m.Map.Version != 2 {
		t.Fatalf("FetchMap returned %v, %v, expected version 2", m, err)
	}
	options.Addresses, options.NewerThan = options.Addresses[1:], 2
	if _, err := FetchMap(t.Context(), options); !errors.Is(err, ErrNoNewerMap) {
		t.Fatalf("FetchMap returned %v, expected ErrNoNewerMap", err)
	}
}

func TestFetchMapCountsOnlyRunningAcceptorsAsReached(t *testing.T) {
	cluster := newTestCluster(t)
	stale, current := cluster.startServer(t, 1, nil).member.Address.String(), cluster.startServer(t, 2, nil).member.Address.String()
	dial := limitReachedAddresses(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == "refusing:1" {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}, 1)
	options := FetchOptions{NewerThan: 1, PublicKey: cluster.client.PublicKey, Keyring: cluster.client.Keyring, DialContext: dial}
	for _, step := range []struct {
		address   string
		isReached bool
	}{{"refusing:1", false}, {stale, true}, {current, false}, {stale, true}} {
		options.Addresses = []string{step.address}
		if _, err := FetchMap(t.Context(), options); err == nil || errors.Is(err, ErrNoNewerMap) != step.isReached {
			t.Errorf("FetchMap from %s returned %v, expected an error with reached = %t", step.address, err, step.isReached)
		}
	}
}

func TestGetMapChecksOperatorSignature(t *testing.T) {
	cluster := newTestCluster(t)
	client := cluster.client
	client.PublicKey = newTestCluster(t).client.PublicKey
	if _, err := client.GetMap(t.Context(), cluster.startServer(t, 1, nil).member.Address.String(), 0); !errors.Is(err, placement.ErrBadSignature) {
		t.Fatalf("GetMap returned %v, expected ErrBadSignature", err)
	}
}

func TestRequestsNeedTheClusterKey(t *testing.T) {
	cluster := newTestCluster(t)
	member := cluster.startServer(t, 1, nil).member
	if _, err := newTestCluster(t).client.GetStatus(t.Context(), member); !errors.Is(err, ErrUnauthenticated) {
		t.Fatalf("GetStatus with another keyring returned %v, expected ErrUnauthenticated", err)
	}
	handler := NewHandler(&fakeBackend{keys: cluster.client.Keyring})
	for _, header := range []string{"", "not base64", "AAAA"} {
		request, recorder := httptest.NewRequest(http.MethodGet, statusPath, nil), httptest.NewRecorder()
		request.Header.Set(requestAuthHeader, header)
		if handler.ServeHTTP(recorder, request); recorder.Code != http.StatusUnauthorized {
			t.Errorf("header %q gave status %d, expected 401", header, recorder.Code)
		}
	}
	if count := handler.GetRejectedCount(); count != 3 {
		t.Errorf("rejected count is %d, expected 3", count)
	}
}

func TestAlteredMessagesAreRejected(t *testing.T) {
	var recorded atomic.Pointer[httptest.ResponseRecorder]
	for name, serve := range map[string]func(http.Handler, http.ResponseWriter, *http.Request){
		"request URI": func(next http.Handler, writer http.ResponseWriter, request *http.Request) {
			request.URL.RawQuery = "altered"
			next.ServeHTTP(writer, request)
		},
		"request body": func(next http.Handler, writer http.ResponseWriter, request *http.Request) {
			request.Body = io.NopCloser(bytes.NewReader([]byte(`{"map_version":9}`)))
			next.ServeHTTP(writer, request)
		},
		"response of an earlier request": func(next http.Handler, writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, request)
			recorded.CompareAndSwap(nil, recorder)
			writer.Header()[responseAuthHeader] = recorded.Load().Header()[responseAuthHeader]
			_, _ = writer.Write(recorded.Load().Body.Bytes())
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			member := cluster.startServer(t, 1, func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serve(next, writer, request) })
			}).member
			_, _ = cluster.client.CompareVersions(t.Context(), member, Versions{}) // gives the server a response to repeat
			if _, err := cluster.client.CompareVersions(t.Context(), member, Versions{}); !errors.Is(err, ErrUnauthenticated) {
				t.Fatalf("CompareVersions returned %v, expected ErrUnauthenticated", err)
			}
		})
	}
}

func TestReaderCanOnlyRead(t *testing.T) {
	cluster := newTestCluster(t)
	member := cluster.startServer(t, 1, nil).member
	reader := cluster.client
	var err error
	reader.Keyring, err = cluster.client.Keyring.DeriveReader(42)
	requireNoError(t, err)
	_, err = reader.GetMap(t.Context(), member.Address.String(), 0)
	requireNoError(t, err)
	volume, err := cluster.versions[1].Map.GenerateVolumeID("a b&c=d/é", []string{"rack-0"}, bytes.NewReader(make([]byte, 64)))
	requireNoError(t, err)
	if record, err := reader.GetRecord(t.Context(), member, volume); err != nil || record.Holder != volume.Name() {
		t.Fatalf("GetRecord returned %+v, %v", record, err)
	}
	_, err = reader.CompareVersions(t.Context(), member, Versions{})
	requireErrorText(t, err, "read-only")
	_, err = reader.SendCommitRequest(t.Context(), member, NewCommitRequest(consensus.Request{}))
	requireErrorText(t, err, "read-only")
}

func TestCommitRequestIsBoundToMemberAndCarriesBaseOnDemand(t *testing.T) {
	cluster := newTestCluster(t)
	backend := cluster.startServer(t, 1, nil)
	otherMember := backend.member
	otherMember.ID++
	_, err := cluster.client.SendCommitRequest(t.Context(), otherMember, NewCommitRequest(consensus.Request{}))
	requireErrorText(t, err, "for another acceptor")
	for version, expected := range map[uint64]string{1: "", 2: "base"} {
		request := NewCommitRequest(consensus.Request{Base: consensus.MapID{Version: version}, BaseBody: []byte("base")})
		if reply, err := cluster.client.SendCommitRequest(t.Context(), backend.member, request); err != nil || string(reply.Document) != expected {
			t.Errorf("for version %d, the backend received the base %q (error %v), expected %q", version, reply.Document, err, expected)
		}
	}
	if count := backend.commitCount.Load(); count != 3 {
		t.Fatalf("the backend received %d requests, expected 3", count)
	}
}

func TestAnswerFromAnotherIdentityIsRejected(t *testing.T) {
	cluster := newTestCluster(t)
	member := cluster.startServer(t, 1, nil).member
	member.ID, member.Name = member.ID+1, "expected-name"
	_, err := cluster.client.GetStatus(t.Context(), member)
	requireErrorText(t, err, "expected-name")
	_, err = cluster.client.CompareVersions(t.Context(), member, Versions{})
	requireErrorText(t, err, "expected-name")
}

func TestHealthCountsVotingAndReadyMembers(t *testing.T) {
	m := newTestCluster(t).versions[1].Map
	const ready, down = StateReady, State("")
	for _, test := range []struct {
		states             [5]State
		expectedSpareCount int
		isFirstAtRisk      bool
	}{
		{[5]State{ready, ready, ready, ready, ready}, 2, false},
		{[5]State{ready, ready, ready, ready, down}, 1, false},
		{[5]State{ready, ready, ready, StateRefilling, down}, 1, true},
		{[5]State{ready, ready, ready, StateRestartWait, StateNotEnrolled}, 0, true},
		{[5]State{down, ready, ready, ready, down}, 0, false},
		{[5]State{down, ready, ready, StateNoMap, down}, -1, true},
	} {
		survey := Survey{Map: m, Statuses: make([]Result[Status], len(m.Acceptors))}
		for index, state := range test.states {
			if survey.Statuses[index].Value = (Status{ID: m.Acceptors[index].ID, State: state, MapVersion: 1}); state == down {
				survey.Statuses[index] = Result[Status]{Err: context.DeadlineExceeded}
			}
		}
		health := survey.ComputeHealth()
		isAtRisk := slices.Contains(health.ListCellsAtRisk([]placement.MemberID{m.Acceptors[0].ID}), 0)
		if count := health.CountSpareMembers(0); count != test.expectedSpareCount || isAtRisk != test.isFirstAtRisk {
			t.Errorf("states %q: spare count %d and at risk %t, expected %d and %t", test.states, count, isAtRisk, test.expectedSpareCount, test.isFirstAtRisk)
		}
	}
}
