package replica

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestFailedStateWriteEndsRun(t *testing.T) {
	_, a, b := createCopies(t)
	b.isUnreachable.Store(true)
	a.state.path = filepath.Join(t.TempDir(), "missing", "generation.json")
	err := a.Run(t.Context(), func(_ context.Context, term *Term) error {
		requireError(t, a.writeValue(term, 1), fs.ErrNotExist)
		if term.Lease().IsValid() {
			return errors.New("the term continues")
		}
		return nil
	})
	requireError(t, err, fs.ErrNotExist)
	b.startRunning()
	b.waitForTerm()
}

func TestFailedServeLeavesVolumeReportedAsVacant(t *testing.T) {
	testenv.BuildBinary(t, "cmd/volease")
	cluster, a, _ := createCopies(t)
	requireError(t, a.Run(t.Context(), func(context.Context, *Term) error { return syscall.EIO }), syscall.EIO)
	waitForVacancy(t, cluster)
}

func TestFailureCauseDuringTermLeavesVolumeReportedAsVacant(t *testing.T) {
	cluster, a, _ := createCopies(t)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	requireError(t, a.Run(ctx, func(context.Context, *Term) error {
		cancel(syscall.EIO)
		return nil
	}), context.Canceled)
	waitForVacancy(t, cluster)
}

func TestFailureCauseBeforeTermLeavesVolumeReportedAsVacant(t *testing.T) {
	cluster, a, _ := createCopies(t)
	ctx, cancel := context.WithCancelCause(t.Context())
	result := make(chan error, 1)
	a.fence.mutex.RLock()
	go func() { result <- a.Run(ctx, nil) }()
	testenv.WaitUntil(t, testTimeout, "the copy has the lease and waits for the fence", func() bool {
		if !a.fence.mutex.TryRLock() {
			return true
		}
		a.fence.mutex.RUnlock()
		return false
	})
	cancel(syscall.EIO)
	a.fence.mutex.RUnlock()
	requireError(t, <-result, context.Canceled)
	waitForVacancy(t, cluster)
}

// racingContext is cancelled with EIO once Acquire waits, and then blocks context.Cause until waitForGrant returns.
type racingContext struct {
	context.Context
	cancel       context.CancelCauseFunc
	waitForGrant func()
}

func (c racingContext) Done() <-chan struct{} {
	c.cancel(syscall.EIO)
	return c.Context.Done()
}

func (c racingContext) Value(key any) any {
	if c.Err() != nil {
		c.waitForGrant()
	}
	return c.Context.Value(key)
}

func TestFailureCauseDuringGrantLeavesVolumeReportedAsVacant(t *testing.T) {
	cluster, a, _ := createCopies(t)
	client, volume := a.config.Client, a.config.Volume
	_, err := client.Acquire(t.Context(), cluster.GenerateVolumeID("other")) // The next call does not wait for the map.
	requireError(t, err, nil)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	peerContext, answerPeer := context.WithCancel(t.Context())
	defer answerPeer()
	askPeer := func(context.Context) (volease.Generation, error) {
		<-peerContext.Done()
		return volease.Generation{}, nil
	}
	_, err = client.Acquire(racingContext{ctx, cancel, func() {
		answerPeer()
		testenv.WaitUntil(t, testTimeout, "the client holds both leases", func() bool {
			leases, err := client.ListLeases(t.Context())
			return err == nil && len(leases) == 2
		})
	}}, volume, volease.WithReplica(volease.Replica{AskPeer: askPeer}))
	requireError(t, err, context.Canceled)
	waitForVacancy(t, cluster)
}

func waitForVacancy(t *testing.T, cluster *voleasetest.Cluster) {
	t.Helper()
	binary := testenv.BuildBinary(t, "cmd/volease")
	testenv.WaitUntil(t, testTimeout, "a majority counts the lease as failed", func() bool {
		output, err := exec.CommandContext(t.Context(), binary, "status", "--json", "--config", cluster.ReadOnlyConfigFile()).Output()
		return err == nil && strings.Count(string(output), `"failed_lease_count":1,`) >= 2
	})
}

func TestFailedReadYieldsOnlyToCurrentCopy(t *testing.T) {
	_, a, b := createCopies(t)
	failRead := func() error { return syscall.EIO }
	b.isUnreachable.Store(true)
	err := a.Run(t.Context(), func(ctx context.Context, term *Term) error {
		requireError(t, a.writeValue(term, 1), nil)
		requireError(t, term.Read(ctx, valueExtent, failRead), syscall.EIO)
		requireError(t, term.Read(ctx, valueExtent, doNothing), nil)
		b.isUnreachable.Store(false)
		testenv.WaitUntil(t, testTimeout, "the states are equal", func() bool { return a.getState() == b.getState() })
		requireError(t, term.Read(ctx, valueExtent, failRead), syscall.EIO)
		requireError(t, term.Read(ctx, valueExtent, doNothing), ErrNotPrimary)
		return nil
	})
	requireError(t, err, syscall.EIO)
	b.startRunning()
	b.waitForTerm()
}

func TestHungFenceYieldsToOtherCopy(t *testing.T) {
	_, a, b := createCopies(t)
	session, err := a.OpenSession(t.Context(), 1)
	requireError(t, err, nil)
	// A write that hangs keeps the next term from opening its session.
	requireError(t, a.ApplyWrite(session, func() error {
		a.startRunning()
		_, err := b.config.Client.WaitForHolder(t.Context(), b.config.Volume, 0)
		requireError(t, err, nil)
		b.startRunning()
		b.waitForTerm()
		return nil
	}), nil)
}

func TestHungResynchronizationYieldsToOtherCopy(t *testing.T) {
	_, a, b := createCopies(t)
	repaired := make(chan struct{})
	defer close(repaired)
	a.config.Resynchronize = func(context.Context, Session) error {
		return a.ReadLocal(func() error {
			<-repaired
			return nil
		})
	}
	a.startRunning()
	lease := a.waitForTerm().Lease()
	b.startRunning()
	b.waitForTerm()
	testenv.WaitUntil(t, testTimeout, "the first lease is released", func() bool { return errors.Is(lease.Err(), volease.ErrReleased) })
}

func TestDirectoryOfAnotherVolumeIsRefused(t *testing.T) {
	cluster, a, _ := createCopies(t)
	config := a.config
	config.Directory = t.TempDir()
	first, err := Open(config)
	requireError(t, err, nil)
	requireError(t, first.Close(), nil)
	config.Volume = cluster.GenerateVolumeID("other")
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), a.config.Volume.String()) {
		t.Errorf("Open returned %v, expected an error that names the directory's volume", err)
	}
}

// The duplicate descriptor is like that of a child process between fork and exec.
func TestCloseUnlocksDirectoryWithDuplicateDescriptor(t *testing.T) {
	_, a, _ := createCopies(t)
	descriptor, err := syscall.Dup(int(a.lock.Fd()))
	requireError(t, errors.Join(err, a.Close()), nil)
	reopened, err := Open(a.config)
	requireError(t, errors.Join(err, syscall.Close(descriptor)), nil)
	a.Copy = reopened
}

// Each child process shares the descriptor of the lock between fork and exec.
func TestFailedOpenUnlocksDirectoryDespiteChildProcesses(t *testing.T) {
	_, a, _ := createCopies(t)
	config := a.config
	config.Directory = t.TempDir()
	requireError(t, os.WriteFile(filepath.Join(config.Directory, "volume.json"), []byte("invalid"), 0o600), nil)
	result := make(chan error, 1)
	go func() {
		var err error
		for range 200 {
			err = errors.Join(err, exec.Command("true").Run())
		}
		result <- err
	}()
	for len(result) == 0 && !t.Failed() {
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "volume.json") {
			t.Errorf("Open returned %v, expected an error for volume.json", err)
		}
	}
	requireError(t, <-result, nil)
}

func TestStateIsStoredInLockedDirectoryAfterItsReplacement(t *testing.T) {
	_, a, _ := createCopies(t)
	path := a.config.Directory
	originalPath := filepath.Join(t.TempDir(), "original")
	requireError(t, errors.Join(os.Rename(path, originalPath), os.Mkdir(path, 0o700)), nil)
	_, sessionError := a.fence.OpenSession(7)
	requireError(t, sessionError, errDirectoryReplaced)
	var expected state
	_, err := a.state.update(func(s *state) error { s.IsSoleCopy = true; expected = *s; return nil })
	requireError(t, err, errDirectoryReplaced)
	if entries, err := os.ReadDir(path); err != nil || len(entries) != 0 {
		t.Errorf("the replacing directory has the entries %v (error %v), expected none", entries, err)
	}
	originalDirectory, err := os.Open(originalPath)
	requireError(t, err, nil)
	defer originalDirectory.Close()
	if stored, err := loadValue[state](originalDirectory, "generation.json"); err != nil || stored != expected {
		t.Errorf("the locked directory has the state %v (error %v), expected %v", stored, err, expected)
	}
}

func TestLinkedStateFileIsRefused(t *testing.T) {
	_, a, _ := createCopies(t)
	for _, name := range []string{"volume.json", "generation.json", "fence.json"} { // The last target does not exist.
		config := a.config
		config.Directory = t.TempDir()
		path := filepath.Join(config.Directory, name)
		requireError(t, os.Symlink(filepath.Join(a.config.Directory, name), path), nil)
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), path+" is a symbolic link") {
			t.Errorf("Open returned %v, expected a refusal of the link %s", err, name)
		}
	}
}
