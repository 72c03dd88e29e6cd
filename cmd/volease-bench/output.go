package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/report"
	"github.com/jinhae-cloud/volease/bench/scenario/launcher"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// lockFileName marks a directory as the output of a run, and is locked while the run lasts.
const lockFileName = ".volease-bench.lock"

// maxKeyFileSize keeps the search for keys from reading histories.
const maxKeyFileSize = 64 << 10

// outputNames lists what a run creates in its output directory.
var outputNames = []string{
	history.DirectoryName, launcher.ClusterDirectoryName, launcher.NodeLogName,
	report.TermsFileName, report.LookupsFileName, report.ReportFileName, "report.html",
}

// claimOutputDirectory creates and locks directory, and removes the output of an earlier run.
// It never removes files from a directory that no run has used, or an operator's key. Closing the result unlocks it.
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
	if err == nil {
		err = checkNoKeyIsRemoved(directory)
	}
	for _, name := range outputNames {
		if err == nil {
			err = os.RemoveAll(filepath.Join(directory, name))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--out %s: %w", directory, err), atomicfile.UnlockAndClose(lock))
	}
	return lock, nil
}

// checkNoKeyIsRemoved refuses a directory in which an operator's keys have appeared since the earlier run.
func checkNoKeyIsRemoved(directory string) error {
	for _, name := range outputNames {
		err := filepath.WalkDir(filepath.Join(directory, name), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && isOperatorKey(path, entry) {
				err = fmt.Errorf("no run has written the key %s; move it or choose another directory", path)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// isOperatorKey reports whether path is a signing key, which no run writes, or a keyring that is not beside a run's map.
func isOperatorKey(path string, entry fs.DirEntry) bool {
	if info, err := entry.Info(); err != nil || !info.Mode().IsRegular() || info.Size() > maxKeyFileSize {
		return false
	}
	if _, err := keyring.LoadSigningKey(path); err == nil {
		return true
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), launcher.InitialMapName)); err == nil {
		return false
	}
	_, err := keyring.Load(path)
	return err == nil
}
