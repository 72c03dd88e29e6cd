package control

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
)

// requesterMapLifetime outlasts the longest interval between two map requests of a server that no acceptor of this map answers.
const requesterMapLifetime = 2 * mapfetch.UnlistedSeedInterval

// RequesterMap is the version that a server or a member has named as its own in a request for a newer map.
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
	r.requests = append(r.requests, mapRequest{RequesterMap{host, version}, time.Now()})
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
