package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/replica"
)

// callForCreation makes one call of the command create-volume for servers, on the first of them.
func (f *testFleet) callForCreation(volume admin.Volume, method string, servers ...string) {
	f.t.Helper()
	argument := rpc.Message{Volume: volume.ID.String(), Size: volumeSize, Placement: rpc.Placement{Servers: servers}, Members: []replica.CopyID{"other"}}
	_, err := f.transport.Call(newContext(f.t), servers[0], method, argument)
	requireNoError(f.t, err)
}

// Bug 712.
func TestCorrectedCreationReplacesPlacementOfEmptyCopyOnly(t *testing.T) {
	f := startTestFleet(t, 2)
	mistyped := testenv.FindFreeAddress(t).String()
	c := &testClient{t: t, volume: f.generateVolume("empty")}
	f.requireFailure(c, "no response", "create-volume", f.addresses[0], mistyped)
	f.runCommand(c.volume, "create-volume", "--size-mib", "1", f.addresses[0], f.addresses[1])
	c = attachClient(t, c.volume)
	c.writeValue("one", 0)

	initialized := &testClient{t: t, volume: f.generateVolume("initialized")}
	for _, method := range []string{"open-copy", "initialize-copy"} {
		f.callForCreation(initialized.volume, method, f.addresses[0], mistyped)
	}
	f.requireFailure(initialized, "already has a copy", "create-volume", f.addresses[1], f.addresses[0])

	f.processes[0].Kill()
	c.requireValue("one", 0)
}

// Bug 994.
func TestRepeatedCreationRefusesOtherSize(t *testing.T) {
	f := startTestFleet(t, 1)
	c := &testClient{t: t, volume: f.generateVolume("volume")}
	for _, method := range []string{"open-copy", "initialize-copy"} {
		f.callForCreation(c.volume, method, f.addresses...)
	}
	f.requireFailure(c, "already has a copy of 1048576 bytes", "create-volume", "--size-mib", "2", f.addresses[0])
}

// Bug 991.
func TestAddedCopyIsKnownToCopyThatWasDown(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	f.processes[1].Kill()
	f.runCommand(c.volume, "add-copy", f.addresses[2])
	getStatus := func(index int) store.Status {
		status, _ := c.volume.GetStatus(newContext(t), f.addresses[index]) // A copy that is not open yet has no members.
		return status
	}
	if members := getStatus(0).Members; len(members) != 2 || !slices.Contains(members, getStatus(2).ID) {
		t.Fatalf("add-copy has left the members %v, expected the primary and the added copy", members)
	}
	f.startServer(1)
	testenv.WaitUntil(t, testTimeout, "the restarted copy is a member", func() bool { return len(getStatus(1).Members) == 3 })
	if status := getStatus(1); !slices.Equal(status.Placement.Servers, f.addresses) {
		t.Fatalf("a copy that can become primary has the placement %v, expected %v", status.Placement.Servers, f.addresses)
	}
}

// blockPlacementUpdates has the effect of a full disk on the placement of the only copy on the server with index.
func (f *testFleet) blockPlacementUpdates(t *testing.T, index int) {
	t.Helper()
	runScript(t, f.directories[index], "cd volumes/*; mkdir placement.json.new")
}

// Bug 995. The term ends while the primary waits for the answer of copy 2.
func TestAdditionFailsAfterEndOfTerm(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 4, 4*time.Second, "--peer-timeout", "5s", "--failover-timeout", "0", "--disk-timeout", "1m") // It limits start-copy.
	c := f.createVolume(t, "volume", f.addresses[:3]...)
	f.processes[2].Kill()
	termContext, endTerm := context.WithCancel(t.Context())
	defer endTerm()
	mux := http.NewServeMux()
	mux.Handle("POST /start-copy", rpc.Method(func(context.Context, rpc.Message) (rpc.Message, error) {
		<-termContext.Done()
		return rpc.Message{}, errors.New("the placement is not stored")
	}).WithHeartbeats())
	listener, err := net.Listen("tcp", f.addresses[2])
	requireNoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ReadHeaderTimeout: testTimeout}}
	server.Start()
	t.Cleanup(server.Close)
	addition := rpc.Message{Volume: c.volume.ID.String(), Token: c.getPrimary().Token, Server: f.addresses[3], Placement: rpc.Placement{Servers: f.addresses}}
	ctx, result := newContext(t), make(chan error, 1)
	go func() {
		_, err := f.transport.Call(ctx, f.addresses[0], "set-placement", addition)
		result <- err
	}()
	testenv.WaitUntil(t, testTimeout, "copy 1 has stored the placement", func() bool {
		status, _ := c.volume.GetStatus(ctx, f.addresses[1])
		return len(status.Placement.Servers) == 4
	})
	f.runCommand(c.volume, "transfer", f.addresses[1])
	endTerm()
	if err := <-result; err == nil {
		t.Fatal("set-placement has succeeded, expected an error because copy 2 lacks the placement")
	}
}

// Bugs 995 and 997.
func TestAdditionWaitsForCurrentCopyWithoutPlacement(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	f.blockPlacementUpdates(t, 1)
	addition := testenv.StartProcess(t, f.buildCommand("add-copy", f.addresses[2], "--volume", c.volume.ID.String()))
	addition.WaitForOutput("has not stored the placement", testTimeout)
	var status store.Status
	testenv.WaitUntil(t, testTimeout, "all copies are current", func() bool {
		status, _ = c.volume.GetStatus(newContext(t), c.getPrimary().ServiceAddress)
		return status.CurrentCopyCount == 3
	})
	removal := rpc.Message{Volume: c.volume.ID.String(), Token: c.getPrimary().Token, Placement: status.Placement}
	removal.Placement.Servers = f.addresses[:2]
	_, err := f.transport.Call(newContext(t), c.getPrimary().ServiceAddress, "set-placement", removal)
	requireNoError(t, err)
	requireFailure(t, addition, "a concurrent command has set the placement")
}

// Bug 1020. The primary is removed between the status that AddCopy has read and its first change.
func TestAdditionIsRepeatedAfterConcurrentRemoval(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	var removal sync.Once
	var removalError error
	ctx := newContext(t)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.In.URL.Path == "/set-placement" {
			removal.Do(func() { removalError = c.volume.RemoveCopy(ctx, f.addresses[0]) })
		}
	}})
	t.Cleanup(proxy.Close)
	volume := c.volume
	volume.Transport = rpc.NewClient(netip.Addr{})
	volume.Transport.Proxy = &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	requireNoError(t, volume.AddCopy(ctx, f.addresses[2]))
	removal.Do(func() { removalError = errors.New("the proxy has seen no set-placement") })
	status, err := c.volume.GetStatus(ctx, f.addresses[1])
	if expected := f.addresses[1:]; errors.Join(err, removalError) != nil || !slices.Equal(status.Placement.Servers, expected) {
		t.Fatalf("the placement is %v (error: %v), expected %v", status.Placement.Servers, errors.Join(err, removalError), expected)
	}
}

// Bug 1022.
func TestRepeatedAdditionKeepsSilentCopyWithPlacementCurrent(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses...)
	f.runCommand(c.volume, "add-copy", f.addresses[2])
	f.processes[1].Kill()
	f.runCommand(c.volume, "add-copy", f.addresses[2])
	if status, err := c.volume.GetStatus(newContext(t), f.addresses[0]); err != nil || len(status.Members) != 3 {
		t.Fatalf("the members are %v (error: %v), expected all three copies", status.Members, err)
	}
}

// Bug 997. The removal of copy 1 waits for copy 3, which is down.
func TestAdditionKeepsRemovedCopyCurrent(t *testing.T) {
	f := startTestFleet(t, 5)
	c := f.createVolume(t, "volume", f.addresses[:3]...)
	f.runCommand(c.volume, "add-copy", f.addresses[3])
	f.runCommand(c.volume, "wait")
	f.processes[3].Kill()
	c.writeValue("one", 0)
	primary := c.getPrimary()
	status, err := c.volume.GetStatus(newContext(t), primary.ServiceAddress)
	requireNoError(t, err)
	status.Placement.Servers = slices.Delete(status.Placement.Servers, 1, 2)
	_, err = f.transport.Call(newContext(t), primary.ServiceAddress, "set-placement", rpc.Message{Volume: c.volume.ID.String(), Token: primary.Token, Placement: status.Placement})
	requireNoError(t, err)
	f.runCommand(c.volume, "add-copy", f.addresses[4])
	f.processes[1].Kill()
	f.startServer(1)
	testenv.WaitUntil(t, testTimeout, "the removed copy is open again", func() bool {
		status, _ := c.volume.GetStatus(newContext(t), f.addresses[1])
		return len(status.Members) > 0
	})
}

// Bugs 997 and 998.
func TestReturningCopyThatCannotStorePlacementBecomesCurrent(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	f.processes[1].Kill()
	f.blockPlacementUpdates(t, 1)
	f.runCommand(c.volume, "add-copy", f.addresses[2])
	f.startServer(1)
	var status store.Status
	testenv.WaitUntil(t, testTimeout, "the restarted copy is a member", func() bool {
		status, _ = c.volume.GetStatus(newContext(t), f.addresses[1])
		return len(status.Members) == 3
	})
	var err error
	if !slices.Equal(status.Placement.Servers, f.addresses) {
		err = errors.New("a copy that can become primary lacks the placement")
	}
	testenv.ExpectFailure(t, 998, err)
}

// Bug 762.
func TestInterruptedCreationIsRepeatedUnlessFileHasData(t *testing.T) {
	f := startTestFleet(t, 1)
	blank, used := &testClient{t: t, volume: f.generateVolume("blank")}, &testClient{t: t, volume: f.generateVolume("used")}
	f.callForCreation(blank.volume, "open-copy", f.addresses...)
	f.callForCreation(used.volume, "open-copy", f.addresses...)
	f.processes[0].Kill()
	runScript(t, f.directories[0], "truncate -s 1048577 volumes/*/data; printf one | dd of=$(echo volumes/*used*/data) bs=1 seek=700000 conv=notrunc")
	f.startServer(0)
	testenv.WaitUntil(t, testTimeout, "both copies are open", func() bool {
		return strings.Count(testenv.RunCommand(t, testTimeout, f.buildCommand("status", f.addresses[0])), " empty") == 2
	})
	f.runCommand(blank.volume, "create-volume", "--size-mib", "2", f.addresses[0])
	attachClient(t, blank.volume).requireValue("\x00", volumeSize)
	f.requireFailure(used, "may be data", "create-volume", f.addresses[0])
	runScript(t, f.directories[0], "grep -q one volumes/*used*/data")
}

// Bug 762. The first copy can win before the command has initialized the second.
func TestInitializationKeepsCopyThatPrimaryHasFilled(t *testing.T) {
	f := startTestFleet(t, 1)
	c := f.createVolume(t, "volume", f.addresses...)
	f.callForCreation(c.volume, "initialize-copy", f.addresses...)
	c.requireValue("one", 0)
}

// Bug 850.
func TestRemovalByOtherAddressKeepsCopy(t *testing.T) {
	f := startTestFleet(t, 1)
	c := f.createVolume(t, "volume", f.addresses...)
	f.requireFailure(c, "still uses the copy", "remove-copy", "[::ffff:"+strings.Replace(f.addresses[0], ":", "]:", 1))
	c.requireValue("one", 0)
}

// Bug 854. An interrupted removal has taken the server out of the placement, and its replacement never becomes current.
func TestRepeatedEvictionWaitsForReplacement(t *testing.T) {
	testenv.BuildBinary(t, "cmd/volease")
	f := startTestFleet(t, 2)
	c := f.createVolume(t, "volume", f.addresses...)
	mux := http.NewServeMux()
	mux.Handle("POST /get-status", rpc.Method(func(context.Context, rpc.Message) (rpc.Message, error) {
		return rpc.Message{Data: []byte(`{"ServerName": "replacement"}`)}, nil
	}))
	replacement := httptest.NewServer(mux)
	t.Cleanup(replacement.Close)
	placement := rpc.Placement{Servers: []string{f.addresses[0], replacement.Listener.Addr().String()}}
	_, err := f.transport.Call(newContext(t), f.addresses[0], "set-placement", rpc.Message{Volume: c.volume.ID.String(), Token: c.getPrimary().Token, Placement: placement})
	requireNoError(t, err)
	f.waitForStandbys("server-1", 1)
	requireFailure(t, testenv.StartProcess(t, f.buildVoleaseCommand("evict", "server-1", "--remove-copies", "--timeout", "5s")), "remove_copy\ttimeout")
}

// Bug 764. With their first ranks, neither the standby nor the holder would be better than the added copy.
func TestRanksFollowPlacement(t *testing.T) {
	testenv.BuildBinary(t, "cmd/volease")
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	for _, command := range []string{"remove-copy", "add-copy", "transfer"} {
		f.runCommand(c.volume, command, f.addresses[0])
	}
	f.waitForStandbys("server-1", 1)
	f.expectRows(1, "moved\tserver-0\tserver-1", "rebalance")

	f.runCommand(c.volume, "add-copy", f.addresses[2])
	f.runCommand(c.volume, "transfer", f.addresses[2])
	for _, command := range []string{"remove-copy", "add-copy"} {
		for _, address := range f.addresses[:2] {
			f.runCommand(c.volume, command, address)
		}
	}
	f.runCommand(c.volume, "wait")
	f.waitForStandbys("server-0", 1)
	f.expectRows(0, "moved\tserver-2", "rebalance")
}

// Bug 277.
func TestDocumentedMoveSurvivesRestartOfCell(t *testing.T) {
	v := createTestVolume(t)
	c, _, primary, secondary := v.startCopies()
	c.writeValue("one", 0)
	secondary.Kill()
	primary.Kill()
	target := t.TempDir()
	requireNoError(t, os.CopyFS(target, os.DirFS(v.directories[0])))
	requireNoError(t, os.Remove(filepath.Join(target, "data.identity")))
	v.directories[0] = target
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StopAcceptor(index)
	}
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StartAcceptor(index)
	}
	c, _, primary, _ = v.startCopies()
	stopProcess(t, primary)
	c.requireValue("one", 0)
}
