package main

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestDelayedWriteDoesNotReplaceNewerOne(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"write", "mirror-write"} {
		t.Run(method, func(t *testing.T) {
			v := createTestVolume(t)
			c, _, _, _ := v.startCopies()
			c.writeValue("one", 0)
			v.waitForEqualCopies(c)
			v.delayedMethod.Store(method)
			c.writeValue("old", 0)
			c.writeValue("new", 0)
			v.waitForEqualCopies(c)
			v.deliverDelayedCall()
			c.requireValue("new", 0)
			v.waitForEqualCopies(c)
		})
	}
}

func TestWriteWithoutResponseIsRepeated(t *testing.T) {
	v := createTestVolume(t)
	c, _, _, _ := v.startCopies()
	v.droppedMethod.Store("write")
	c.writeValue("one", 0)
	c.requireValue("one", 0)
}

func TestNewConnectorFencesWriteOfEarlierOne(t *testing.T) {
	v := createTestVolume(t)
	crashed, _, _, _ := v.startCopies()
	v.delayedMethod.Store("write")
	if crashed.openSession()("old", 0) == nil {
		t.Fatal("the delayed write was acknowledged")
	}
	c := v.startConnector()
	v.deliverDelayedCall()
	c.requireValue("\x00\x00\x00", 0)
}

func TestReadDoesNotGoBackAfterInterruptedWrite(t *testing.T) {
	v := createTestVolume(t)
	c, primaryIndex, primary, secondary := v.startCopies()
	v.delayedMethod.Store("mirror-write") // This forces an advance, so the cell knows a generation and one copy can win alone.
	c.writeValue("old", 0)
	v.waitForEqualCopies(c)
	sendWrite := c.openSession()
	v.droppedMethod.Store("mirror-write")
	go func() { _ = sendWrite("new", 0) }() // The crash interrupts it.
	testenv.WaitUntil(t, testTimeout, "the primary has the write", func() bool { return bytes.HasPrefix(v.readDataFile(primaryIndex), []byte("new")) })
	secondary.Kill()
	primary.Kill()

	restarted := v.startCopy(primaryIndex)
	c.requireValue("new", 0)
	restarted.Kill()
	v.startCopy(1-primaryIndex).WaitForOutput("the copy is stale", testTimeout)
	v.startCopy(primaryIndex)
	c.requireValue("new", 0)
}

func TestReadsContinueWhileWritesAreRepeatedWithoutSecondary(t *testing.T) {
	v := createTestVolume(t)
	c, _, _, secondary := v.startCopies()
	c.writeValue("one", 0)
	v.waitForEqualCopies(c)
	sendWrite := c.openSession()
	secondary.Pause()
	var writers sync.WaitGroup
	defer writers.Wait()
	for range 30 { // If each of them cost the read one peer timeout, it would exceed testTimeout.
		writers.Go(func() { _ = sendWrite("two", 512) }) // Only the read is judged.
	}
	testenv.WaitUntil(t, testTimeout, "the primary has a write", func() bool { return !v.hasEqualData() })
	c.requireValue("one", 0)
}

func TestCopyDoesNotConfirmItself(t *testing.T) {
	v := createTestVolume(t)
	command := v.buildCommand("serve", v.directories[0], "--name", "copy-0", "--listen", v.addresses[0], "--peer", v.startProxy(v.addresses[0]))
	process := testenv.StartProcess(t, command)
	process.WaitForOutput("--peer is the address of this copy itself", testTimeout)
	process.WaitForOutput("did not confirm", testTimeout)
	if strings.Contains(process.GetOutput(), "became primary") {
		t.Error("the copy became primary without an answer from the other copy")
	}
}

func TestCopyRefusesCallsForAnotherVolume(t *testing.T) {
	v := createTestVolume(t)
	c, _, _, _ := v.startCopies()
	other := v.cluster.GenerateVolumeID("other").String()
	_, err := c.volume.Transport.Call(newContext(t), v.addresses[0], "read-copy", rpc.Message{Volume: other, Size: 1})
	if err == nil || !strings.Contains(err.Error(), "has no copy of "+other) {
		t.Errorf("a read of another volume returned %v, expected an error that names it", err)
	}
}

// The proxy holds a get-checksum until its timeout of 5 s, like a disk that retries a read.
func TestSlowReadOfSecondaryNeitherDelaysWritesNorEndsSession(t *testing.T) {
	v := createTestVolume(t)
	c, primaryIndex, primary, secondary := v.startCopies()
	secondary.Kill()
	c.writeValue("one", 0)
	v.droppedMethod.Store("get-checksum")
	v.startCopy(1 - primaryIndex)
	testenv.WaitUntil(t, testTimeout, "the proxy holds a get-checksum", func() bool { return v.droppedMethod.Load() == "" })
	logSize, startedAt := len(primary.GetOutput()), time.Now()
	c.writeValue("two", 0)
	if duration := time.Since(startedAt); duration > 4*time.Second {
		t.Errorf("the write took %s, expected it not to wait for the checksum", duration)
	}
	v.waitForEqualCopies(c)
	if output := primary.GetOutput()[logSize:]; strings.Contains(output, "the session with the other copy has ended") {
		t.Errorf("the session has ended, expected an overwrite of the chunk:\n%s", output)
	}
	c.requireValue("two", 0)
}

func TestPartlyRebuiltCopyIsNotPromoted(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"wiped": "rm -r ./*", "stale": "true"} {
		t.Run(name, func(t *testing.T) {
			v := createTestVolume(t)
			c, primaryIndex, primary, secondary := v.startCopies()
			directory := v.directories[1-primaryIndex]
			stopProcess(t, secondary)
			runScript(t, directory, script)
			c.writeValue("one", 0)
			v.droppedMethod.Store("mirror-write")
			secondary = v.startCopy(1 - primaryIndex)
			testenv.WaitUntil(t, testTimeout, "the proxy holds a write", func() bool { return v.droppedMethod.Load() == "" })
			primary.Kill()
			secondary.Kill()
			requireFailure(t, testenv.StartProcess(t, v.buildCommand("promote", directory, "--other-copy-is-lost")), "rebuild of the copy is incomplete")
		})
	}
}
