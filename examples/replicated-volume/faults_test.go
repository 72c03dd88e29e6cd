package main

import (
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestWriteOfDeadVMIsNotRepeated(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	testenv.RequireProgram(t, "nbdkit")
	v := createTestVolume(t)
	directory := testenv.CreateShortDirectory(t)
	nbdSocket, httpSocket := filepath.Join(directory, "nbd"), filepath.Join(directory, "http")
	v.startCopy(0)
	v.startCopy(1)
	old := v.startConnector()
	// The old host is cut off from the moment that its write arrives.
	writeStarted, writeEnded := make(chan struct{}), make(chan struct{})
	listener, err := net.Listen("unix", httpSocket)
	requireNoError(t, err)
	defer listener.Close()
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { // It ends with the listener.
			if request.Method == http.MethodPut {
				_ = old.writeSemaphore.Acquire(t.Context(), 1) // It is free.
				close(writeStarted)
				defer close(writeEnded)
			}
			old.ServeHTTP(writer, request)
		}))
	}()
	go func() { _ = runNBDServer(t.Context(), nbdSocket, httpSocket) }() // It ends with the test.
	testenv.WaitUntil(t, testTimeout, "the NBD socket exists", func() bool { return unix.Access(nbdSocket, unix.F_OK) == nil })
	isClosed := func(channel chan struct{}) func() bool {
		return func() bool {
			select {
			case <-channel:
				return true
			default:
				return false
			}
		}
	}
	vm := testenv.StartProcess(t, exec.Command(qemuIO, "-f", "raw", "-c", "write -P 2 0 512", "nbd+unix:///?socket="+nbdSocket))
	testenv.WaitUntil(t, testTimeout, "the write has started", isClosed(writeStarted))
	vm.Kill()
	testenv.WaitUntil(t, testTimeout, "the connector has given up the write", isClosed(writeEnded))
	v.requireValue(v.startConnector(), "\x00\x00\x00")
}

// After a failed write, Linux keeps the new data in the page cache, marked as clean.
func TestFailedWriteLeavesNothingInThePageCache(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	defer file.Close()
	s := &server{data: file}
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
	testenv.WaitUntil(t, testTimeout, "the copy answers", func() bool {
		_, err := peer.GetGeneration(t.Context())
		return err == nil
	})
	peer.volume = v.cluster.GenerateVolumeID("other")
	if _, err := peer.OpenSession(t.Context(), 1<<52); err == nil || !strings.Contains(err.Error(), v.volume.String()) {
		t.Errorf("OpenSession for another volume returned %v, expected an error that names the copy's volume", err)
	}
}
