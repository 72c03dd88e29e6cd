package control

import (
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	// reportedMapLifetime outlasts three intervals between the version reports of a server.
	reportedMapLifetime = 10 * time.Second
	maxReportedMapCount = 16
)

type reportedMap struct {
	version                         uint64
	hexHash                         string
	firstReportedAt, lastReportedAt time.Time
}

// reportedMapTable has the unknown maps in authenticated version reports. Their servers send this acceptor no datagram, because
// those maps lack its address. The zero value is ready for use.
type reportedMapTable struct {
	mutex  sync.Mutex
	byHost map[string]reportedMap
}

func (t *reportedMapTable) recordReport(host string, version uint64, hexHash string, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	report, exists := t.byHost[host]
	if !exists && len(t.byHost) >= maxReportedMapCount || len(hexHash) > hex.EncodedLen(len(placement.Map{}.PreviousHash)) {
		return
	}
	if report.version != version {
		report.firstReportedAt = now
	}
	if t.byHost == nil {
		t.byHost = map[string]reportedMap{}
	}
	t.byHost[host] = reportedMap{version, hexHash, report.firstReportedAt, now}
}

func (t *reportedMapTable) removeExpired(now time.Time) {
	maps.DeleteFunc(t.byHost, func(_ string, report reportedMap) bool { return now.Sub(report.lastReportedAt) > reportedMapLifetime })
}

// listUnknown omits the reports that m, the acceptor's present map, explains.
func (t *reportedMapTable) listUnknown(m *placement.Map, now time.Time) (unknown []UnknownMap) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	for _, host := range slices.Sorted(maps.Keys(t.byHost)) {
		report := t.byHost[host]
		if m != nil && (report.version > m.Version || ContradictsHash(m, report.version, report.hexHash)) {
			isPersistent := report.lastReportedAt.Sub(report.firstReportedAt) >= reportedMapLifetime/2
			unknown = append(unknown, UnknownMap{"the host " + host, report.version, report.version <= m.Version, isPersistent})
		}
	}
	return unknown
}
