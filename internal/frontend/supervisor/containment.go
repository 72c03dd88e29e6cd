package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// mechanism is how the kernel learns which descendants outside the command's process group to kill when the guard exits.
type mechanism int

const (
	mechanismNone mechanism = iota
	// mechanismFilter adds each process group to the killPipe.
	mechanismFilter
	// mechanismTracer traces all descendants.
	mechanismTracer
	// mechanismFilterAndTracer also traces each thread that creates or joins one of the evasiveNamespaces.
	mechanismFilterAndTracer
)

// containment holds the command and its descendants, and makes the exit of this process kill them.
// Its methods must run on one locked thread.
type containment struct {
	killer groupKiller
	tracer tracer
	// namespaceCalls delivers the calls for traceCaller.
	namespaceCalls chan namespaceCall
}

func newContainment() *containment {
	return &containment{
		killer:         groupKiller{readers: map[int]pipeReader{}},
		tracer:         tracer{threads: map[int]threadState{}},
		namespaceCalls: make(chan namespaceCall),
	}
}

// startProcess starts a child with start.Role and contains it by start.Mechanism. The child proceeds
// when it receives a further message. A pid other than 0 is valid even with an error.
func (c *containment) startProcess(start startMessage, attributes *syscall.SysProcAttr) (child channel, pid int, err error) {
	if c.killer.pipe, err = createKillPipe(); err != nil {
		return channel{}, 0, err
	}
	// A descendant can join the guard's own group.
	if err = c.killer.addGroups(os.Getpid()); err != nil {
		return channel{}, 0, err
	}
	if start.Mechanism == mechanismFilter || start.Mechanism == mechanismFilterAndTracer {
		filter, err := installGroupFilter()
		if err != nil {
			return channel{}, 0, err
		}
		marker := exemptionMarker << 32
		attributes.Pgid = int(marker)
		c.tracer.isSelective = start.Mechanism == mechanismFilterAndTracer
		go filter.answerCalls(&c.killer, c.namespaceCalls)
	}
	child, pid, err = startChild(start.GuardArguments, &syscall.ProcAttr{Env: buildAuxiliaryEnvironment(), Files: []uintptr{0, 1, 2}, Sys: attributes})
	if err != nil {
		return channel{}, 0, err
	}
	var threadID int
	if err = cmp.Or(child.Encode(start), child.Decode(&threadID)); err != nil {
		return child, pid, fmt.Errorf("start process %d: %w; %s", pid, err, resourceAdvice)
	}
	if attributes.Setpgid {
		err = c.killer.addGroups(pid)
	}
	if start.Mechanism == mechanismTracer && err == nil {
		err = c.tracer.attach(threadID)
	}
	return child, pid, err
}

// traceCaller contains a thread that is about to enter one of the evasiveNamespaces.
func (c *containment) traceCaller(threadID int) error {
	if !c.tracer.isSelective {
		return errors.New("ptrace is disabled or unusable")
	}
	return ignoreExited(c.tracer.attach(threadID))
}

// reapProcesses resumes traced threads, calls onExit for each exit, and reports whether children or traced threads remain.
func (c *containment) reapProcesses(onExit func(pid int, status unix.WaitStatus)) bool {
	return reapChildren(func(pid int, status unix.WaitStatus) {
		if status.Exited() || status.Signaled() {
			delete(c.tracer.threads, pid)
			onExit(pid, status)
		} else {
			c.tracer.resumeThread(pid, status)
		}
	})
}

func (c *containment) isProcessSuspended(pid int) bool {
	return c.tracer.threads[pid] == threadSuspended || isSuspended(pid)
}

// terminateProcesses sends one SIGTERM to each process. It does not wait for the walk of /proc, which
// can take longer than a lease on a busy CPU.
func (c *containment) terminateProcesses() {
	groups := c.killer.signalGroups(unix.SIGTERM)
	isVisited := map[int]bool{}
	terminateOnce := func(pids []int) {
		for _, pid := range pids {
			if group, err := getProcessGroup(pid); err == nil && !groups[group] && !isVisited[pid] {
				isVisited[pid] = true
				_ = unix.Kill(pid, unix.SIGTERM) // killChildren reports a process that cannot be signalled.
			}
		}
	}
	terminateOnce(c.tracer.listProcesses())
	go func() {
		// The walk precedes the signals, because the exit of a process moves its children.
		descendants := map[int]bool{}
		children, _ := listChildren(os.Getpid()) // killChildren reports the same errors.
		_ = walkProcesses(children, func(pid int) error {
			descendants[pid] = true
			return nil
		})
		terminateOnce(slices.Sorted(maps.Keys(descendants)))
	}()
}

// killKnownProcesses opens no file and does not block.
func (c *containment) killKnownProcesses() {
	c.killer.signalGroups(unix.SIGKILL)
	c.tracer.killThreads()
	// A process can have moved into a group that was signalled before its own.
	c.killer.signalGroups(unix.SIGKILL)
}

// killChildren sends SIGKILL to all descendants that /proc lists.
func killChildren() error {
	children, err := listChildren(os.Getpid())
	return cmp.Or(walkProcesses(children, killProcess), err)
}
