package connector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// clientSocketKey is the context key for the syscall.RawConn of the NBD client that has caused a request.
type clientSocketKey struct{}

// RunNBDServer serves each connection to nbdSocket with an nbdkit of its own, which sends its requests to handler.
func RunNBDServer(ctx context.Context, nbdSocket string, handler http.Handler) error {
	if _, err := exec.LookPath("nbdkit"); err != nil {
		return err
	}
	removeStaleSocket(nbdSocket)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: nbdSocket})
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections.Go(func() {
		<-ctx.Done()
		_ = listener.Close() // Accept reports it.
	})
	for {
		connection, err := listener.AcceptUnix()
		if err != nil {
			return errors.Join(ctx.Err(), err)
		}
		connections.Go(func() {
			if err := serveNBDConnection(ctx, connection, handler); err != nil && !errors.Is(err, context.Canceled) {
				go slog.Warn("nbdkit has failed", "error", err) // The log may block.
			}
		})
	}
}

// removeStaleSocket removes the socket that a killed connector has left at path. Listening reports what else is in the way.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	if connection, err := net.Dial("unix", path); err == nil {
		_ = connection.Close() // Nothing was sent.
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path) // Listening reports a failure.
	}
}

func serveNBDConnection(ctx context.Context, connection *net.UnixConn, handler http.Handler) error {
	defer connection.Close()
	clientSocket, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "connector")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // It holds only a socket.
	httpSocket := filepath.Join(directory, "http.sock")
	listener, err := net.Listen("unix", httpSocket)
	if err != nil {
		return err
	}
	serveRequest := func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), clientSocketKey{}, clientSocket)))
	}
	return rpc.ServeWhileRunning(ctx, listener, http.HandlerFunc(serveRequest), func(ctx context.Context) error {
		return runNbdkit(ctx, connection, httpSocket)
	})
}

// runNbdkit kills nbdkit when the client has closed connection. It would otherwise wait for the requests of a VM that has died.
func runNbdkit(ctx context.Context, connection *net.UnixConn, httpSocket string) error {
	file, err := connection.File()
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	descriptor := file.Fd()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		defer cancel()
		pollForHangup(descriptor, -1)
	})
	command := exec.CommandContext(ctx, "nbdkit", "--single", "--filter=fua", "curl",
		"url=http://localhost/", "unix-socket-path="+httpSocket, "proxy=",
		"fuamode=discard") // Every acknowledged write is durable, so flush and FUA have nothing left to do.
	// nbdkit has only pipes, so the connector's exit closes the client's socket. The wrapper makes exec relay the replies.
	command.Stdout, command.Stderr = struct{ io.Writer }{file}, getNbdkitLog()
	requests, err := command.StdinPipe()
	if err != nil {
		return errors.Join(err, unix.Shutdown(int(descriptor), unix.SHUT_RDWR))
	}
	watcher.Go(func() {
		defer requests.Close()
		_, _ = io.Copy(requests, struct{ io.Reader }{file}) // nbdkit ends with its input.
	})
	command.Cancel = func() error { // The shutdown ends a relay to a client that does not read.
		return errors.Join(command.Process.Kill(), unix.Shutdown(int(descriptor), unix.SHUT_RDWR))
	}
	if err = runWithSignalsBlocked(command); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, unix.Shutdown(int(descriptor), unix.SHUT_RDWR)) // This ends the watcher and the relay.
}

// runWithSignalsBlocked keeps a termination signal to the process group or the service from command. nbdkit
// would fail the client's requests before the connector has closed the socket.
func runWithSignalsBlocked(command *exec.Cmd) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The child inherits the mask of this thread, which ends with the goroutine.
		var signals unix.Sigset_t
		for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM} {
			signals.Val[0] |= 1 << (signal - 1)
		}
		if err := unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil); err != nil {
			result <- err
			return
		}
		result <- command.Run()
	}()
	return <-result
}

// pollForHangup reports whether the socket's peer has closed it within timeoutMs, or the poll has failed.
func pollForHangup(descriptor uintptr, timeoutMs int) bool {
	for { // Without events, Poll waits for a hangup.
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor)}}, timeoutMs); !errors.Is(err, unix.EINTR) {
			return readyCount != 0 || err != nil
		}
	}
}

// checkClient returns an error if the request with ctx has ended, or its NBD client has. It asks the kernel, because
// ctx ends only some time after the hangup.
func checkClient(ctx context.Context) error {
	if clientSocket, found := ctx.Value(clientSocketKey{}).(syscall.RawConn); found {
		var hasHungUp bool
		if err := clientSocket.Control(func(descriptor uintptr) { hasHungUp = pollForHangup(descriptor, 0) }); err != nil || hasHungUp {
			return fmt.Errorf("%w: the NBD client has closed its connection", rpc.ErrInvalidRequest)
		}
	}
	return ctx.Err()
}
