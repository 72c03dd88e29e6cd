package replica

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// A child process shares the descriptor of the lock between fork and exec.
func TestFailedOpenUnlocksDirectoryDespiteChildProcesses(t *testing.T) {
	_, a, _ := createCopies(t)
	config := a.config
	config.Directory = t.TempDir()
	requireError(t, os.WriteFile(filepath.Join(config.Directory, "volume.json"), nil, 0o600), nil)
	ctx, cancel := context.WithCancel(t.Context())
	var children sync.WaitGroup
	defer children.Wait()
	children.Go(func() {
		defer cancel()
		for range 200 {
			if err := exec.Command("true").Run(); err != nil {
				t.Error(err)
			}
		}
	})
	for ctx.Err() == nil {
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "volume.json") {
			t.Fatalf("Open returned %v, expected an error about the empty volume.json", err)
		}
	}
}
