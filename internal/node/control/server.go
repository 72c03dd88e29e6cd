package control

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/connlimit"
)

const (
	// maxConnectionCount limits both the connections that have authenticated and the others.
	maxConnectionCount = 512
	// maxConcurrentPushes limits the map documents that are being received.
	maxConcurrentPushes = 4
)

var errWrongPushTarget = errors.New("push is not signed by the operator for this incarnation of this acceptor")

// credentialPaths are the POST endpoints that every credential may call. They change no lease and no map.
var credentialPaths = []string{recoveryPassPath, pathReportsPath}

// Backend is the acceptor behind a Handler. Its methods are called concurrently.
type Backend interface {
	VolumeBackend
	GetKeyring() *keyring.Keyring
	// GetIdentity returns values that are constant for the life of the process.
	GetIdentity() (id placement.MemberID, incarnation uint64)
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
	GetFloorReport(ctx context.Context) (FloorReport, error)
	// NewClient returns a client with the acceptor's credentials.
	NewClient() Client
	// AcceptPush returns once m, or a newer map, is enforced and stored.
	AcceptPush(m SignedMap) error
}

// Handler serves the control API.
type Handler struct {
	backend       Backend
	publicKey     placement.ClusterPublicKey
	rejectedCount atomic.Uint64
	pathReports   pathReportTable
	// pushNonces is separate, so that requests that were recorded elsewhere cannot displace its entries.
	nonces, pushNonces nonceSet
	pushSlots          *semaphore.Weighted
}

// NewHandler returns a Handler that verifies pushes with publicKey.
func NewHandler(backend Backend, publicKey placement.ClusterPublicKey) *Handler {
	return &Handler{backend: backend, publicKey: publicKey, pushSlots: semaphore.NewWeighted(maxConcurrentPushes)}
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
	var response []byte
	received, err := verifyRequest(request, h.backend.GetKeyring())
	if err == nil {
		response, err = h.serveRequest(request, received.auth)
	}
	statusCode := http.StatusOK
	switch {
	case errors.Is(err, ErrUnauthenticated):
		h.rejectedCount.Add(1)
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
func (h *Handler) serveRequest(request *http.Request, auth requestAuth) ([]byte, error) {
	if auth.CredentialID != 0 && request.Method != http.MethodGet && !slices.Contains(credentialPaths, request.URL.Path) {
		return nil, errors.New("the credential is read-only")
	}
	if request.Method == http.MethodPost && request.URL.Path == pushPath {
		return nil, h.servePush(request, auth)
	}
	if !h.nonces.addNonce(auth.Nonce) {
		return nil, ErrUnauthenticated
	}
	body, err := readBody(request, auth, maxMessageSize)
	if err != nil {
		return nil, err
	}
	connlimit.TryProtect(request.Context())
	response, err := h.dispatch(request, body)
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

func (h *Handler) dispatch(request *http.Request, body []byte) ([]byte, error) {
	ctx := request.Context()
	switch request.Method + " " + request.URL.Path {
	case "GET " + mapPath:
		return h.serveMap(request.URL.Query())
	case "GET " + statusPath:
		return encodeResult(h.backend.GetControlStatus(ctx))
	case "GET " + recordPath:
		volume, err := placement.ParseVolumeID(request.URL.Query().Get("volume"))
		if err != nil {
			return nil, err
		}
		return encodeResult(h.backend.GetRecord(ctx, volume))
	case "GET " + liveKeysPath:
		return h.backend.ListLiveKeys(ctx)
	case "POST " + idleKeysPath, "POST " + deletionsPath:
		return h.serveKeys(ctx, request.URL.Path, body)
	case "GET " + censusPath:
		return encodeResult(h.backend.GetCensus(ctx))
	case "GET " + floorPath:
		return encodeResult(h.backend.GetFloorReport(ctx))
	case "POST " + recoveryPagePath:
		return h.serveRecoveryPage(ctx, body)
	case "GET " + pathReportsPath:
		return json.Marshal(h.ListPathReports())
	case "POST " + pathReportsPath:
		return nil, h.servePathReport(body)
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
func (h *Handler) serveMap(query url.Values) ([]byte, error) {
	newerThan, err := parseUintParameter(query, "newer_than")
	if err != nil {
		return nil, err
	}
	if m := h.backend.GetSignedMap(); m.Map != nil && m.Map.Version > newerThan {
		return m.Document, nil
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

// servePush reads a body only for the first use of a header that was signed for this incarnation.
func (h *Handler) servePush(request *http.Request, auth requestAuth) error {
	if !bytes.HasPrefix(auth.Nonce[:], encodePushTarget(h.backend.GetIdentity())) {
		return errWrongPushTarget
	}
	if !h.pushNonces.addNonce(auth.Nonce) {
		return ErrUnauthenticated
	}
	connlimit.TryProtect(request.Context())
	if err := h.pushSlots.Acquire(request.Context(), 1); err != nil {
		return err
	}
	defer h.pushSlots.Release(1)
	body, err := readBody(request, auth, ed25519.SignatureSize+placement.MaxMapSize)
	if err != nil {
		return err
	}
	return h.acceptPush(body)
}

// acceptPush handles a body that is the push signature followed by a map document. Without a document, it only verifies the signature.
func (h *Handler) acceptPush(body []byte) error {
	if len(body) < ed25519.SignatureSize {
		return fmt.Errorf("push of %d bytes has no signature", len(body))
	}
	signature, document := body[:ed25519.SignatureSize], body[ed25519.SignatureSize:]
	id, incarnation := h.backend.GetIdentity()
	// C4: a push that was prepared for an earlier incarnation may carry a superseded map.
	if !h.publicKey.Verify(encodePushStatement(id, incarnation, document), signature) {
		return errWrongPushTarget
	}
	if len(document) == 0 {
		return nil
	}
	m, err := placement.VerifyMap(document, h.publicKey)
	if err != nil {
		return err
	}
	return h.backend.AcceptPush(SignedMap{Map: m, Document: document})
}

func encodeResult[T any](result T, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
