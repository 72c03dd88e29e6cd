package control

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/connlimit"
)

// maxConnectionCount limits both the connections that have authenticated and the others.
const maxConnectionCount = 512

// Backend is the acceptor behind a Handler. Its methods are called concurrently.
type Backend interface {
	VolumeBackend
	GetKeyring() *keyring.Keyring
	GetID() placement.MemberID
	// GetSignedMap returns the newest known map, or the zero value.
	GetSignedMap() SignedMap
	GetControlStatus(ctx context.Context) (Status, error)
	GetRecord(ctx context.Context, volume placement.VolumeID) (Record, error)
	GetCensus(ctx context.Context) (Census, error)
	ReadRecoveryPage(ctx context.Context, request wire.RecoveryRequest) (wire.RecoveryPage, error)
	// RequestRecovery begins a recovery pass in each cell that has one of members.
	RequestRecovery(ctx context.Context, members []placement.MemberID) error
	// CompareVersions notes a peer's versions and returns the acceptor's own.
	CompareVersions(peer Versions) Versions
	GetFloorReport(ctx context.Context, omitsVolumeFloors bool) (FloorReport, error)
	// NewClient returns a client with the acceptor's credentials.
	NewClient() Client
	// HandleCommitRequest returns once the state that the reply describes is synced and enforced.
	HandleCommitRequest(ctx context.Context, request consensus.Request) (consensus.Reply, error)
}

// Handler serves the control API.
type Handler struct {
	backend       Backend
	rejectedCount atomic.Uint64
	pathReports   pathReportTable
	nonces        nonceSet
	requesterMap  requesterMapRecord
	reportedMaps  reportedMapTable
	commitBuffer  *semaphore.Weighted

	versionReportCount atomic.Uint64
}

// NewHandler returns the Handler of backend.
func NewHandler(backend Backend) *Handler {
	return &Handler{backend: backend, commitBuffer: semaphore.NewWeighted(maxBufferedCommitSize)}
}

// NewServer returns an HTTP server for h with the API's size and time limits.
func (h *Handler) NewServer(logger *slog.Logger) *http.Server {
	server := &http.Server{
		Handler:           h,
		ReadHeaderTimeout: messageTimeout,
		ReadTimeout:       documentTimeout,
		WriteTimeout:      documentTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	server.SetKeepAlivesEnabled(false)
	return server
}

// Serve runs a server from NewServer on listener, with the API's connection limits.
func Serve(server *http.Server, listener net.Listener) error {
	return connlimit.Serve(server, listener, maxConnectionCount)
}

// GetRejectedCount returns the number of requests that failed authentication or were replayed.
func (h *Handler) GetRejectedCount() uint64 { return h.rejectedCount.Load() }

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header()["Date"] = nil // net/http would fill it from the wall clock
	if h.serveKeylessMap(writer, request) {
		return
	}
	h.observeVersionReport(request)
	var response []byte
	received, err := verifyRequest(request, h.backend.GetKeyring())
	if err == nil {
		response, err = h.serveRequest(request, received.auth, received.sender)
	}
	statusCode := http.StatusOK
	switch {
	case errors.Is(err, ErrUnauthenticated):
		h.rejectedCount.Add(1)
		writer.Header().Set(clusterHeader, h.backend.GetKeyring().ClusterID.String())
		http.Error(writer, ErrUnauthenticated.Error(), http.StatusUnauthorized)
		return
	case err != nil:
		statusCode = http.StatusBadRequest
		response = []byte(err.Error())
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	writer.Header().Set(responseAuthHeader, received.computeResponseAuth(statusCode, response))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(response) // the client sees a truncated response and retries
}

// serveRequest handles a request with an authentic header, which anybody may have recorded. It protects the connection
// from eviction only if the header is new, and for a small request only once its body is complete.
func (h *Handler) serveRequest(request *http.Request, auth requestAuth, sender credential) ([]byte, error) {
	if err := h.checkPermission(request, sender); err != nil {
		return nil, err
	}
	if !h.nonces.addNonce(auth.Nonce) {
		return nil, ErrUnauthenticated
	}
	if request.Method == http.MethodPost && request.URL.Path == commitPath {
		return encodeResult(h.serveCommit(request, auth))
	}
	body, err := readBody(request, auth, maxMessageSize)
	if err != nil {
		return nil, err
	}
	connlimit.TryProtect(request.Context())
	response, err := h.dispatch(request, body, sender)
	if len(response) > maxMessageSize {
		err = protectConnection(request.Context())
	}
	return response, err
}

// protectConnection waits no longer than the caller waits for the response's header.
func protectConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*messageTimeout)
	defer cancel()
	if err := connlimit.Protect(ctx); err != nil {
		return fmt.Errorf("all %d connections are in use: %w", maxConnectionCount, err)
	}
	return nil
}

func readBody(request *http.Request, auth requestAuth, maxSize int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxSize))
	if err != nil || sha256.Sum256(body) != auth.BodyHash {
		return nil, ErrUnauthenticated
	}
	return body, nil
}

func (h *Handler) dispatch(request *http.Request, body []byte, sender credential) ([]byte, error) {
	ctx := request.Context()
	switch request.Method + " " + request.URL.Path {
	case "GET " + mapPath:
		return h.serveMap(request, sender)
	case "GET " + statusPath:
		status, err := h.backend.GetControlStatus(ctx)
		status.VersionReportCount = h.versionReportCount.Load()
		status.RequesterMap = h.requesterMap.findNewerThan(status.MapVersion)
		if status.IsEnrolled { // An acceptor that is about to join is expected to lack the servers' version.
			status.UnknownMaps = append(status.UnknownMaps, h.reportedMaps.listUnknown(h.backend.GetSignedMap().Map, time.Now())...)
		}
		return encodeResult(status, err)
	case "POST " + versionReportPath:
		return nil, h.serveVersionReport(request, sender)
	case "GET " + recordPath:
		volume, err := placement.ParseVolumeID(request.URL.Query().Get("volume"))
		if err != nil {
			return nil, err
		}
		return encodeResult(h.backend.GetRecord(ctx, volume))
	case "POST " + inventoryCheckPath:
		return nil, h.serveInventoryCheck(body)
	case "GET " + liveKeysPath:
		return h.backend.ListLiveKeys(ctx)
	case "GET " + candidatesPath:
		return h.backend.ListCandidates(ctx, request.URL.Query().Get("server"))
	case "POST " + idleKeysPath, "POST " + deletionsPath, "POST " + cancelPath:
		return h.serveKeys(ctx, request.URL.Path, body)
	case "GET " + censusPath:
		return encodeResult(h.backend.GetCensus(ctx))
	case "GET " + floorPath:
		return encodeResult(h.backend.GetFloorReport(ctx, request.URL.Query().Has(omitVolumeFloorsParameter)))
	case "POST " + recoveryPagePath:
		return h.serveRecoveryPage(ctx, body)
	case "GET " + pathReportsPath:
		return json.Marshal(h.ListPathReports())
	case "POST " + pathReportsPath:
		return nil, h.servePathReport(body, sender)
	case "POST " + recoveryPassPath:
		return nil, h.serveRecoveryPass(ctx, body)
	case "POST " + reachPath:
		return encodeResult(h.serveReach(ctx, body))
	case "POST " + comparePath:
		var peer Versions
		if err := json.Unmarshal(body, &peer); err != nil {
			return nil, fmt.Errorf("decode versions: %w", err)
		}
		return json.Marshal(h.backend.CompareVersions(peer))
	}
	return nil, fmt.Errorf("%w %s %q", errUnknownEndpoint, request.Method, request.URL.Path)
}

// serveMap returns the map document, or nothing if the client's map is as new.
func (h *Handler) serveMap(request *http.Request, sender credential) ([]byte, error) {
	newerThan, err := parseUintParameter(request.URL.Query(), "newer_than")
	if err != nil {
		return nil, err
	}
	if m := h.backend.GetSignedMap(); m.Map != nil && m.Map.Version > newerThan {
		return m.Document, nil
	}
	if h.isServerOrMember(sender) {
		h.requesterMap.observeRequest(request, newerThan)
	}
	return nil, nil
}

func parseUintParameter(query url.Values, name string) (uint64, error) {
	value, err := strconv.ParseUint(query.Get(name), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("parameter %s: %w", name, err)
	}
	return value, nil
}

func encodeResult[T any](result T, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
