package supervisor

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// An output relay queues at most relayChunkCount reads of at most relayChunkSize bytes.
const (
	relayChunkCount = 64
	relayChunkSize  = 4096
)

// startOutputRelay returns a pipe whose content is copied to destination. What destination does not
// accept in time is dropped, so a write to the pipe neither fails nor waits for destination.
func startOutputRelay(destination io.Writer) (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	chunks := make(chan []byte, relayChunkCount)
	go func() {
		for chunk := range chunks {
			_, _ = destination.Write(chunk) // There is no other output for the error.
		}
	}()
	go func() {
		defer close(chunks)
		defer reader.Close()
		buffer := make([]byte, relayChunkSize)
		for {
			size, err := reader.Read(buffer)
			if err != nil {
				return
			}
			select {
			case chunks <- bytes.Clone(buffer[:size]):
			default:
			}
		}
	}()
	return writer, nil
}

// DuplicateStandardError returns standard error under another descriptor. If its reader has exited,
// a write then fails with EPIPE, whereas on descriptor 2 the Go runtime ends the process.
func DuplicateStandardError() *os.File {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return os.Stderr
	}
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
