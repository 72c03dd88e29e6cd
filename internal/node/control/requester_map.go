package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	versionReportPath = "/v1/server-version"
	// requesterMapLifetime outlasts the longest interval between two map requests of a server that no acceptor of this map answers.
	requesterMapLifetime = 2 * time.Minute
	// maxRequesterMapCount bounds a requesterMapRecord, which also takes unauthenticated reports.
	maxRequesterMapCount = 64
)

// RequesterMap is the version that a server or a member has named as its own, in a version report or a request for a newer map.
type RequesterMap struct {
	Host    string `json:"host"`
	Version uint64 `json:"version"`
}

type mapRequest struct {
	RequesterMap
	receivedAt time.Time
}

func (r mapRequest) isExpired() bool { return time.Since(r.receivedAt) > requesterMapLifetime }

// requesterMapRecord finds the recent RequesterMap with the highest version. The zero value is ready for use.
type requesterMapRecord struct {
	mutex sync.Mutex
	// requests has rising times and falling versions, so a lower version remains when a higher one expires.
	requests []mapRequest
}

func getRemoteHost(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // The host only completes a message.
	return host
}

func (r *requesterMapRecord) observeRequest(request *http.Request, version uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = slices.DeleteFunc(r.requests, func(earlier mapRequest) bool { return earlier.Version <= version || earlier.isExpired() })
	r.requests = append(r.requests[:min(len(r.requests), maxRequesterMapCount-1)], mapRequest{RequesterMap{getRemoteHost(request), version}, time.Now()})
}

// findNewerThan returns the zero value unless a recent request has named a version above version.
func (r *requesterMapRecord) findNewerThan(version uint64) RequesterMap {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range r.requests {
		if request.Version > version && !request.isExpired() {
			return request.RequesterMap
		}
	}
	return RequesterMap{}
}

// ReportVersion tells the acceptor at address which version of the map the caller has (M7). Only a server that acquires leases
// passes hexHash, the hash of that map, with which an authenticated report can confirm the map of a recovery.
func (c Client) ReportVersion(ctx context.Context, address string, version uint64, hexHash string) error {
	_, err := c.send(ctx, call{
		method: http.MethodPost, address: address, path: versionReportPath, timeout: messageTimeout, maxResponseSize: maxMessageSize,
		query: url.Values{"cluster": {c.Keyring.ClusterID.String()}, "version": {strconv.FormatUint(version, 10)}, "hash": {hexHash}},
	})
	return err
}

// serveVersionReport counts a report whose hash is in the chain of the acceptor's map, and records one of an unknown map.
func (h *Handler) serveVersionReport(request *http.Request, sender credential) error {
	query := request.URL.Query()
	version, err := parseUintParameter(query, "version")
	m, hash := h.backend.GetSignedMap().Map, query.Get("hash")
	switch {
	case err != nil || !h.isServerOrMember(sender) || m == nil:
	case version > m.Version || ContradictsHash(m, version, hash):
		h.reportedMaps.recordReport(getRemoteHost(request), version, hash, time.Now())
	case hash != "":
		h.versionReportCount.Add(1)
	}
	return err
}

// observeVersionReport records the version of request, if that is a version report for this cluster. It takes it from any sender,
// because a recovery's keyring and deny list may be as outdated as its map. A version can only make a recovery refuse.
func (h *Handler) observeVersionReport(request *http.Request) {
	if request.URL.Path != versionReportPath {
		return
	}
	query := request.URL.Query()
	if version, err := parseUintParameter(query, "version"); err == nil && query.Get("cluster") == h.backend.GetKeyring().ClusterID.String() {
		h.requesterMap.observeRequest(request, version)
	}
}

// isServerOrMember is false for a reader and for a denied server, which hold no lease.
func (h *Handler) isServerOrMember(sender credential) bool {
	return sender.id == 0 || sender.isServer && !h.isDenied(sender)
}
