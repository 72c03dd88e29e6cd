package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sys/unix"
)

// runNBDServer serves each connection to nbdSocket with an nbdkit of its own.
func runNBDServer(ctx context.Context, nbdSocket, httpSocket string) error {
	if _, err := exec.LookPath("nbdkit"); err != nil {
		return err
	}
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
			if err := serveNBDConnection(ctx, connection, httpSocket); err != nil {
				slog.Warn("nbdkit has failed", "error", err)
			}
		})
	}
}

// serveNBDConnection kills nbdkit when the client has closed connection. It would otherwise finish the writes of a VM
// that has died, possibly after those of its successor.
func serveNBDConnection(ctx context.Context, connection *net.UnixConn, httpSocket string) error {
	defer connection.Close()
	file, err := connection.File()
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	descriptor := int(file.Fd())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		defer cancel()
		for { // Without events, Poll waits for a hangup.
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor)}}, -1); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	command := exec.CommandContext(ctx, "nbdkit", "--exit-with-parent", "--single", "curl", "url=http://localhost/", "unix-socket-path="+httpSocket, "proxy=")
	command.Stdin, command.Stdout, command.Stderr = file, file, os.Stderr
	if err = command.Run(); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, unix.Shutdown(descriptor, unix.SHUT_RDWR)) // This ends the watcher.
}
