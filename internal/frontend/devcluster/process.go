package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 3 * time.Second

// process is one entry of ProcessesFile.
type process struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`

	command *exec.Cmd
	logFile string
}

// startProcess starts a child that is stopped when ctx ends.
func startProcess(ctx context.Context, executable string, cluster *bootstrap.Cluster, name, role string, arguments ...string) (*process, error) {
	logFile := cluster.GetPath(name + ".log")
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout, command.Stderr = log, log
	// The user's variables would override the configuration of every child.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "VOLEASE_") })
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error {
		return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Process.Signal(syscall.SIGCONT))
	}
	command.WaitDelay = stopTimeout
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &process{Name: name, Role: role, PID: command.Process.Pid, Argv: command.Args, command: command, logFile: logFile}, nil
}

// waitForExit reaps the child and returns an error that describes its exit, also a clean one.
func (p *process) waitForExit() error {
	_ = p.command.Wait() // ProcessState has the result
	return fmt.Errorf("%s (pid %d) ended with %v; its log is %s", p.Name, p.PID, p.command.ProcessState, p.logFile)
}
