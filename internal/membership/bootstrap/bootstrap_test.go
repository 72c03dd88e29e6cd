package bootstrap_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func createCluster(t *testing.T, directory string) error {
	t.Helper()
	_, err := bootstrap.CreateLocalCluster(t.Context(), directory, 3, placement.Timing{})
	return err
}

// checkNodeFiles fails unless each configuration's keys match the stored map.
func checkNodeFiles(t *testing.T, directory string) {
	t.Helper()
	cluster, err := bootstrap.OpenCluster(t.Context(), directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{bootstrap.AdminFile, bootstrap.ServerFile, bootstrap.LookupFile, bootstrap.FormatAcceptorFile("acceptor-2")} {
		node, err := config.Load(cluster.GetPath(name))
		if err != nil {
			t.Fatal(err)
		}
		keys, err := keyring.Load(node.KeyringFile)
		if err != nil || keys.ClusterID != cluster.Map.ClusterID || keys.IsReadOnly() != (name == bootstrap.LookupFile) {
			t.Errorf("%s: keyring is %+v, %v", name, keys, err)
		}
		publicKey, _ := placement.ParsePublicKey(node.ClusterPublicKey)
		if m, err := placement.LoadMap(cluster.GetPath(bootstrap.MapFile), publicKey); err != nil || m.ComputeHash() != cluster.Map.ComputeHash() {
			t.Errorf("%s: the map file differs from the cluster's (error %v)", name, err)
		}
		if hasSigningKey := node.SigningKeyFile != ""; hasSigningKey != (name == bootstrap.AdminFile) {
			t.Errorf("%s: signing_key_file is %q", name, node.SigningKeyFile)
		}
	}
}

func TestClusterDirectoryCanBeMoved(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "new", "cluster"), filepath.Join(t.TempDir(), "moved")
	if err := errors.Join(createCluster(t, original), os.Rename(original, moved)); err != nil {
		t.Fatal(err)
	}
	checkNodeFiles(t, moved)
}

func TestOneOfConcurrentCreationsWins(t *testing.T) {
	directory, results := t.TempDir(), make([]error, 4)
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() { results[i] = createCluster(t, directory) })
	}
	group.Wait()
	successCount := 0
	for _, err := range results {
		if err == nil {
			successCount++
		} else if !errors.Is(err, bootstrap.ErrExists) {
			t.Errorf("error is %v, expected ErrExists", err)
		}
	}
	if successCount != 1 {
		t.Fatalf("%d creations succeeded, expected 1", successCount)
	}
	checkNodeFiles(t, directory)
}

func TestFailedCreationChangesNothing(t *testing.T) {
	for _, existingFile := range []string{bootstrap.SigningKeyFile, bootstrap.MarkerFile} {
		directory := t.TempDir()
		path := filepath.Join(directory, existingFile)
		if err := os.WriteFile(path, []byte("existing"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := createCluster(t, directory); !errors.Is(err, bootstrap.ErrExists) {
			t.Errorf("%s: error is %v, expected ErrExists", existingFile, err)
		}
		entries, _ := os.ReadDir(directory)
		if data, _ := os.ReadFile(path); len(entries) != 1 || string(data) != "existing" {
			t.Errorf("%s: the directory has the entries %v and the file contains %q", existingFile, entries, data)
		}
	}
}
