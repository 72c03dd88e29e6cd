package main

import (
	"context"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// killVMDuringWrite kills a VM whose write has reached the connector old, and waits for the connector's write semaphore,
// which the caller may release. wrapContext replaces the context of that request. The result waits until old has given it up.
func (v *testVolume) killVMDuringWrite(old *connector, wrapContext func(context.Context) context.Context) (waitForEnd func()) {
	t := v.t
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	var hasStarted, hasEnded atomic.Bool
	serveRequest := func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			_ = old.writeSemaphore.Acquire(t.Context(), 1) // It is free.
			hasStarted.Store(true)
			defer hasEnded.Store(true)
		}
		old.ServeHTTP(writer, request.WithContext(wrapContext(request.Context())))
	}
	nbdSocket := startNBDServer(t, http.HandlerFunc(serveRequest))
	vm := testenv.StartProcess(t, exec.Command(qemuIO, "-f", "raw", "-c", "write -P 2 0 512", "nbd+unix:///?socket="+nbdSocket))
	testenv.WaitUntil(t, testTimeout, "the write has started", hasStarted.Load)
	vm.Kill()
	return func() { testenv.WaitUntil(t, testTimeout, "the connector has given up the write", hasEnded.Load) }
}

// The old host is cut off from the moment that its write arrives.
func TestWriteOfDeadVMIsNotRepeated(t *testing.T) {
	v := createTestVolume(t)
	v.startCopy(0)
	v.startCopy(1)
	waitForEnd := v.killVMDuringWrite(v.startConnector(), func(ctx context.Context) context.Context { return ctx })
	waitForEnd()
	v.requireValue(v.startConnector(), "\x00\x00\x00")
}

// A connector that resumes after a pause can go on with a write before the request's context has ended.
func TestWriteOfDeadVMIsNotSentBeforeItsCancellation(t *testing.T) {
	v := createTestVolume(t)
	v.startCopy(0)
	v.startCopy(1)
	old := v.startConnector()
	waitForEnd := v.killVMDuringWrite(old, context.WithoutCancel)
	successor := v.startConnector()
	v.sendRequest(successor, http.MethodPut, "new")
	old.writeSemaphore.Release(1)
	waitForEnd()
	v.requireValue(successor, "new")
}

func TestCopyDoesNotConfirmItself(t *testing.T) {
	v := createTestVolume(t)
	command := v.buildCommand("serve", v.directories[0], "--name", "copy-0", "--listen", v.addresses[0], "--peer", v.startProxy(v.addresses[0]))
	process := testenv.StartProcess(t, command)
	process.WaitForOutput("--peer is the address of this copy itself", testTimeout)
	if strings.Contains(process.GetOutput(), "became primary") {
		t.Error("the copy became primary without an answer from the other copy")
	}
}

// After a failed write, Linux keeps the new data in the page cache, marked as clean.
func TestFailedWriteLeavesNothingInThePageCache(t *testing.T) {
	s := createTestServer(t, 4096)
	file := s.data
	requireNoError(t, errors.Join(s.writeData(make([]byte, 4096), 0), file.Sync()))
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ, unix.MAP_SHARED)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Munmap(mapping)) }()
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Fstatfs(int(file.Fd()), &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		testenv.SkipUnlessCI(t, "tmpfs has nothing but the page cache")
	}
	isCached := func() bool {
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
		return errno != 0 || residency&1 != 0
	}
	if !isCached() || s.writeData([]byte{1}, -1) == nil || isCached() {
		t.Error("expected a cached page, then a failed write, and then no cached page")
	}
}

func TestCopyRefusesCallsForAnotherVolume(t *testing.T) {
	v := createTestVolume(t)
	v.startCopy(0)
	peer := &peerClient{volume: v.volume, address: v.addresses[0], timeout: testTimeout, transport: &http.Transport{DisableKeepAlives: true}}
	peer.checkIntegrity = func() error { return nil }
	testenv.WaitUntil(t, testTimeout, "the copy answers", func() bool {
		_, err := peer.GetGeneration(t.Context())
		return err == nil
	})
	peer.volume = v.cluster.GenerateVolumeID("other")
	if _, err := peer.OpenSession(t.Context(), 1<<52); err == nil || !strings.Contains(err.Error(), v.volume.String()) {
		t.Errorf("OpenSession for another volume returned %v, expected an error that names the copy's volume", err)
	}
}
