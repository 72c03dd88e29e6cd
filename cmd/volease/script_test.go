package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const processTimeout = time.Minute

// scriptState is the per-script state of the commands below.
type scriptState struct {
	t         testing.TB
	binary    string
	processes map[string]*testenv.Process
}

// TestScripts runs testdata/script/*.txtar against the real binary. Scripts have these commands:
//
//	volease CODE ARGUMENT...   run volease and require the exit code CODE
//	capture VARIABLE           set VARIABLE to the last standard output, trimmed
//	start NAME ARGUMENT...     start volease in the background, with VOLEASE_CONFIG set
//	await-output NAME TEXT     wait until the output of NAME contains TEXT
//	stop-with NAME SIGNAL CODE send SIGNAL and require the exit code CODE
func TestScripts(t *testing.T) {
	binary := testenv.BuildBinary(t, "cmd/volease")
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "script"),
		Setup: func(env *testscript.Env) error {
			env.Setenv("BINARY", binary)
			env.Values[binary] = &scriptState{t: env.T().(testing.TB), binary: binary, processes: map[string]*testenv.Process{}}
			return nil
		},
		Cmds: bindCommands(binary, map[string]func(*scriptState, *testscript.TestScript, []string){
			"volease":      (*scriptState).runVolease,
			"capture":      (*scriptState).captureOutput,
			"start":        (*scriptState).startProcess,
			"await-output": (*scriptState).awaitOutput,
			"stop-with":    (*scriptState).stopProcess,
		}),
	})
}

func bindCommands(
	stateKey string, commands map[string]func(*scriptState, *testscript.TestScript, []string),
) map[string]func(*testscript.TestScript, bool, []string) {
	bound := map[string]func(*testscript.TestScript, bool, []string){}
	for name, run := range commands {
		bound[name] = func(script *testscript.TestScript, isNegated bool, arguments []string) {
			if isNegated || len(arguments) == 0 {
				script.Fatalf("%s needs arguments and cannot be negated", name)
			}
			run(script.Value(stateKey).(*scriptState), script, arguments)
		}
	}
	return bound
}

func (s *scriptState) runVolease(script *testscript.TestScript, arguments []string) {
	code := 0
	err := script.Exec(s.binary, arguments[1:]...)
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exitErr.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(code) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", code, arguments[0])
	}
}

func (*scriptState) captureOutput(script *testscript.TestScript, arguments []string) {
	script.Setenv(arguments[0], strings.TrimSpace(script.ReadFile("stdout")))
}

func (s *scriptState) startProcess(script *testscript.TestScript, arguments []string) {
	command := exec.Command(s.binary, arguments[1:]...)
	command.Dir = script.MkAbs(".")
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "VOLEASE_CONFIG=" + script.Getenv("VOLEASE_CONFIG")}
	process := testenv.StartProcess(s.t, command)
	script.Defer(process.Kill) // before the script's directory is removed
	s.processes[arguments[0]] = process
}

func (s *scriptState) awaitOutput(_ *testscript.TestScript, arguments []string) {
	s.processes[arguments[0]].WaitForOutput(arguments[1], processTimeout)
}

func (s *scriptState) stopProcess(script *testscript.TestScript, arguments []string) {
	process := s.processes[arguments[0]]
	process.Signal(unix.SignalNum(arguments[1]))
	if code := process.WaitForExit(processTimeout); strconv.Itoa(code) != arguments[2] {
		script.Fatalf("exit code is %d, expected %s", code, arguments[2])
	}
}
