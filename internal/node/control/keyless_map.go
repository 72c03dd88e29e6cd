package control

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// keylessMapPath is the only endpoint that needs no key. It lets an acceptor whose keyring is outdated learn that its map is too (M10).
const keylessMapPath = "/v1/keyless-map"

// GetMapWithoutKey returns the map of peer if that descends from the one that own describes. Only its signature is verified.
func (c Client) GetMapWithoutKey(ctx context.Context, peer placement.Acceptor, own Versions) (SignedMap, error) {
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	query := url.Values{"version": {strconv.FormatUint(own.MapVersion, 10)}, "hash": {own.MapHash}}
	target := url.URL{Scheme: "http", Host: peer.Address.String(), Path: keylessMapPath, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), http.NoBody)
	if err != nil {
		return SignedMap{}, err
	}
	if c.DialContext == nil {
		c.DialContext = (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(own.Address.Addr(), 0))}).DialContext
	}
	response, err := c.roundTrip(request)
	if err != nil {
		return SignedMap{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return SignedMap{}, ErrNoNewerMap
	}
	document, err := io.ReadAll(io.LimitReader(response.Body, placement.MaxMapSize+1))
	if err != nil {
		return SignedMap{}, fmt.Errorf("read the map from %v: %w", peer.Address, err)
	}
	return c.VerifyMap(document, "the map from "+peer.Address.String())
}

// serveKeylessMap reports whether it has answered request. It does so only for the IP address of a current or
// retired acceptor that names an ancestor of the map, so that a stranger or a revoked client learns nothing.
func (h *Handler) serveKeylessMap(writer http.ResponseWriter, request *http.Request) bool {
	if request.Method != http.MethodGet || request.URL.Path != keylessMapPath {
		return false
	}
	signed, query := h.backend.GetSignedMap(), request.URL.Query()
	version, versionErr := parseUintParameter(query, "version")
	hash, hashErr := hex.DecodeString(query.Get("hash"))
	source, sourceErr := netip.ParseAddrPort(request.RemoteAddr)
	m := signed.Map
	if m == nil || versionErr != nil || hashErr != nil || sourceErr != nil || len(hash) != sha256.Size {
		return false
	}
	hasSource := func(acceptor placement.Acceptor) bool { return acceptor.Address.Addr() == source.Addr().Unmap() }
	if version == 0 || version >= m.Version || m.Contradicts(version, [sha256.Size]byte(hash)) ||
		!slices.ContainsFunc(m.Acceptors, hasSource) && !slices.ContainsFunc(m.ListRetiredSince(version), hasSource) {
		return false
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(signed.Document) // A truncated map fails its signature check.
	return true
}
