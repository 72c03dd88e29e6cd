package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func buildVolumeCommand(t *testing.T, cluster *voleasetest.Cluster, arguments ...string) *exec.Cmd {
	t.Helper()
	return exec.Command(testenv.BuildBinary(t, "cmd/volease"), append([]string{"--config", cluster.ConfigFile(), "volume"}, arguments...)...)
}

func TestRepeatedVolumeCreateGivesOneID(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	var processes [8]*testenv.Process
	for index := range processes {
		processes[index] = testenv.StartProcess(t, buildVolumeCommand(t, cluster, "create", "disk-1"))
	}
	processes[0].WaitForExit(time.Minute)
	id, err := volease.ParseVolumeID(testenv.RunCommand(t, time.Minute, buildVolumeCommand(t, cluster, "create", "disk-1")))
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		if process.WaitForExit(time.Minute); process.GetOutput() != id.String()+"\n" {
			t.Errorf("one name has the IDs %s and %s, which are two leases", id, process.GetOutput())
		}
	}
}

func TestIdempotencyKeyGivesOneIDInCommandAndLibrary(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	id, err := cluster.NewClient("a").DeriveVolumeID("disk-1", nil, "request-1")
	if err != nil {
		t.Fatal(err)
	}
	for key, isEqual := range map[string]bool{"request-1": true, "request-2": false} {
		command := buildVolumeCommand(t, cluster, "create", "disk-1", "--idempotency-key", key, "--inventory-file", filepath.Join(t.TempDir(), "ids.csv"))
		if output := testenv.RunCommand(t, time.Minute, command); (strings.TrimSpace(output) == id.String()) != isEqual {
			t.Errorf("the key %s gave %s, and request-1 gave %s", key, output, id)
		}
	}
}

func TestVolumeDeleteFreesGeneration(t *testing.T) {
	t.Parallel()
	testenv.BuildBinary(t, "cmd/volease")
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	client, id := cluster.NewClient("a"), cluster.GenerateVolumeID("disk-1")
	askPeer := func(context.Context) (volease.Generation, error) { return volease.Generation{}, nil }
	acquireLease := func() (*volease.Lease, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return client.Acquire(ctx, id, volease.WithReplica(volease.Replica{AskPeer: askPeer}))
	}
	cluster.StopAcceptor(0)
	lease, err := acquireLease()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(lease.PublishGeneration(t.Context(), volease.Generation{Token: lease.Token(), Sequence: 1}), lease.Release(t.Context())); err != nil {
		t.Fatal(err)
	}
	if _, err := acquireLease(); !errors.Is(err, volease.ErrStale) {
		t.Fatalf("Acquire before the deletion returned %v, expected ErrStale", err)
	}
	testenv.WaitUntil(t, time.Minute, "the refused request no longer blocks the deletion", func() bool {
		command := buildVolumeCommand(t, cluster, "delete", id.String())
		output, err := command.CombinedOutput()
		if err != nil && command.ProcessState.ExitCode() != 3 {
			t.Fatalf("volume delete: %v, expected the exit code 0 or 3\n%s", err, output)
		}
		return err == nil
	})
	cluster.StartAcceptor(0)
	testenv.WaitUntil(t, time.Minute, "a new copy wins the lease", func() bool {
		_, err := acquireLease()
		return err == nil
	})
}
