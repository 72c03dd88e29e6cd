//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestDeletionDuringHandovers(t *testing.T) {
	t.Parallel()
	startCluster(t, defaultLeaseDuration).runInParallel(t, map[string]func(*testing.T, *cluster){
		"drain":            testDeletionEndsDrain,
		"failure of evict": testDeletionCorrectsFailure,
		"imported again":   testImportRefutesDeletion,
		"canceled":         testCanceledDeletionIsNotReported,
	})
}

// Bug 1341.
func TestDeletionKeepsVolumeOfPausedHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second)
	holder, volume := c.startAgent(t, "a"), c.createVolume(t)
	holder.holdLease(t, volume)
	holder.Pause()
	defer holder.Signal(syscall.SIGCONT)
	var err error
	for deadline := time.Now().Add(testTimeout); err == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if exec.CommandContext(t.Context(), c.binary, "--config", c.configFile, "volume", "delete", volume).Run() == nil {
			err = errors.New("volume delete exited with 0 while the volume's holder was paused, expected 3")
		}
	}
	testenv.ExpectFailure(t, 1341, err)
}

// deleteVolume repeats the command until the acceptors know that volume is idle.
func (c *cluster) deleteVolume(t *testing.T, volume string) {
	testenv.WaitUntil(t, testTimeout, "the volume is deleted", func() bool {
		return exec.CommandContext(t.Context(), c.binary, "--config", c.configFile, "volume", "delete", volume).Run() == nil
	})
}

// Bug 772.
func testDeletionEndsDrain(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	_, err := h.successor.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{h.standby.LeaseId}})
	requireNoError(t, err)
	_, err = h.holder.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{h.lease.LeaseId}})
	requireNoError(t, err)
	c.deleteVolume(t, h.volume)
	expectExitCode(t, h.drain, 0)
	expectExitCode(t, c.startDrain(t, h.holder), 0)
	expectExitCode(t, c.startDrain(t, h.successor), 0)
}

// Bug 726. The request for one volume fails before its deletion, while that for another keeps the command running.
func testDeletionCorrectsFailure(t *testing.T, c *cluster) {
	client, volumes := c.openClient(t, "evicted"), c.createVolumes(t, 2)
	deleted, err := client.Acquire(newContext(t), parseVolume(t, volumes[0]))
	requireNoError(t, err)
	isDeleted := make(chan struct{})
	slow, err := client.Acquire(newContext(t), parseVolume(t, volumes[1]), volease.WithHandover(func(ctx context.Context, lease *volease.Lease, _ string) error {
		select {
		case <-isDeleted:
			return lease.Release(ctx)
		case <-ctx.Done():
			return errors.New("the lease has ended")
		}
	}))
	requireNoError(t, err)
	c.startDaemon(t, "standby", 0, volumes[1:])
	testenv.WaitUntil(t, testTimeout, "the standby confirms", func() bool { return slow.ConfirmStandby(t.Context()) == nil })
	evict := testenv.StartProcess(t, exec.Command(c.binary, "--config", c.configFile, "evict", "evicted", volumes[0], volumes[1]))
	evict.WaitForOutput("1 not_opted_in", testTimeout)
	requireNoError(t, deleted.Release(newContext(t)))
	c.deleteVolume(t, volumes[0])
	close(isDeleted)
	expectExitCode(t, evict, 0)
	expectSubstrings(t, evict.GetOutput(), volumes[0]+"\thand_over\tdeleted\t", volumes[1]+"\thand_over\tmoved\t")
}

// Bug 988.
func testCanceledDeletionIsNotReported(t *testing.T, c *cluster) {
	volume := c.createVolume(t)
	c.deleteVolume(t, volume)
	client, keys := control.Client{Keyring: c.files.Operator.Keyring}, []placement.VolumeKey{placement.GetVolumeKey(parseVolume(t, volume))}
	for _, member := range c.files.Map.Acceptors {
		requireNoError(t, client.CancelDeletions(newContext(t), member, keys))
	}
	inventoryFlag := "--inventory-file=" + filepath.Join(t.TempDir(), "volumes.csv")
	evict := testenv.StartProcess(t, exec.Command(c.binary, "--config", c.configFile, "evict", "evicted", volume, inventoryFlag, "--timeout=2s"))
	expectExitCode(t, evict, 1)
	expectSubstrings(t, evict.GetOutput(), volume+"\thand_over\tno_primary\t")
}

func testImportRefutesDeletion(t *testing.T, c *cluster) {
	inventoryPath := filepath.Join(t.TempDir(), "volumes.csv")
	volume, inventoryFlag := c.createVolume(t), "--inventory-file="+inventoryPath
	c.deleteVolume(t, volume)
	runEvict := func(expectedCode int, expectedOutcome string) {
		evict := testenv.StartProcess(t, exec.Command(c.binary, "--config", c.configFile, "evict", "evicted", volume, inventoryFlag, "--timeout=2s"))
		expectExitCode(t, evict, expectedCode)
		expectSubstrings(t, evict.GetOutput(), volume+"\thand_over\t"+expectedOutcome+"\t")
	}
	runEvict(0, "deleted")
	importCommand := exec.Command(c.binary, "--config", c.configFile, "volume", "import", "-", inventoryFlag)
	importCommand.Stdin = strings.NewReader(volume + "\n")
	testenv.RunCommand(t, testTimeout, importCommand)
	runEvict(1, "no_primary")

	lock, err := os.Open(inventoryPath + ".lock")
	requireNoError(t, err)
	defer lock.Close()
	requireNoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	evict := testenv.StartProcess(t, exec.Command(c.binary, "--config", c.configFile, "evict", "evicted", volume, inventoryFlag, "--timeout=2s"))
	evict.WaitForOutput("1 deleted", testTimeout)
	evict.Signal(syscall.SIGTERM)
	if evict.WaitForExit(testTimeout) == 0 {
		t.Errorf("evict exited with 0 after SIGTERM while it waited for the inventory's lock:\n%s", evict.GetOutput())
	}
	requireNoError(t, lock.Close())

	requireNoError(t, os.WriteFile(inventoryPath, []byte("vl1.damaged\n"+volume+"\n"), 0o600))
	runEvict(2, "deleted")
}
