package keyring

import (
	"context"
	"fmt"
	"os"
	"time"
)

// PollInterval is the longest time that WatchFile takes to notice a change.
const PollInterval = 5 * time.Second

// readTimeout is how long a poll may block before WatchFile reports an error.
const readTimeout = 5 * time.Second

// WatchFile polls the keyring file at path until ctx ends; the caller runs it in a
// goroutine. It calls onChange after the first poll, because the file may have changed since
// the caller loaded it, and after each later change. For a missing or invalid file, or one
// with another cluster, reader ID or server name than at the start, it calls onError once, and the caller
// keeps its keyring. The same applies to a read that blocks, which does not delay the return.
func WatchFile(ctx context.Context, path string, onChange func(*Keyring), onError func(error)) {
	results := make(chan pollResult)
	go pollFile(ctx, path, results)
	previousMessage := ""
	for {
		var result pollResult
		select {
		case <-ctx.Done():
			return
		case result = <-results:
		case <-time.After(PollInterval + readTimeout):
			result.err = fmt.Errorf("reading %s has blocked for at least %v", path, readTimeout)
		}
		switch {
		case result.keyring != nil:
			previousMessage = ""
			onChange(result.keyring)
		case result.err != nil && result.err.Error() != previousMessage:
			previousMessage = result.err.Error()
			onError(result.err)
		}
	}
}

// pollResult is zero if the file is unchanged.
type pollResult struct {
	keyring *Keyring
	err     error
}

// pollFile makes all system calls of WatchFile. On an unresponsive file system it outlasts ctx.
func pollFile(ctx context.Context, path string, results chan<- pollResult) {
	watcher := fileWatcher{path: path}
	_, _ = watcher.loadIfChanged() // This sets running. The first poll reports an error.
	watcher.loaded = nil
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(PollInterval):
		}
		keyring, err := watcher.loadIfChanged()
		select {
		case <-ctx.Done():
			return
		case results <- pollResult{keyring, err}:
		}
	}
}

type fileWatcher struct {
	path string
	// running is the last keyring that was loaded without an error.
	running *Keyring
	// loaded describes the file that was last loaded without an error.
	loaded os.FileInfo
}

// loadIfChanged returns nil and no error if the file is unchanged.
func (w *fileWatcher) loadIfChanged() (*Keyring, error) {
	info, err := os.Stat(w.path)
	if err == nil && w.loaded != nil && os.SameFile(info, w.loaded) &&
		info.Size() == w.loaded.Size() && info.ModTime().Equal(w.loaded.ModTime()) {
		return nil, nil
	}
	w.loaded = nil
	if err == nil && !info.Mode().IsRegular() {
		// Opening a FIFO would block, even after the path has been replaced.
		return nil, fmt.Errorf("%s has mode %v, expected a regular file", w.path, info.Mode())
	}
	keyring, err := Load(w.path)
	if err != nil {
		return nil, err
	}
	if w.running == nil {
		w.running = keyring
	}
	if keyring.ClusterID != w.running.ClusterID || keyring.ReaderID != w.running.ReaderID {
		return nil, fmt.Errorf("%s: cluster_id %v and reader_id %d differ from the running values %v and %d",
			w.path, keyring.ClusterID, keyring.ReaderID, w.running.ClusterID, w.running.ReaderID)
	}
	if keyring.ServerName != w.running.ServerName {
		return nil, fmt.Errorf("%s: server_name %q differs from the running value %q; that change needs a restart",
			w.path, keyring.ServerName, w.running.ServerName)
	}
	// This node and those with the earlier secret would drop each other's datagrams.
	for _, running := range w.running.Keys {
		if key, found := keyring.FindKey(running.ID); found && key != running {
			return nil, fmt.Errorf("%s: key ID %d is in use with another secret; a new secret needs a new ID", w.path, running.ID)
		}
	}
	w.running = keyring
	w.loaded = info
	return keyring, nil
}
