package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// ErrNoHistory reports an output directory without history files.
var ErrNoHistory = errors.New("no history files")

// Snapshot decodes what the Recorder has recorded. Nothing may be recorded concurrently.
func (r *Recorder) Snapshot() (*History, error) { return Merge(r) }

// Merge decodes the logs of several recorders of one run. Nothing may be recorded concurrently.
func Merge(recorders ...*Recorder) (*History, error) {
	logs := make([]log, len(recorders))
	for index, recorder := range recorders {
		if recorder.err != nil {
			return nil, recorder.err
		}
		logs[index].name = "memory"
		for _, data := range recorder.chunks {
			var err error
			if logs[index].chunks, err = splitChunks(logs[index].chunks, data); err != nil {
				return nil, err
			}
		}
	}
	return decodeLogs(logs)
}

// Load decodes the logs in the history subdirectory of outputDirectory.
func Load(outputDirectory string) (*History, error) {
	directory := filepath.Join(outputDirectory, DirectoryName)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var logs []log
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), logSuffix) {
			logs = append(logs, log{name: filepath.Join(directory, entry.Name())})
		}
	}
	if len(logs) == 0 {
		return nil, fmt.Errorf("%s: %w", directory, ErrNoHistory)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range logs {
		group.Go(logs[index].readFile)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return decodeLogs(logs)
}

// log is the output of one Recorder.
type log struct {
	name   string
	chunks []chunk
}

func (l *log) readFile() error {
	data, err := os.ReadFile(l.name)
	if err != nil {
		return err
	}
	if l.chunks, err = splitChunks(nil, data); err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	return nil
}
