package bootstrap

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
)

// failingStore returns fixed results.
type failingStore struct {
	mapstore.Store
	loadError, swapError error
}

func (s failingStore) Load(context.Context) ([]byte, error)       { return nil, s.loadError }
func (s failingStore) Swap(context.Context, []byte, []byte) error { return s.swapError }

func TestSigningKeyIsRemovedOnlyIfMapIsCertainlyNotCommitted(t *testing.T) {
	writers := map[string]fileWriter{SigningKeyFile: func(path string) error { return os.WriteFile(path, nil, 0o600) }}
	for _, test := range []struct {
		store         failingStore
		expectedError error
		isKeyExpected bool
	}{
		{failingStore{loadError: mapstore.ErrEmpty, swapError: context.DeadlineExceeded}, context.DeadlineExceeded, true},
		{failingStore{loadError: mapstore.ErrEmpty, swapError: context.Canceled}, context.Canceled, true},
		{failingStore{loadError: mapstore.ErrEmpty, swapError: mapstore.ErrConflict}, ErrExists, false},
		{failingStore{loadError: context.DeadlineExceeded}, context.DeadlineExceeded, false},
	} {
		directory := t.TempDir()
		err := commitCluster(t.Context(), test.store, directory, writers, nil)
		_, statError := os.Stat(filepath.Join(directory, SigningKeyFile))
		if !errors.Is(err, test.expectedError) || (statError == nil) != test.isKeyExpected {
			t.Errorf("%+v: the error is %v, and Stat of the key returned %v", test, err, statError)
		}
	}
}
