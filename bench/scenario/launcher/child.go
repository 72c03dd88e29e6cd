package launcher

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/scenario/node"
)

// child is one node process. Only host.stop reaps it, so its process ID is valid until then.
type child struct {
	pid     int
	socket  *os.File
	encoder *gob.Encoder
	// writes keeps a paused process from blocking the launcher.
	writes   serialQueue
	isKilled atomic.Bool
	// ready is closed when the node has bound its sockets, disconnected when its socket has closed.
	ready, disconnected chan struct{}
	// chargedCPU is the CPU time that the history already accounts for.
	chargedCPU time.Duration
	// status is set by reap.
	status unix.WaitStatus
}

// exitError is the failure of a node that the launcher did not kill.
type exitError struct {
	label string
	child *child
}

func (e *exitError) Error() string {
	return fmt.Sprintf("%s (process %d) exited unexpectedly", e.label, e.child.pid)
}

// describeStatus requires that the child has been reaped. It is not part of Error, which any call that the exit has cancelled can use.
func (e *exitError) describeStatus() string {
	if e.child.status.Signaled() {
		return "signal: " + e.child.status.Signal().String()
	}
	return fmt.Sprintf("exit code %d", e.child.status.ExitStatus())
}

func (l *launcher) startChild(label string, spec node.Spec) (*child, error) {
	pid, socket, err := l.spawner.spawn(label, spec.Role)
	if err != nil {
		return nil, err
	}
	c := &child{pid: pid, socket: socket, encoder: gob.NewEncoder(socket), ready: make(chan struct{}), disconnected: make(chan struct{})}
	c.send(&spec)
	go l.readReports(label, c)
	return c, nil
}

func (l *launcher) readReports(label string, c *child) {
	defer close(c.disconnected)
	decoder := gob.NewDecoder(bufio.NewReader(c.socket))
	for {
		var report node.Report
		if decoder.Decode(&report) != nil {
			if !c.isKilled.Load() {
				l.fail(&exitError{label, c})
			}
			return
		}
		switch {
		case report.IsReady:
			close(c.ready)
		case report.Copy != nil:
			l.copies.handleReport(report.Copy)
		default:
			l.storeDatagram(report.Datagram)
		}
	}
}

func (c *child) send(message any) {
	// A write fails only if the process is gone, which readReports detects.
	c.writes.addTask(func() { _ = c.encoder.Encode(message) })
}

func (c *child) sendSignal(signal unix.Signal) {
	_ = unix.Kill(c.pid, signal) // It cannot fail for a child that has not been reaped.
}

// kill starts to end the process; reap waits for that.
func (c *child) kill() {
	c.isKilled.Store(true)
	c.sendSignal(unix.SIGKILL)
}

func (c *child) reap(spawner *spawner) error {
	// Waiting for the socket first needs no thread, and leaves wait4 almost nothing to wait for.
	<-c.disconnected
	status, err := spawner.reap(c.pid)
	c.status = status
	return errors.Join(err, c.socket.Close())
}

// readCPUTime returns the CPU time of all threads of a process, without waking it.
func readCPUTime(pid int) time.Duration {
	// This is clock_getcpuclockid(3): the inverted process ID, and 2 for the scheduler's clock.
	clockID := int32(^pid<<3 | 2)
	var reading unix.Timespec
	if unix.ClockGettime(clockID, &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

// readPrivateMemory returns the resident bytes of a process without its file mappings: the
// executable, which all nodes share, and the history.
func readPrivateMemory(pid int) int64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return 0
	}
	var totalPages, residentPages, sharedPages int64
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages, &sharedPages); err != nil {
		return 0
	}
	return (residentPages - sharedPages) * int64(os.Getpagesize())
}
