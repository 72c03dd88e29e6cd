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

func (r *requesterMapRecord) observeRequest(request *http.Request, version uint64) {
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // The host only completes a message.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = slices.DeleteFunc(r.requests, func(earlier mapRequest) bool { return earlier.Version <= version || earlier.isExpired() })
	r.requests = append(r.requests[:min(len(r.requests), maxRequesterMapCount-1)], mapRequest{RequesterMap{host, version}, time.Now()})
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

// ReportVersion tells the acceptor at address which version of the map the caller has (M7). If it is authenticated, it can
// confirm the map of a recovery.
func (c Client) ReportVersion(ctx context.Context, address string, version uint64) error {
	_, err := c.send(ctx, call{
		method: http.MethodPost, address: address, path: versionReportPath, timeout: messageTimeout, maxResponseSize: maxMessageSize,
		query: url.Values{"cluster": {c.Keyring.ClusterID.String()}, "version": {strconv.FormatUint(version, 10)}},
	})
	return err
}

// serveVersionReport counts a report after it has recorded its version, so a status with the count also has the version.
func (h *Handler) serveVersionReport(request *http.Request, sender credential) {
	if h.isServerOrMember(sender) && h.observeVersionReport(request) {
		h.versionReportCount.Add(1)
	}
}

// observeVersionReport records the version of request, if that is a version report for this cluster. It takes unauthenticated
// ones too, because a recovery's keyring may be as outdated as its map. A version can only make a recovery refuse.
func (h *Handler) observeVersionReport(request *http.Request) bool {
	if request.URL.Path != versionReportPath {
		return false
	}
	query := request.URL.Query()
	version, err := parseUintParameter(query, "version")
	if err != nil || query.Get("cluster") != h.backend.GetKeyring().ClusterID.String() {
		return false
	}
	h.requesterMap.observeRequest(request, version)
	return true
}

// isServerOrMember is false for a reader and for a denied server, which hold no lease.
func (h *Handler) isServerOrMember(sender credential) bool {
	return sender.id == 0 || sender.isServer && !h.isDenied(sender)
}
