package replica

import (
	"errors"
	"path/filepath"
	"testing"
	"time"
)

// Bug 487.
func TestStateLogWaitsForLockOfExitingProcess(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "state")
	first, err := openStateLog(path)
	requireError(t, err, nil)
	closeResult := make(chan error, 1)
	time.AfterFunc(100*time.Millisecond, func() { closeResult <- first.close() })
	second, err := openStateLog(path)
	requireError(t, errors.Join(err, <-closeResult), nil)
	requireError(t, second.close(), nil)
}
