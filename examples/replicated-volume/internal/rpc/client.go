package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/replica"
)

const (
	progressPollInterval = 25 * time.Millisecond
	dialTimeout          = 5 * time.Second
	// maxIdleConnectionCount, per server, lets all volumes write at once without new connections.
	maxIdleConnectionCount = 1024
)

// Client calls the methods of any server. It is safe for concurrent use.
type Client struct {
	// ID is random, and is the Caller of every call.
	ID string
	// Proxy, if set before the first call, is the HTTP proxy for all calls.
	Proxy  *url.URL
	dialer net.Dialer
	// transports has one *http.Transport per address, so that the connections to one server can be closed.
	transports sync.Map
}

// NewClient returns a client whose connections begin at source, if that is valid.
func NewClient(source netip.Addr) *Client {
	c := &Client{ID: rand.Text(), dialer: net.Dialer{Timeout: dialTimeout}}
	if source.IsValid() {
		c.dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		c.dialer.Control = deferPortSelection
	}
	return c
}

// deferPortSelection lets connections to different servers share a source port. A bind would search for an unused one.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // The connection works without it.
	})
}

// CallWithTimeout is Call, and fails once no byte has been delivered or received for timeout.
func (c *Client) CallWithTimeout(ctx context.Context, timeout time.Duration, address, method string, argument Message) (Message, error) {
	ctx, cancel := replica.WithProgressTimeout(ctx, timeout)
	defer cancel()
	return c.Call(ctx, address, method, argument)
}

// Call runs method on the server at address. It reports its progress to the timeouts of ctx, so a slow link fails no call.
func (c *Client) Call(ctx context.Context, address, method string, argument Message) (Message, error) {
	argument.Caller = c.ID
	transport := c.getTransport(address)
	var isPathAlive atomic.Bool
	response, err := sendRequest(ctx, transport, "http://"+address+"/"+method, argument, func() {
		isPathAlive.Store(true)
		replica.ReportProgress(ctx)
	})
	switch {
	case err != nil:
		// A fault such as a firewall's lost state may affect every connection. Reconnecting would only slow a busy server down.
		if err = cmp.Or(context.Cause(ctx), err); !isPathAlive.Load() && !errors.Is(err, context.Canceled) {
			transport.CloseIdleConnections()
		}
		return Message{}, fmt.Errorf("%s at %s: %w: %w", method, address, ErrNoResponse, err)
	case response.statusCode == http.StatusOK:
		return decodeMessage(response.header, response.body)
	case response.statusCode == http.StatusBadRequest:
		return Message{}, fmt.Errorf("%w: %s", ErrInvalidRequest, strings.TrimPrefix(string(response.body), ErrInvalidRequest.Error()+": "))
	default:
		return Message{}, fmt.Errorf("%s at %s: %s", method, address, bytes.TrimSpace(response.body))
	}
}

func (c *Client) getTransport(address string) *http.Transport {
	transport, exists := c.transports.Load(address)
	if !exists {
		transport, _ = c.transports.LoadOrStore(address, &http.Transport{
			Proxy: http.ProxyURL(c.Proxy), DialContext: c.dialer.DialContext, DisableCompression: true,
			MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: 10 * time.Minute,
		})
	}
	return transport.(*http.Transport)
}

type completeResponse struct {
	statusCode int
	header     http.Header
	body       []byte
}

func sendRequest(ctx context.Context, transport *http.Transport, url string, argument Message, onProgress func()) (completeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		pollProgress(ctx, info.Conn, countDeliveredPackets(info.Conn), onProgress)
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, url, bytes.NewReader(argument.Data))
	if err != nil {
		return completeResponse{}, err
	}
	if err := encodeMessage(request.Header, argument); err != nil {
		return completeResponse{}, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return completeResponse{}, err
	}
	defer response.Body.Close()
	body, err := readBody(response.Body, response.ContentLength)
	return completeResponse{response.StatusCode, response.Header, body}, err
}

// pollProgress asks the kernel until ctx ends, because a write to a socket returns long before a slow link has delivered it.
func pollProgress(ctx context.Context, connection net.Conn, previousCount uint64, onProgress func()) {
	time.AfterFunc(progressPollInterval, func() {
		if ctx.Err() != nil {
			return
		}
		packetCount := countDeliveredPackets(connection)
		if packetCount != previousCount {
			onProgress()
		}
		pollProgress(ctx, connection, packetCount, onProgress)
	})
}

// countDeliveredPackets returns the data packets that have arrived at either end, or 0 for a closed connection. Unlike
// the acknowledged bytes, that number also rises while TCP recovers from a loss.
func countDeliveredPackets(connection net.Conn) (packetCount uint64) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0
	}
	_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packetCount = uint64(info.Delivered) + uint64(info.Data_segs_in)
		}
	})
	return packetCount
}
