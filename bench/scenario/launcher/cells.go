package launcher

import (
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
)

// storedMapPollInterval is how often the state directories are read while a version is unpublished.
const storedMapPollInterval = 50 * time.Millisecond

type cellState struct {
	mutex    sync.Mutex
	recorder *cluster.CellRecorder
}

// recordCells records the cells that version m changed, each once cluster.CellRecorder allows. The caller holds cells.mutex.
func (o *mapOperator) recordCells(m *placement.Map) {
	o.cells.recorder.ObserveCommit(sharedstate.ReadReferenceClock(), m)
	o.running.Go(func() {
		for o.recordPublishedCells() {
			select {
			case <-o.launcher.ctx.Done():
				return
			case <-time.After(storedMapPollInterval):
			}
		}
	})
}

func (o *mapOperator) recordPublishedCells() (hasUnpublished bool) {
	l := o.launcher
	versions := map[int32]uint64{}
	getStoredVersion := func(host int32) uint64 {
		if _, isKnown := versions[host]; !isKnown {
			versions[host] = 0 // A wiped acceptor has no file.
			if m, err := acceptornode.ReadStoredMap(l.getStateDirectory(host), l.cluster.PublicKey); err == nil {
				versions[host] = m.Version
			}
		}
		return versions[host]
	}
	o.cells.mutex.Lock()
	defer o.cells.mutex.Unlock()
	return o.cells.recorder.RecordPublishedCells(sharedstate.ReadReferenceClock(), getStoredVersion)
}
