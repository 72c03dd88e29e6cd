package control

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// messageTimeout limits an exchange without a map document. It covers two round trips
	// of 500 ms and one retransmission.
	messageTimeout = 2500 * time.Millisecond
	// documentTimeout limits an exchange that transfers a map document.
	documentTimeout = 30 * time.Second
	// maxFloorReportSize admits the floors of 3 million volumes.
	maxFloorReportSize = 128 << 20
	// maxHeaderSize limits the headers of requests and responses.
	maxHeaderSize = 4 << 10
)

// ErrNoNewerMap means that the acceptors that answered have no map above the given version.
var ErrNoNewerMap = errors.New("no newer map")

// errUnknownEndpoint begins the refusal of a method and path that the acceptor does not serve.
var errUnknownEndpoint = errors.New("unknown endpoint")

// DialFunc opens a TCP connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Client calls acceptors. It keeps no connections and is safe for concurrent use.
type Client struct {
	Keyring *keyring.Keyring
	// PublicKey verifies fetched maps.
	PublicKey placement.ClusterPublicKey
	// DialContext replaces the host's network, and is optional. UDP ports are then not probed, because the probes would bypass it.
	DialContext DialFunc
}

// GetMap returns the map of the acceptor at address if its version is above newerThan,
// and ErrNoNewerMap otherwise.
func (c Client) GetMap(ctx context.Context, address string, newerThan uint64) (SignedMap, error) {
	document, err := c.send(ctx, call{
		method: http.MethodGet, address: address, path: mapPath,
		query:   url.Values{"newer_than": {strconv.FormatUint(newerThan, 10)}},
		timeout: documentTimeout, maxResponseSize: placement.MaxMapSize,
	})
	if err != nil {
		return SignedMap{}, err
	}
	if len(document) == 0 {
		return SignedMap{}, ErrNoNewerMap
	}
	signed, err := c.VerifyMap(document, "the map from "+address)
	if err == nil && signed.Map.Version <= newerThan {
		return SignedMap{}, ErrNoNewerMap
	}
	return signed, err
}

// GetStatus returns the status of member. It fails if another identity answers (C5).
func (c Client) GetStatus(ctx context.Context, member placement.Acceptor) (Status, error) {
	status, err := c.GetStatusAt(ctx, member.Address.String())
	if err != nil {
		return Status{}, err
	}
	if status.ID != member.ID {
		return Status{}, fmt.Errorf("acceptor at %s is named %q, expected %q", member.Address, status.Name, member.Name)
	}
	return status, nil
}

// GetStatusAt returns the status of whichever acceptor has address.
func (c Client) GetStatusAt(ctx context.Context, address string) (status Status, err error) {
	err = c.sendMessage(ctx, call{method: http.MethodGet, address: address, path: statusPath}, &status)
	return status, err
}

// GetRecord returns member's record of volume.
func (c Client) GetRecord(ctx context.Context, member placement.Acceptor, volume placement.VolumeID) (Record, error) {
	var record Record
	err := c.sendMessage(ctx, call{
		method: http.MethodGet, address: member.Address.String(), path: recordPath,
		query: url.Values{"volume": {volume.String()}},
	}, &record)
	return record, err
}

// CompareVersions sends the caller's versions to peer and returns the peer's.
func (c Client) CompareVersions(ctx context.Context, peer placement.Acceptor, own Versions) (Versions, error) {
	body, err := json.Marshal(own)
	if err != nil {
		return Versions{}, fmt.Errorf("encode versions: %w", err)
	}
	var versions Versions
	err = c.sendMessage(ctx, call{method: http.MethodPost, address: peer.Address.String(), path: comparePath, body: body}, &versions)
	if err != nil {
		return Versions{}, err
	}
	if versions.ID != peer.ID {
		return Versions{}, fmt.Errorf("acceptor at %s is not %q", peer.Address, peer.Name)
	}
	return versions, nil
}

// GetFloorReport returns peer's highest counter and wall clock.
func (c Client) GetFloorReport(ctx context.Context, peer placement.Acceptor) (FloorReport, error) {
	var report FloorReport
	request := call{
		method: http.MethodGet, address: peer.Address.String(), path: floorPath, query: url.Values{omitVolumeFloorsParameter: {"true"}},
		timeout: documentTimeout, maxResponseSize: maxFloorReportSize,
	}
	err := c.requestJSON(ctx, request, &report)
	return report, err
}

// call describes one request.
type call struct {
	method, address, path string
	query                 url.Values
	body                  []byte
	timeout               time.Duration
	maxResponseSize       int64
}

// sendMessage performs a call whose response is a small JSON value.
func (c Client) sendMessage(ctx context.Context, request call, result any) error {
	request.timeout, request.maxResponseSize = messageTimeout, maxMessageSize
	return c.requestJSON(ctx, request, result)
}

func (c Client) requestJSON(ctx context.Context, request call, result any) error {
	body, err := c.send(ctx, request)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, result); err != nil {
		return fmt.Errorf("decode response from %s: %w", request.address, err)
	}
	return nil
}

// send performs a call and returns the authenticated body of a successful response.
func (c Client) send(ctx context.Context, spec call) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, spec.timeout)
	defer cancel()
	target := url.URL{Scheme: "http", Host: spec.address, Path: spec.path, RawQuery: spec.query.Encode()}
	request, err := http.NewRequestWithContext(ctx, spec.method, target.String(), bytes.NewReader(spec.body))
	if err != nil {
		return nil, fmt.Errorf("acceptor address %q: %w", spec.address, err)
	}
	signed, err := signRequest(request, spec.body, c.Keyring)
	if err != nil {
		return nil, err
	}
	response, err := c.roundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return c.readResponse(response, signed, spec)
}

func (c Client) roundTrip(request *http.Request) (*http.Response, error) {
	// A bare transport uses no proxy and follows no redirect.
	transport := &http.Transport{
		DialContext: c.dial, DisableKeepAlives: true, DisableCompression: true,
		MaxResponseHeaderBytes: maxHeaderSize, ResponseHeaderTimeout: 2 * messageTimeout,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("call %s: %w", request.URL.Host, err)
	}
	return response, nil
}

func (c Client) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, messageTimeout)
	defer cancel()
	if c.DialContext != nil {
		return c.DialContext(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func (c Client) readResponse(response *http.Response, signed exchange, spec call) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, spec.maxResponseSize+1))
	if err != nil {
		return nil, fmt.Errorf("read response from %s: %w", spec.address, err)
	}
	if int64(len(body)) > spec.maxResponseSize {
		return nil, fmt.Errorf("response from %s exceeds %d bytes", spec.address, spec.maxResponseSize)
	}
	if response.StatusCode == http.StatusUnauthorized && string(bytes.TrimSpace(body)) == ErrUnauthenticated.Error() {
		// Earlier releases name no cluster.
		if cluster := response.Header.Get(clusterHeader); cluster != "" && cluster != c.Keyring.ClusterID.String() {
			return nil, fmt.Errorf("%w: %s does not accept key %d of this keyring, and belongs to another cluster", ErrUnauthenticated, spec.address, signed.auth.KeyID)
		}
		return nil, fmt.Errorf("%w: %s does not accept key %d of this keyring", ErrKeyRejected, spec.address, signed.auth.KeyID)
	}
	expected := signed.computeResponseAuth(response.StatusCode, body)
	if !hmac.Equal([]byte(expected), []byte(response.Header.Get(responseAuthHeader))) {
		return nil, fmt.Errorf("%w: response from %s has an invalid MAC", ErrUnauthenticated, spec.address)
	}
	if response.StatusCode != http.StatusOK {
		if endpoint, found := bytes.CutPrefix(body, []byte(errUnknownEndpoint.Error())); found {
			return nil, fmt.Errorf("%s refused the request: %w%s", spec.address, errUnknownEndpoint, endpoint)
		}
		return nil, fmt.Errorf("%s refused the request: %s", spec.address, body)
	}
	return body, nil
}
