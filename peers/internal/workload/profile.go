package workload

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"

	"github.com/jinhae-cloud/volease/peers/internal/process"
)

// startProfiles profiles this process with pprof and the cluster's processes with perf,
// until the returned function is called.
func (r *Run) startProfiles(phase string) (stop func() error, err error) {
	file, err := os.Create(filepath.Join(r.ProfileDirectory, phase+"-client.pprof"))
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	var processIDs []string
	for _, id := range r.System.ListProcessIDs() {
		processIDs = append(processIDs, strconv.Itoa(id))
	}
	perf := process.NewCommand("", "perf", "record", "--quiet", "-g", "--freq=499", "--pid="+strings.Join(processIDs, ","),
		"--output="+filepath.Join(r.ProfileDirectory, phase+"-cluster.perf"))
	if err := perf.Start(); err != nil {
		pprof.StopCPUProfile()
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		err := perf.Process.Signal(os.Interrupt)
		_ = perf.Wait() // perf ends by raising the signal again.
		return errors.Join(err, file.Close(), r.writeHeapProfile(phase))
	}, nil
}

func (r *Run) writeHeapProfile(phase string) error {
	file, err := os.Create(filepath.Join(r.ProfileDirectory, phase+"-client-heap.pprof"))
	if err != nil {
		return err
	}
	runtime.GC() // The profile is that of the last collection.
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}
