package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const testTimeout = 30 * time.Second

// testVolume is the processes of both copies of a volume. Every call to them passes through a proxy.
type testVolume struct {
	t                      *testing.T
	cluster                *voleasetest.Cluster
	volume                 volease.VolumeID
	addresses, directories [2]string
	// delayedMethod names the method whose next call a proxy fails and puts into delayedCalls.
	delayedMethod atomic.Value
	delayedCalls  chan *http.Request
	// droppedMethod names the method whose next call a proxy neither forwards nor answers.
	droppedMethod atomic.Value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestVolume(t *testing.T) *testVolume {
	t.Helper()
	t.Parallel()
	testenv.BuildBinary(t, "examples/replicated-volume")
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second))
	v := &testVolume{t: t, cluster: cluster, volume: cluster.GenerateVolumeID("volume"), delayedCalls: make(chan *http.Request, 1)}
	for index := range v.addresses {
		address, err := loopback.FindFreeAddress()
		requireNoError(t, err)
		v.addresses[index] = address.String()
		v.directories[index] = t.TempDir()
		testenv.RunCommand(t, testTimeout, v.buildCommand("create", v.directories[index], "--size-mib", "1"))
	}
	return v
}

func (v *testVolume) buildCommand(arguments ...string) *exec.Cmd {
	binary := testenv.BuildBinary(v.t, "examples/replicated-volume")
	return exec.Command(binary, append(arguments, "--config", v.cluster.ConfigFile(), "--volume", v.volume.String())...)
}

// startProxy returns the address of a proxy to target, or to the host of each request if target is empty.
func (v *testVolume) startProxy(target string) string {
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Scheme = "http"
		request.URL.Host = cmp.Or(target, request.Host)
		switch method := request.URL.Path[1:]; {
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
	return testenv.StartProcess(v.t, v.buildCommand("serve", v.directories[index], "--name", fmt.Sprint("copy-", index),
		"--listen", v.addresses[index], "--peer", v.startProxy(v.addresses[1-index]), "--peer-timeout", "5s"))
}

func (v *testVolume) startConnector() *connector {
	v.t.Helper()
	c := newConnector(v.cluster.NewReadOnlyClient(), v.volume)
	c.transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: v.startProxy("")})
	go func() { _ = c.followPrimary(v.t.Context()) }() // It ends with the test.
	v.sendRequest(c, http.MethodHead, "")
	return c
}

// sendRequest sends a request for the volume's first three bytes as nbdkit does, and returns the response's body.
func (v *testVolume) sendRequest(c *connector, method, body string) string {
	v.t.Helper()
	ctx, cancel := context.WithTimeout(v.t.Context(), testTimeout)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, method, "/", strings.NewReader(body))
	request.Header.Set("Range", "bytes=0-2")
	request.Header.Set("Content-Range", "bytes 0-2/*")
	response := httptest.NewRecorder()
	c.ServeHTTP(response, request)
	if response.Code >= http.StatusMultipleChoices {
		v.t.Fatalf("%s got status %d: %s", method, response.Code, response.Body)
	}
	return response.Body.String()
}

func (v *testVolume) requireValue(c *connector, expected string) {
	v.t.Helper()
	if value := v.sendRequest(c, http.MethodGet, ""); value != expected {
		v.t.Fatalf("the read returned %q, expected %q", value, expected)
	}
}

func (v *testVolume) waitForEqualCopies() {
	v.t.Helper()
	testenv.WaitUntil(v.t, testTimeout, "both copies have the same generation and data", func() bool {
		return v.hasEqualFiles("generation.json") && v.hasEqualFiles("data")
	})
}

func (v *testVolume) readFile(index int, name string) []byte {
	content, err := os.ReadFile(filepath.Join(v.directories[index], name))
	requireNoError(v.t, err)
	return content
}

func (v *testVolume) hasEqualFiles(name string) bool {
	return bytes.Equal(v.readFile(0, name), v.readFile(1, name))
}

func TestDelayedWriteDoesNotReplaceNewerOne(t *testing.T) {
	for _, method := range []string{"write", "mirror-write"} {
		t.Run(method, func(t *testing.T) {
			v := createTestVolume(t)
			v.startCopy(0)
			v.startCopy(1)
			c := v.startConnector()
			v.sendRequest(c, http.MethodPut, "one")
			v.waitForEqualCopies()
			v.delayedMethod.Store(method)
			v.sendRequest(c, http.MethodPut, "old")
			v.sendRequest(c, http.MethodPut, "new")
			v.waitForEqualCopies()
			v.deliverDelayedCall()
			v.requireValue(c, "new")
			v.waitForEqualCopies()
		})
	}
}

func TestNewConnectorFencesWriteOfEarlierOne(t *testing.T) {
	v := createTestVolume(t)
	v.startCopy(0)
	v.startCopy(1)
	crashed := v.startConnector()
	v.delayedMethod.Store("write")
	if crashed.sendWrite(t.Context(), crashed.route.Load(), 0, []byte("old")) == nil {
		t.Fatal("the delayed write was acknowledged")
	}
	c := v.startConnector()
	v.deliverDelayedCall()
	v.requireValue(c, "\x00\x00\x00")
}

func TestReadDoesNotGoBackAfterInterruptedWrite(t *testing.T) {
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c := v.startConnector()
	v.delayedMethod.Store("mirror-write") // This forces an advance, so the cell knows a generation and one copy can win alone.
	v.sendRequest(c, http.MethodPut, "old")
	v.waitForEqualCopies()
	primary := c.route.Load()
	primaryIndex := slices.Index(v.addresses[:], primary.ServiceAddress)
	v.droppedMethod.Store("mirror-write")
	go func() { _ = c.sendWrite(t.Context(), primary, 0, []byte("new")) }() // The crash interrupts it.
	testenv.WaitUntil(t, testTimeout, "the primary has the write", func() bool { return bytes.HasPrefix(v.readFile(primaryIndex, "data"), []byte("new")) })
	copies[1-primaryIndex].Kill()
	copies[primaryIndex].Kill()

	restarted := v.startCopy(primaryIndex)
	v.requireValue(c, "new")
	restarted.Kill()
	v.startCopy(1-primaryIndex).WaitForOutput("the copy is stale", testTimeout)
	v.startCopy(primaryIndex)
	v.requireValue(c, "new")
}

func TestReadsContinueWhileWritesAreRepeatedWithoutSecondary(t *testing.T) {
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c, reader := v.startConnector(), v.startConnector()
	v.sendRequest(c, http.MethodPut, "one")
	v.waitForEqualCopies()
	primary := c.route.Load()
	copies[1-slices.Index(v.addresses[:], primary.ServiceAddress)].Pause()
	var writers sync.WaitGroup
	defer writers.Wait()
	for range 30 { // If each of them cost the read one peer timeout, it would exceed testTimeout.
		writers.Go(func() {
			_, _ = c.callPrimary(primary, "write", message{Session: c.session, Offset: 512, Data: []byte("two")}) // Only the read is judged.
		})
	}
	testenv.WaitUntil(t, testTimeout, "the primary has a write", func() bool { return !v.hasEqualFiles("data") })
	v.requireValue(reader, "one")
}

func TestCopyWithoutDataFileDoesNotCompete(t *testing.T) {
	v := createTestVolume(t)
	requireNoError(t, os.Remove(filepath.Join(v.directories[0], "data")))
	v.startCopy(0).WaitForOutput("is empty, but the copy has a generation", testTimeout)
}
