package main

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/replica"
)

func TestUnreadableBlockOfSoleCopyIsReportedToTheVM(t *testing.T) {
	v := createTestVolume(t)
	disk, secondary := v.startCopiesWithFaultyPrimary()
	c := v.startConnector()
	secondary.Kill()
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, disk.markUnreadable(512, 1<<20))
	_, err := c.callPrimary(c.route.Load(), "read", message{Offset: 512, Size: 512})
	if !errors.Is(err, errInvalidRequest) || !strings.Contains(err.Error(), "cannot read") {
		t.Errorf("the read returned %v, expected a disk error that is not repeated", err)
	}
	v.requireValue(c, "one")
}

// The primary becomes the sole copy by a write to another block. The other copy returns afterwards.
func TestUnreadableBlockOfNewPrimaryIsRepaired(t *testing.T) {
	const size, blockSize = 1 << 20, 4096
	v := createTestVolume(t)
	disk, secondary := v.startCopiesWithFaultyPrimary()
	c := v.startConnector()
	expected := bytes.Repeat([]byte("data"), blockSize/2)
	requireNoError(t, c.repeatInOrder(t.Context(), func(primary *route) error { return c.sendWrite(t.Context(), primary, size-2*blockSize, expected) }))
	v.waitForEqualCopies()
	secondary.Kill()
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, disk.markUnreadable(size-2*blockSize, size))
	v.startCopy(1)
	for _, offset := range []int64{size - blockSize, size - 2*blockSize} {
		var result message
		testenv.WaitUntil(t, testTimeout, "the block is readable", func() bool {
			var err error
			result, err = c.callPrimary(c.route.Load(), "read", message{Offset: offset, Size: blockSize})
			return err == nil
		})
		if !bytes.Equal(result.Data, expected[:blockSize]) {
			t.Fatalf("the read at offset %d returned %.8q, expected %.8q", offset, result.Data, expected)
		}
	}
	v.waitForEqualCopies()
	v.requireValue(c, "one")
}

// The proxy holds a get-checksum until its timeout of 5 s, like a disk that retries a read.
func TestSlowReadOfSecondaryNeitherDelaysWritesNorEndsSession(t *testing.T) {
	const sessionEnd = "the session with the other copy has ended"
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c := v.startConnector()
	primaryIndex := slices.Index(v.addresses[:], c.route.Load().ServiceAddress)
	primary := copies[primaryIndex]
	primary.WaitForOutput("is resynchronized", testTimeout)
	copies[1-primaryIndex].Kill()
	v.sendRequest(c, http.MethodPut, "one")
	v.droppedMethod.Store("get-checksum")
	v.startCopy(1 - primaryIndex)
	testenv.WaitUntil(t, testTimeout, "the proxy holds a get-checksum", func() bool { return v.droppedMethod.Load() == "" })
	logSize, startedAt := len(primary.GetOutput()), time.Now()
	v.sendRequest(c, http.MethodPut, "two")
	if duration := time.Since(startedAt); duration > 4*time.Second {
		t.Errorf("the write took %s, expected it not to wait for the checksum", duration)
	}
	testenv.WaitUntil(t, testTimeout, "the other copy is resynchronized", func() bool {
		return strings.Contains(primary.GetOutput()[logSize:], "is resynchronized")
	})
	if output := primary.GetOutput()[logSize:]; strings.Contains(output, sessionEnd) {
		t.Errorf("the session has ended, expected an overwrite of the extent:\n%s", output)
	}
	v.waitForEqualCopies()
	v.requireValue(c, "two")
}

func TestKilledConnectorRestarts(t *testing.T) {
	testenv.RequireProgram(t, "nbdkit")
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	v.startCopy(0)
	v.startCopy(1)
	socket := filepath.Join(testenv.CreateShortDirectory(t), "nbd")
	for range 2 {
		process := testenv.StartProcess(t, v.buildCommand("connect", socket))
		testenv.WaitUntil(t, testTimeout, "a VM reads the volume", func() bool {
			return exec.CommandContext(t.Context(), qemuIO, "-f", "raw", "-c", "read 0 512", "nbd+unix:///?socket="+socket).Run() == nil
		})
		process.Kill()
	}
}

func TestTruncatedCopyIsNeitherStartedNorPadded(t *testing.T) {
	const expected = "has 4096 of 1048577 bytes"
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	primaryIndex := slices.Index(v.addresses[:], v.startConnector().route.Load().ServiceAddress)
	copies[primaryIndex].WaitForOutput("is resynchronized", testTimeout)
	requireNoError(t, os.Truncate(filepath.Join(v.directories[1-primaryIndex], "data"), 4096))
	v.droppedMethod.Store("adopt-generation") // This ends the session.
	requireFailure(t, copies[1-primaryIndex], expected)
	requireNoError(t, os.Remove(v.getDataPath(1-primaryIndex)+".failed")) // The size alone must prevent the start.
	requireFailure(t, v.startCopy(1-primaryIndex), expected)
}

func TestBlockThatIsOverwrittenBeforeItsRepairIsReadAgain(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		var diskError error = syscall.EIO
		err := readOrRepair(func() error { return diskError }, func() error {
			if isOverwritten {
				diskError = nil
			}
			return replica.ErrNoCurrentData
		})
		if (err == nil) != isOverwritten {
			t.Errorf("readOrRepair returned %v with isOverwritten = %t", err, isOverwritten)
		}
	}
}

func TestTruncatedSecondaryServesNoTerm(t *testing.T) {
	v := createTestVolume(t)
	copies := []*testenv.Process{v.startCopy(0), v.startCopy(1)}
	c := v.startConnector()
	primaryIndex := slices.Index(v.addresses[:], c.route.Load().ServiceAddress)
	copies[primaryIndex].WaitForOutput("is resynchronized", testTimeout)
	v.sendRequest(c, http.MethodPut, "one")
	requireNoError(t, os.Truncate(filepath.Join(v.directories[1-primaryIndex], "data"), 4096))
	copies[primaryIndex].Kill()
	requireFailure(t, copies[1-primaryIndex], "is truncated")
}
