package keyring

import (
	"context"
	"fmt"
	"os"
	"time"
)

// PollInterval is the longest time that WatchFile takes to notice a change.
const PollInterval = 5 * time.Second

// WatchFile polls the keyring file at path until ctx ends; the caller runs it in a
// goroutine. It calls onChange after the first poll, because the file may have changed since
// the caller loaded it, and after each later change. For a missing or invalid file, or one
// with another cluster or reader ID than at the start, it calls onError once, and the caller
// keeps its keyring.
func WatchFile(ctx context.Context, path string, onChange func(*Keyring), onError func(error)) {
	watcher := fileWatcher{path: path}
	watcher.original, _ = Load(path) // the first poll reports an error
	ticker := time.NewTicker(PollInterval)
	defer ticker.Stop()
	previousMessage := ""
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		keyring, err := watcher.loadIfChanged()
		switch {
		case keyring != nil:
			previousMessage = ""
			onChange(keyring)
		case err != nil && err.Error() != previousMessage:
			previousMessage = err.Error()
			onError(err)
		}
	}
}

type fileWatcher struct {
	path     string
	original *Keyring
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
	keyring, err := Load(w.path)
	if err != nil {
		return nil, err
	}
	if w.original == nil {
		w.original = keyring
	}
	if keyring.ClusterID != w.original.ClusterID || keyring.ReaderID != w.original.ReaderID {
		return nil, fmt.Errorf("%s: cluster_id %v and reader_id %d differ from the running values %v and %d",
			w.path, keyring.ClusterID, keyring.ReaderID, w.original.ClusterID, w.original.ReaderID)
	}
	w.loaded = info
	return keyring, nil
}
