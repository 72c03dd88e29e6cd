package control

import (
	"net"
	"net/http"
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

// requesterMapRecord has the recent RequesterMap with the highest version. The zero value is ready for use.
type requesterMapRecord struct {
	mutex       sync.Mutex
	newest      RequesterMap
	requestedAt time.Time
}

func (r *requesterMapRecord) observeRequest(request *http.Request, version uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if version >= r.newest.Version || time.Since(r.requestedAt) > requesterMapLifetime {
		host, _, _ := net.SplitHostPort(request.RemoteAddr) // The host only completes a message.
		r.newest, r.requestedAt = RequesterMap{host, version}, time.Now()
	}
}

// findNewerThan returns the zero value unless a recent request has named a version above version.
func (r *requesterMapRecord) findNewerThan(version uint64) RequesterMap {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.newest.Version <= version || time.Since(r.requestedAt) > requesterMapLifetime {
		return RequesterMap{}
	}
	return r.newest
}
