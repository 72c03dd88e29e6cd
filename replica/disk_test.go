package replica

import (
	"context"
	"errors"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testenv"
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
	binary := testenv.BuildBinary(t, "cmd/volease")
	cluster, a, _ := createCopies(t)
	requireError(t, a.Run(t.Context(), func(context.Context, *Term) error { return syscall.EIO }), syscall.EIO)
	testenv.WaitUntil(t, testTimeout, "status counts the volume as without a primary", func() bool {
		output, err := exec.CommandContext(t.Context(), binary, "status", "--config", cluster.ReadOnlyConfigFile()).Output()
		return err == nil && strings.Contains(string(output), "have no new one: 1")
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
