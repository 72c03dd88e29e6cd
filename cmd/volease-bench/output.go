package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/bench/history"
	"github.com/jinhae-cloud/volease/internal/bench/report"
	"github.com/jinhae-cloud/volease/internal/bench/scenario/launcher"
)

// lockFileName marks a directory as the output of a run, and is locked while the run lasts.
const lockFileName = ".volease-bench.lock"

// outputNames lists what a run creates in its output directory.
var outputNames = []string{
	history.DirectoryName, launcher.ClusterDirectoryName, launcher.NodeLogName,
	report.TermsFileName, report.LookupsFileName, report.ReportFileName, "report.html",
}

// claimOutputDirectory creates and locks directory, and removes the output of an earlier run.
// It never removes files from a directory that no run has used. Closing the result unlocks it.
func claimOutputDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	lockPath := filepath.Join(directory, lockFileName)
	if _, err := os.Stat(lockPath); errors.Is(err, fs.ErrNotExist) {
		for _, name := range outputNames {
			if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
				return nil, fmt.Errorf("--out %s contains %s, which no run has written; remove it or choose another directory", directory, name)
			}
		}
	}
	lock, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another run is using it")
	}
	for _, name := range outputNames {
		if err == nil {
			err = os.RemoveAll(filepath.Join(directory, name))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--out %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}
