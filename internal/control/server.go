package control

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// Backend is the acceptor behind a Handler. Its methods are called concurrently.
type Backend interface {
	GetKeyring() *keyring.Keyring
	// GetIdentity returns values that are constant for the life of the process.
	GetIdentity() (id placement.MemberID, incarnation uint64)
	// GetSignedMap returns the newest known map, or the zero value.
	GetSignedMap() SignedMap
	GetControlStatus(ctx context.Context) (Status, error)
	GetRecord(ctx context.Context, volume placement.VolumeID) (Record, error)
	GetCensus(ctx context.Context) (Census, error)
	// CompareVersions notes a peer's versions and returns the acceptor's own.
	CompareVersions(peer Versions) Versions
	GetFloorReport(ctx context.Context) (FloorReport, error)
	// AcceptPush returns once m, or a newer map, is enforced and stored.
	AcceptPush(m SignedMap) error
}

// Handler serves the control API.
type Handler struct {
	backend       Backend
	publicKey     placement.ClusterPublicKey
	rejectedCount atomic.Uint64
}

// NewHandler returns a Handler that verifies pushes with publicKey.
func NewHandler(backend Backend, publicKey placement.ClusterPublicKey) *Handler {
	return &Handler{backend: backend, publicKey: publicKey}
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

// GetRejectedCount returns the number of requests that failed authentication.
func (h *Handler) GetRejectedCount() uint64 { return h.rejectedCount.Load() }

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header()["Date"] = nil // net/http would fill it from the wall clock
	received, body, err := h.readRequest(writer, request)
	if err != nil {
		h.rejectedCount.Add(1)
		http.Error(writer, ErrUnauthenticated.Error(), http.StatusUnauthorized)
		return
	}
	statusCode := http.StatusOK
	response, err := h.dispatch(request, received.auth.CredentialID != 0, body)
	if err != nil {
		statusCode, response = http.StatusBadRequest, []byte(err.Error())
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	writer.Header().Set(responseAuthHeader, received.computeResponseAuth(statusCode, response))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(response) // the client sees a truncated response and retries
}

func (h *Handler) readRequest(writer http.ResponseWriter, request *http.Request) (exchange, []byte, error) {
	received, err := verifyRequest(request, h.backend.GetKeyring())
	if err != nil {
		return exchange{}, nil, err
	}
	var maxBodySize int64 = maxMessageSize
	if request.URL.Path == pushPath && received.auth.CredentialID == 0 {
		maxBodySize = ed25519.SignatureSize + placement.MaxMapSize
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize))
	if err != nil || sha256.Sum256(body) != received.auth.BodyHash {
		return exchange{}, nil, ErrUnauthenticated
	}
	return received, body, nil
}

func (h *Handler) dispatch(request *http.Request, isReader bool, body []byte) ([]byte, error) {
	if isReader && request.Method != http.MethodGet {
		return nil, errors.New("the credential is read-only")
	}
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
	case "GET " + censusPath:
		return encodeResult(h.backend.GetCensus(ctx))
	case "GET " + floorPath:
		return encodeResult(h.backend.GetFloorReport(ctx))
	case "POST " + comparePath:
		var peer Versions
		if err := json.Unmarshal(body, &peer); err != nil {
			return nil, fmt.Errorf("decode versions: %w", err)
		}
		return json.Marshal(h.backend.CompareVersions(peer))
	case "POST " + pushPath:
		return nil, h.servePush(body)
	}
	return nil, fmt.Errorf("unknown endpoint %s %q", request.Method, request.URL.Path)
}

// serveMap returns the map document, or nothing if the client's map is as new.
func (h *Handler) serveMap(query url.Values) ([]byte, error) {
	newerThan, err := strconv.ParseUint(query.Get("newer_than"), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("parameter newer_than: %w", err)
	}
	if m := h.backend.GetSignedMap(); m.Map != nil && m.Map.Version > newerThan {
		return m.Document, nil
	}
	return nil, nil
}

// servePush handles a body that is the push signature followed by a map document.
func (h *Handler) servePush(body []byte) error {
	if len(body) < ed25519.SignatureSize {
		return fmt.Errorf("push of %d bytes has no signature", len(body))
	}
	signature, document := body[:ed25519.SignatureSize], body[ed25519.SignatureSize:]
	id, incarnation := h.backend.GetIdentity()
	// C4: a push that was prepared for an earlier incarnation may carry a superseded map.
	if !h.publicKey.Verify(encodePushStatement(id, incarnation, document), signature) {
		return errors.New("push is not signed by the operator for this incarnation of this acceptor")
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
