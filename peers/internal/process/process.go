// Package process starts the server processes of a benchmark and measures their resource
// use. A started process is killed when the benchmark process dies.
package process

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Group is a set of child processes on the same CPUs. It is not safe for concurrent use.
type Group struct {
	// CPUList is a CPU list in the syntax of taskset, or "" for all CPUs.
	CPUList  string
	commands []*exec.Cmd
}

// NewCommand returns a command that runs on cpuList and dies with this process.
func NewCommand(cpuList string, arguments ...string) *exec.Cmd {
	if cpuList != "" {
		arguments = append([]string{"taskset", "--cpu-list", cpuList}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stderr = os.Stderr
	return command
}

// Start starts arguments as a process, with environment added to the inherited one.
func (g *Group) Start(environment []string, arguments ...string) error {
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return err
	}
	return g.StartCommand(environment, NewCommand(g.CPUList, arguments...))
}

// StartCommand is Start for a result of NewCommand.
func (g *Group) StartCommand(environment []string, command *exec.Cmd) error {
	command.Env = append(os.Environ(), environment...)
	if err := command.Start(); err != nil {
		return err
	}
	g.commands = append(g.commands, command)
	return nil
}

// ListProcessIDs returns the IDs of the started processes.
func (g *Group) ListProcessIDs() []int {
	ids := make([]int, len(g.commands))
	for index, command := range g.commands {
		ids[index] = command.Process.Pid
	}
	return ids
}

// Kill kills all processes and waits for them.
func (g *Group) Kill() {
	for _, command := range g.commands {
		_ = command.Process.Kill() // It fails only if the process has already exited.
	}
	for _, command := range g.commands {
		_ = command.Wait() // The error is the signal just sent.
	}
	g.commands = nil
}

// GetCPUTime returns the sum of the user and system time of the processes.
func GetCPUTime(processIDs ...int) (time.Duration, error) {
	var total time.Duration
	for _, id := range processIDs {
		// This is the clock ID that clock_getcpuclockid(3) returns. It has nanosecond
		// resolution, where /proc/PID/stat has 10 ms.
		const schedulerClock = 2
		var reading unix.Timespec
		if err := unix.ClockGettime(int32(^id<<3|schedulerClock), &reading); err != nil {
			return 0, fmt.Errorf("read the CPU time of process %d: %w", id, err)
		}
		total += time.Duration(reading.Nano())
	}
	return total, nil
}

// Memory is the sum of the resident set sizes of some processes.
type Memory struct {
	ResidentBytes int
	// AnonymousBytes excludes mapped files, such as the executable that all server processes share.
	AnonymousBytes int
}

// ReadMemory returns the memory of the processes.
func ReadMemory(processIDs ...int) (Memory, error) {
	var total Memory
	for _, id := range processIDs {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", id))
		if err != nil {
			return Memory{}, err
		}
		var virtualPages, residentPages, filePages int
		if _, err := fmt.Sscan(string(text), &virtualPages, &residentPages, &filePages); err != nil {
			return Memory{}, fmt.Errorf("parse statm of process %d: %w", id, err)
		}
		total.ResidentBytes += residentPages * os.Getpagesize()
		total.AnonymousBytes += (residentPages - filePages) * os.Getpagesize()
	}
	return total, nil
}

// FindFreeAddresses returns count distinct loopback addresses whose TCP ports are free.
func FindFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
		if listenErr != nil {
			return nil, listenErr
		}
		defer func() { err = errors.Join(err, listener.Close()) }()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}
