package packed

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/bench/history"
)

// LoadDirectory merges the packed histories in directory and its subdirectories. It returns
// history.ErrNoHistory if there is none.
func LoadDirectory(directory string) (*history.History, error) {
	var files []*machineFile
	// The trailing separator makes the walk follow a directory that is a symbolic link.
	err := filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if isMatch, _ := filepath.Match(filePattern, filepath.Base(path)); err == nil && isMatch && !entry.IsDir() {
			files = append(files, &machineFile{path: path})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, history.ErrNoHistory
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		group.Go(file.read)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(files, func(a, b *machineFile) int { return cmp.Compare(a.Share.Index, b.Share.Index) })
	if err := validateSet(files); err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	return merge(files)
}

// validateSet requires exactly one file from each machine of one run.
func validateSet(files []*machineFile) error {
	first := files[0]
	for index, file := range files {
		switch {
		case file.Share.RunID != first.Share.RunID || file.Share.Count != first.Share.Count:
			return fmt.Errorf("%s and %s are from different runs", first.path, file.path)
		case file.Share.Index < index:
			return fmt.Errorf("%s repeats machine %d", file.path, file.Share.Index)
		case file.Share.Index > index:
			return fmt.Errorf("%s is missing; found %d of %d files", GetFileName(index), len(files), first.Share.Count)
		}
	}
	if len(files) != first.Share.Count {
		return fmt.Errorf("%s is missing; found %d of %d files", GetFileName(len(files)), len(files), first.Share.Count)
	}
	return nil
}

func merge(files []*machineFile) (*history.History, error) {
	run := files[0].Run
	h := &history.History{
		Manifest: run.Manifest, End: run.End, Cells: run.Cells, Faults: run.Faults, WallSteps: run.WallSteps, Checkpoints: run.Checkpoints,
		HostMachines: make([]int32, len(run.Manifest.Hosts)),
		Terms:        concatenate(files, func(part *history.History) []history.Term { return part.Terms }),
		Suspensions:  concatenate(files, func(part *history.History) []history.Suspension { return part.Suspensions }),
		Lookups:      concatenate(files, func(part *history.History) []history.Lookup { return part.Lookups }),
		Candidacies:  concatenate(files, func(part *history.History) []history.CandidacyChange { return part.Candidacies }),
		Processes:    concatenate(files, func(part *history.History) []history.Process { return part.Processes }),
		CausalEdges:  concatenate(files, func(part *history.History) []history.CausalEdge { return part.CausalEdges }),
	}
	for index, file := range files {
		h.Machines = append(h.Machines, file.Machine)
		h.Usage, h.Figures = append(h.Usage, file.Usage...), append(h.Figures, file.Figures...)
		h.FoldedLatency.Merge(&file.Lookups.Latency)
		for _, host := range file.Share.Hosts {
			if host < 0 || int(host) >= len(h.HostMachines) {
				return nil, fmt.Errorf("%s: host %d is not in the fleet", file.path, host)
			}
			h.HostMachines[host] = int32(index)
		}
		for row, volume := range file.cells[0] {
			if err := h.SetVolume(history.VolumeIndex(volume), history.Volume{Cell: int32(file.cells[1][row])}); err != nil {
				return nil, fmt.Errorf("%s: %w", file.path, err)
			}
		}
	}
	for index := range h.CausalEdges {
		edge := &h.CausalEdges[index]
		if edge.From < 0 || int(edge.From) >= len(h.HostMachines) {
			return nil, fmt.Errorf("a causal edge names host %d, which is not in the fleet", edge.From)
		}
		edge.SentAfter = files[h.HostMachines[edge.From]].Clock.convert(edge.SentAfter)
	}
	return h, applyForecast(h, files)
}

// applyForecast restores the holders of h.Lookups, and judges the answers that were only counted.
func applyForecast(h *history.History, files []*machineFile) error {
	recorded := history.Forecast{Disturbances: files[0].Run.Disturbances}
	counted := &h.ForecastLookups
	var clockError time.Duration
	for _, file := range files {
		counted.Calls.Add(file.Lookups.Predicted.Calls)
		counted.Observations.Add(file.Lookups.Predicted.Observations)
		for _, knot := range file.Clock {
			clockError = max(clockError, knot.Offset.Abs()+file.Machine.ClockError)
		}
		for row, host := range file.cells[2] {
			if host == int64(history.NoHost) {
				continue
			}
			if host < 0 || host >= int64(len(h.Manifest.Hosts)) {
				return fmt.Errorf("%s: first primary %d is not in the fleet", file.path, host)
			}
			for int64(len(recorded.FirstPrimaries)) <= file.cells[0][row] {
				recorded.FirstPrimaries = append(recorded.FirstPrimaries, history.NoHost)
			}
			recorded.FirstPrimaries[file.cells[0][row]] = history.HostID(host)
		}
	}
	for index := range h.Lookups {
		h.Lookups[index].Holder = flipHolder(&h.Lookups[index], recorded.FirstPrimaries)
	}
	if counted.Calls.Total+counted.Observations.Total > counted.Calls.Unknown+counted.Observations.Unknown {
		counted.UnjudgedVolumes = newForecast(recorded, h.End).listUnjudgedVolumes(h.Terms, clockError)
	}
	return nil
}

func concatenate[T any](files []*machineFile, getRecords func(*history.History) []T) []T {
	parts := make([][]T, len(files))
	for index, file := range files {
		parts[index] = getRecords(file.records)
	}
	return slices.Concat(parts...)
}
