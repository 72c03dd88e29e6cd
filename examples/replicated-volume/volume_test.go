package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/connector"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const (
	testTimeout    = 30 * time.Second
	examplePackage = "examples/replicated-volume"
	volumeSize     = 1 << 20
)

// testVolume is the processes of both copies of a volume. Every call to them passes through a proxy.
type testVolume struct {
	t                      *testing.T
	cluster                *voleasetest.Cluster
	volume                 volease.VolumeID
	binary, configFile     string
	addresses, directories [2]string
	// delayedMethod names the method whose next call a proxy fails and puts into delayedCalls.
	delayedMethod atomic.Value
	delayedCalls  chan *http.Request
	// droppedMethod names the method whose next call a proxy neither forwards nor answers.
	droppedMethod atomic.Value
	// isolatedAddress names the copy whose calls fail in both directions.
	isolatedAddress atomic.Value
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestVolume(t *testing.T) *testVolume {
	t.Helper()
	t.Parallel()
	binary := testenv.BuildBinary(t, examplePackage)
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second))
	v := &testVolume{
		t: t, binary: binary, configFile: cluster.ConfigFile(), cluster: cluster,
		volume: cluster.GenerateVolumeID("volume"), delayedCalls: make(chan *http.Request, 1),
	}
	for index := range v.addresses {
		address, err := loopback.FindFreeAddress()
		requireNoError(t, err)
		v.addresses[index] = address.String()
	}
	v.createDirectories()
	return v
}

func (v *testVolume) createDirectories() {
	for index := range v.directories {
		v.directories[index] = v.t.TempDir()
		testenv.RunCommand(v.t, testTimeout, v.buildCommand("create", v.directories[index], "--size-mib", "1"))
	}
}

func (v *testVolume) buildCommand(arguments ...string) *exec.Cmd {
	return exec.Command(v.binary, append(arguments, "--config", v.configFile, "--volume", v.volume.String())...)
}

// startProxy returns the address of a proxy to target, or to the host of each request if target is empty.
func (v *testVolume) startProxy(target string) string {
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Scheme = "http"
		request.URL.Host = cmp.Or(target, request.Host)
		switch method := request.URL.Path[1:]; {
		case v.isolatedAddress.Load() == request.URL.Host, v.isolatedAddress.Load() != nil && target != "":
			panic(http.ErrAbortHandler)
		case v.delayedMethod.CompareAndSwap(method, ""):
			v.delayCall(writer, request)
		case v.droppedMethod.CompareAndSwap(method, ""):
			<-v.t.Context().Done()
		default:
			forwarder.ServeHTTP(writer, request)
		}
	}))
	v.t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

func (v *testVolume) delayCall(writer http.ResponseWriter, request *http.Request) {
	body, readError := io.ReadAll(request.Body)
	delayed, err := http.NewRequestWithContext(v.t.Context(), request.Method, request.URL.String(), bytes.NewReader(body))
	if err := errors.Join(readError, err); err != nil {
		v.t.Error(err)
	}
	v.delayedCalls <- delayed
	writer.WriteHeader(http.StatusGatewayTimeout)
}

// deliverDelayedCall fails the test unless the receiver refuses the call.
func (v *testVolume) deliverDelayedCall() {
	v.t.Helper()
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(<-v.delayedCalls)
	requireNoError(v.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		v.t.Errorf("the delayed call got status %d, expected a refusal", response.StatusCode)
	}
}

func (v *testVolume) startCopy(index int) *testenv.Process {
	return v.startCopyWithFlags(index, "--failover-timeout", "0")
}

func (v *testVolume) startCopyWithFlags(index int, flags ...string) *testenv.Process {
	return testenv.StartProcess(v.t, v.buildCommand(append([]string{
		"serve", v.directories[index], "--name", fmt.Sprint("copy-", index),
		"--listen", v.addresses[index], "--peer", v.startProxy(v.addresses[1-index]), "--peer-timeout", "5s",
	}, flags...)...))
}

func (v *testVolume) readDataFile(index int) []byte {
	content, err := os.ReadFile(filepath.Join(v.directories[index], "data"))
	requireNoError(v.t, err)
	return content
}

// testClient is a connector, with its transport for single calls.
type testClient struct {
	*connector.Connector
	t      *testing.T
	volume admin.Volume
}

func attachClient(t *testing.T, volume admin.Volume) *testClient {
	t.Helper()
	c := &testClient{connector.New(volume.Leases, volume.Transport, volume.ID), t, volume}
	_, err := c.Attach(newContext(t))
	requireNoError(t, err)
	return c
}

func newContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (v *testVolume) startConnector() *testClient {
	v.t.Helper()
	transport := rpc.NewClient(netip.Addr{})
	transport.Proxy = &url.URL{Scheme: "http", Host: v.startProxy("")}
	return attachClient(v.t, admin.Volume{Leases: v.cluster.NewReadOnlyClient(), Transport: transport, ID: v.volume})
}

func (c *testClient) writeValue(value string, offset int64) {
	c.t.Helper()
	requireNoError(c.t, c.Write(newContext(c.t), []byte(value), offset))
}

func (c *testClient) requireValue(expected string, offset int64) {
	c.t.Helper()
	value := make([]byte, len(expected))
	if err := c.Read(newContext(c.t), value, offset); err != nil || string(value) != expected {
		c.t.Fatalf("the read at offset %d returned %.8q and %v, expected %.8q", offset, value, err, expected)
	}
}

func (c *testClient) getPrimary() volease.Holder {
	c.t.Helper()
	primary, err := c.volume.Leases.WaitForHolder(newContext(c.t), c.volume.ID, 0)
	requireNoError(c.t, err)
	return primary
}

// openSession returns a function that sends one write, and does not repeat it.
func (c *testClient) openSession() (sendWrite func(value string, offset int64) error) {
	c.t.Helper()
	primary := c.getPrimary()
	argument := rpc.Message{Volume: c.volume.ID.String(), Token: primary.Token}
	result, err := c.volume.Transport.Call(newContext(c.t), primary.ServiceAddress, "attach", argument)
	requireNoError(c.t, err)
	return func(value string, offset int64) error {
		write := rpc.Message{Volume: argument.Volume, Token: primary.Token, Session: result.Session, Offset: offset, Data: []byte(value)}
		_, err := c.volume.Transport.Call(c.t.Context(), primary.ServiceAddress, "write", write)
		return err
	}
}

// startCopies returns the processes by role, once both copies are current.
func (v *testVolume) startCopies() (c *testClient, primaryIndex int, primary, secondary *testenv.Process) {
	v.t.Helper()
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c = v.startConnector()
	v.waitForEqualCopies(c)
	primaryIndex = slices.Index(v.addresses[:], c.getPrimary().ServiceAddress)
	return c, primaryIndex, copies[primaryIndex], copies[1-primaryIndex]
}

func (v *testVolume) waitForEqualCopies(c *testClient) {
	v.t.Helper()
	testenv.WaitUntil(v.t, testTimeout, "both copies have the same data", v.hasEqualData)
	requireNoError(v.t, c.volume.WaitForCopies(newContext(v.t)))
}

func (v *testVolume) hasEqualData() bool {
	return bytes.Equal(v.readDataFile(0), v.readDataFile(1))
}

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	testenv.RunCommand(t, testTimeout, command)
}

func requireFailure(t *testing.T, process *testenv.Process, expected string) {
	t.Helper()
	if code := process.WaitForExit(testTimeout); code == 0 || !strings.Contains(process.GetOutput(), expected) {
		t.Fatalf("the process exited with code %d, expected an error with %q", code, expected)
	}
}

func stopProcess(t *testing.T, process *testenv.Process) {
	t.Helper()
	process.Signal(syscall.SIGTERM)
	if code := process.WaitForExit(testTimeout); code != 0 {
		t.Fatalf("the process exited with code %d, expected 0", code)
	}
}

// TestMain runs more tests at once than there are CPUs, because each mostly waits for its cluster's restart wait.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "10"); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
