package node

import (
	"context"
	"sync"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

type vmWatch struct {
	volume int32
	record history.WatchRecord
}

// vmWatches records what the VMs learn about the volumes that a fault may freeze.
type vmWatches struct {
	*process
	watcher *volease.Watcher
	mutex   sync.Mutex
	byID    map[volease.VolumeID]*vmWatch
}

func startVMWatches(p *process, client *volease.Client) (*vmWatches, error) {
	watcher, err := client.Watch(context.Background(), nil)
	if err != nil {
		return nil, err
	}
	w := &vmWatches{process: p, watcher: watcher, byID: map[volease.VolumeID]*vmWatch{}}
	go w.consumeObservations()
	return w, nil
}

func (w *vmWatches) addVolumes(volumes []int32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var ids []volease.VolumeID
	for _, volume := range volumes {
		if id := w.parseVolumeID(w.state.GetVolumeID(volume)); w.byID[id] == nil {
			w.byID[id] = &vmWatch{volume: volume}
			ids = append(ids, id)
		}
	}
	w.exitOnError("watch volumes", w.watcher.Add(ids...))
}

func (w *vmWatches) consumeObservations() {
	for {
		observations, err := w.watcher.Next(context.Background())
		returnedAt := sharedstate.ReadReferenceClock()
		w.exitOnError("wait for observations", err)
		w.mutex.Lock()
		for index := range observations {
			watch := w.byID[observations[index].ID]
			w.recordObservation(&watch.record, watch.volume, &observations[index], returnedAt)
		}
		w.mutex.Unlock()
	}
}
