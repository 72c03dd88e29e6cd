package checker

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// volumeBatchSize is the number of volumes that a worker takes at a time.
const volumeBatchSize = 4096

// run is the state that all workers share.
type run struct {
	history      *history.History
	availability *availability
	// window is time 0 to the end of the run.
	window          interval
	terms           volumeTable[history.Term]
	suspensions     volumeTable[history.Suspension]
	candidacies     volumeTable[history.CandidacyChange]
	copyStates      volumeTable[history.CopyState]
	isAlwaysChecked [checkCount]bool
	checkpoints     []checkpoint
	causalOrder     causalOrder
	wallOffsets     wallOffsets
	maxClockError   time.Duration
	seriesStep      time.Duration
	// surges is when a lookup_surge is in progress.
	surges intervalSet
	// termStates is parallel to terms.items.
	termStates []termState
}

// termState is derived data about one term.
type termState struct {
	// quorumTimes is when the holder can talk to a voting majority, with tolerated delay.
	quorumTimes *intervalSet
	// firstVMAnswer is when a VM first learned of this term, or Never.
	firstVMAnswer atomic.Int64
	// isWatchedByVM tells that a watch or a wait of a VM has named this term.
	isWatchedByVM atomic.Bool
}

// worker judges batches and accumulates its own results.
type worker struct {
	*run
	tally
	volume volumeState
}

// Check judges h. It reorders h's slices. An error means that h cannot be judged.
func Check(h *history.History) (*Result, error) {
	r, err := newRun(h)
	if err != nil {
		return nil, err
	}
	volumeBatchCount := (len(h.Volumes) + volumeBatchSize - 1) / volumeBatchSize
	workers := make([]*worker, min(runtime.GOMAXPROCS(0), max(volumeBatchCount, h.GetLookupBatchCount()/16, 1)))
	for index := range workers {
		workers[index] = &worker{run: r, tally: newTally(r)}
	}
	forEachVolume := func(visit func(*worker, history.VolumeIndex)) func(*worker, int) error {
		return func(w *worker, batchIndex int) error {
			for volume := batchIndex * volumeBatchSize; volume < min((batchIndex+1)*volumeBatchSize, len(h.Volumes)); volume++ {
				visit(w, history.VolumeIndex(volume))
			}
			return nil
		}
	}
	// Lookups need sorted terms, and freeze needs the lookups.
	err = errors.Join(
		runBatches(workers, volumeBatchCount, forEachVolume((*worker).prepareVolume)),
		runBatches(workers, h.GetLookupBatchCount(), func(w *worker, batchIndex int) error {
			return h.VisitLookupBatch(batchIndex, w.checkLookup)
		}),
		runBatches(workers, volumeBatchCount, forEachVolume((*worker).checkVolume)),
	)
	if err != nil {
		return nil, err
	}
	workers[0].checkRestartWaits()
	for _, other := range workers[1:] {
		workers[0].merge(&other.tally)
	}
	return r.buildResult(&workers[0].tally), nil
}

func newRun(h *history.History) (*run, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	r := &run{
		history:      h,
		availability: newAvailability(h),
		window:       interval{0, h.End},
		terms:        groupByVolume(h.Terms, len(h.Volumes), func(term *history.Term) history.VolumeIndex { return term.Volume }),
		suspensions:  groupByVolume(h.Suspensions, len(h.Volumes), func(suspension *history.Suspension) history.VolumeIndex { return suspension.Volume }),
		candidacies:  groupByVolume(h.Candidacies, len(h.Volumes), func(change *history.CandidacyChange) history.VolumeIndex { return change.Volume }),
		copyStates:   groupByVolume(h.CopyStates, len(h.Volumes), func(state *history.CopyState) history.VolumeIndex { return state.Volume }),
		causalOrder:  newCausalOrder(h.CausalEdges),
		wallOffsets:  newWallOffsets(h),
		seriesStep:   chooseSeriesStep(h.End.Sub(0)),
		surges:       listSurges(h.Faults),
		termStates:   make([]termState, len(h.Terms)),
	}
	h.Terms, h.Candidacies = r.terms.items, r.candidacies.items
	for _, machine := range h.Machines {
		r.maxClockError = max(r.maxClockError, 2*machine.ClockError)
	}
	for id := range checkCount {
		r.isAlwaysChecked[id] = id != GrantIn5s && id != ReleaseAtOnce
	}
	for _, name := range h.Manifest.Always {
		var id CheckID
		if err := id.UnmarshalText([]byte(name)); err != nil {
			return nil, err
		}
		r.isAlwaysChecked[id] = true
	}
	// Without its cell, no server would ever count as able to talk to a majority.
	for index := range h.Candidacies {
		volume := h.Candidacies[index].Volume
		if cell := h.Volumes[volume].Cell; r.availability.cells[cell] == nil {
			return nil, fmt.Errorf("volume %s has a candidate, but its cell %d has no recorded members", h.GetVolumeLabel(volume), cell)
		}
	}
	var err error
	r.checkpoints, err = buildCheckpoints(h)
	return r, err
}

// runBatches calls process for every batch index, on one goroutine per worker.
func runBatches(workers []*worker, batchCount int, process func(*worker, int) error) error {
	var nextBatch atomic.Int64
	errs := make([]error, len(workers))
	drain := func(workerIndex int) {
		for errs[workerIndex] == nil {
			batchIndex := int(nextBatch.Add(1)) - 1
			if batchIndex >= batchCount {
				return
			}
			errs[workerIndex] = process(workers[workerIndex], batchIndex)
		}
	}
	var group sync.WaitGroup
	for workerIndex := 1; workerIndex < len(workers); workerIndex++ {
		group.Go(func() { drain(workerIndex) })
	}
	drain(0)
	group.Wait()
	return errors.Join(errs...)
}

func (w *worker) checkVolume(volume history.VolumeIndex) {
	w.loadVolume(&w.volume, volume)
	w.checkExclusion()
	w.checkTokenOrder()
	w.checkStaleGrants()
	w.checkTermEnds()
	w.checkGaps()
	w.measureSuccessions()
	w.measureSuspensions()
	w.measureVacancy()
	w.measureCheckpoints()
}
