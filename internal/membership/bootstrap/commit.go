package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
)

var errStoreNotEmpty = fmt.Errorf("%w: the map store is not empty", ErrExists)

// commitCluster writes the files, and then commits document as the first map.
func commitCluster(ctx context.Context, store mapstore.Store, directory string, writers map[string]fileWriter, document []byte) error {
	// An unreachable store fails here, where the outcome is known.
	switch _, err := store.Load(ctx); {
	case err == nil:
		return errStoreNotEmpty
	case !errors.Is(err, mapstore.ErrEmpty):
		return err
	}
	createdPaths, err := writeFiles(ctx, directory, writers)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return errors.Join(err, removeFiles(createdPaths))
	}
	err = store.Swap(ctx, nil, document)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, mapstore.ErrConflict):
		return errors.Join(errStoreNotEmpty, removeFiles(createdPaths))
	}
	return fmt.Errorf("the map may have been committed, so %[1]s keeps its only signing key: %[2]w\n"+
		"Run \"volease map plan --config %[3]s\". If it finds a map, the cluster is complete. "+
		"If the store is empty, create the cluster in a new directory, and remove %[1]s after that has succeeded",
		directory, err, filepath.Join(directory, AdminFile))
}

func removeFiles(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
