package main

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/connector"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// vmHost is a connector whose paths can fail, while those of the servers and of the operator do not.
type vmHost struct {
	*testClient
	// The keys of unreachableServers and calledServers are addresses.
	unreachableServers, calledServers sync.Map
	dropsLookups                      atomic.Bool
	link                              transport.Link
}

func (h *vmHost) Attach(link transport.Link)        { h.link = link }
func (h *vmHost) ReleaseDue() (time.Duration, bool) { return 0, false }

func (h *vmHost) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	h.link.Transmit(class, to, payload)
}

func (h *vmHost) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	if !h.dropsLookups.Load() {
		h.link.Deliver(class, from, payload)
	}
}

func (f *testFleet) startVMHost(t *testing.T, volume admin.Volume) *vmHost {
	t.Helper()
	h := &vmHost{}
	forwarder := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isUnreachable := h.unreachableServers.Load(request.Host); isUnreachable {
			panic(http.ErrAbortHandler)
		}
		h.calledServers.Store(request.Host, true)
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	volume.Transport = rpc.NewClient(netip.Addr{})
	volume.Transport.Proxy = &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	config := f.cluster.NewConfig("vm-host")
	config.Harness = &volease.Harness{Platform: platform.Platform{Filter: h}}
	leases, err := volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, leases.Close()) })
	volume.Leases = leases
	h.testClient = attachClient(t, volume)
	return h
}

// Bug 1301.
func TestFailedPathIsReportedThroughAddedCopy(t *testing.T) {
	t.Parallel()
	for name, useVolume := range map[string]func(h *vmHost, addedServer string){
		"read":  func(h *vmHost, _ string) { h.requireValue("one", 0) },
		"write": func(h *vmHost, _ string) { h.writeValue("one", 0) },
		"idle": func(h *vmHost, addedServer string) {
			go h.FollowPlacement(h.t.Context(), 50*time.Millisecond)
			testenv.WaitUntil(h.t, testTimeout, "the connector calls the added copy", func() bool {
				_, isCalled := h.calledServers.Load(addedServer)
				return isCalled
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startTestFleet(t, 3)
			operator := f.createVolume(t, "volume", f.addresses[:2]...)
			h := f.startVMHost(t, operator.volume)
			f.runCommand(operator.volume, "add-copy", f.addresses[2])
			f.runCommand(operator.volume, "remove-copy", f.addresses[1])
			useVolume(h, f.addresses[2])
			h.unreachableServers.Store(f.addresses[0], true)
			h.requireValue("one", 0)
		})
	}
}

// Bug 1302.
func TestVolumeReturnsFromPrimaryThatLookupsMiss(t *testing.T) {
	f := startTestFleet(t, 2)
	operator := f.createVolume(t, "volume", f.addresses...)
	h := f.startVMHost(t, operator.volume)
	h.dropsLookups.Store(true)
	h.unreachableServers.Store(f.addresses[1], true)
	f.runCommand(operator.volume, "transfer", f.addresses[1])
	h.writeValue("two", 0)
	operator.requireValue("two", 0)
}

// Bug 1302.
func TestVolumeMovesToOnlyReachableCopy(t *testing.T) {
	f := startTestFleet(t, 3)
	h := f.startVMHost(t, f.createVolume(t, "volume", f.addresses...).volume)
	for _, address := range f.addresses[:2] {
		h.unreachableServers.Store(address, true)
	}
	h.writeValue("two", 0)
	h.requireValue("two", 0)
}

// Bug 1322. A handover after a report takes about 4 s.
func TestNewConnectorReportsUnreachablePrimary(t *testing.T) {
	f := startTestFleet(t, 2)
	operator := f.createVolume(t, "volume", f.addresses...)
	h := f.startVMHost(t, operator.volume)
	h.unreachableServers.Store(f.addresses[0], true)
	restarted := connector.New(h.volume.Leases, h.volume.Transport, h.volume.ID)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := restarted.Attach(ctx)
	testenv.ExpectFailure(t, 1322, err)

	f.runCommand(operator.volume, "transfer", f.addresses[1])
	_, err = restarted.Attach(newContext(t))
	requireNoError(t, err)
}

// Bug 1304. A handover after a report takes about 4 s.
func TestPrimaryWithoutTCPHandsOver(t *testing.T) {
	v := createTestVolume(t)
	c, primaryIndex, _, _ := v.startCopies()
	v.isolatedAddress.Store(v.addresses[primaryIndex])
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	testenv.ExpectFailure(t, 1304, c.Read(ctx, make([]byte, 1), 0))
}
