package agent

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// peer is the client side of one connection.
type peer struct {
	// pid is the process that connected. It is 0 on TCP, or if it is in an unrelated PID namespace.
	pid        int
	socket     net.Conn
	connection *connection
	usage      *connectionUsage
	// callCount counts the calls that have begun, except Heartbeat.
	callCount atomic.Int64
}

// peerKey is the context key of a request's *peer.
type peerKey struct{}

func getPeer(ctx context.Context) *peer { return ctx.Value(peerKey{}).(*peer) }

// identifyClient returns the same key for all processes outside the agent's PID namespace before Linux 6.9.
func (p *peer) identifyClient() clientKey {
	if address, isTCP := p.socket.RemoteAddr().(*net.TCPAddr); isTCP {
		return clientKey{host: address.AddrPort().Addr()}
	}
	if p.pid == 0 {
		if opened, err := openPeerProcess(p.socket, p.pid); err == nil {
			_ = opened.pidfd.Close() // Nothing was written.
			return clientKey{process: opened.key}
		}
	}
	return clientKey{process: processKey{pid: p.pid}}
}

// endpoint tracks the connections of one listener.
type endpoint struct {
	table   *table
	handler http.Handler
	limiter *connectionLimiter
	peers   sync.Map // From net.Conn to *peer.
	// The calls that concern leases do not wait behind the others.
	leaseCalls, otherCalls admissionQueue
}

// newServer returns the server of one listener. Its requests end with requestContext.
func (a *Agent) newServer(requestContext context.Context, handler http.Handler, connectionLimit int) *http.Server {
	e := &endpoint{table: a.table, handler: handler, limiter: newConnectionLimiter(connectionLimit, a.config.Logger)}
	e.leaseCalls, e.otherCalls = newAdmissionQueue(), newAdmissionQueue()
	server := &http.Server{
		Handler:           e,
		Protocols:         &http.Protocols{},
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount},
		ReadHeaderTimeout: ioTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(serverLogHandler{a.config.Logger.Handler()}, slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ConnContext:       e.addPeer,
		ConnState:         e.recordState,
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

// computeConnectionLimit returns a limit per listener at which accept(2) does not fail with EMFILE.
func computeConnectionLimit(listenerCount int) int {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	availableCount := descriptors.Cur - min(reservedDescriptorCount, descriptors.Cur/2)
	return int(min(maxConnectionCount, availableCount/uint64(listenerCount)))
}

func (e *endpoint) addPeer(ctx context.Context, socket net.Conn) context.Context {
	transport := socket
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		transport = secured.NetConn() // Closing a tls.Conn can block on a write.
	}
	added := &peer{socket: socket, pid: getPeerPID(socket), connection: &connection{}}
	added.usage = e.limiter.admitConnection(transport, added.identifyClient())
	e.peers.Store(socket, added)
	return context.WithValue(ctx, peerKey{}, added)
}

func (e *endpoint) recordState(socket net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	value, isKnown := e.peers.LoadAndDelete(socket)
	if isKnown {
		closed := value.(*peer)
		e.limiter.removeConnection(closed.usage)
		e.table.recordClose(closed.connection)
	}
}

func (e *endpoint) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	sender := getPeer(request.Context())
	procedure := request.URL.Path
	concernsLeases := procedure == voleasev1.AgentServiceAcquireProcedure || slices.Contains(leaseIDProcedures, procedure)
	e.limiter.beginRequest(sender.usage, concernsLeases)
	defer e.limiter.endRequest(sender.usage)
	queue := e.otherCalls
	if concernsLeases {
		queue = e.leaseCalls
	}
	if procedure != voleasev1.AgentServiceHeartbeatProcedure {
		sender.callCount.Add(1)
		request = request.WithContext(request.Context()) // A handler must not change the server's request.
		request.Body = &admittedBody{ReadCloser: request.Body, table: e.table, queue: queue}
	}
	e.handler.ServeHTTP(response, request)
}
