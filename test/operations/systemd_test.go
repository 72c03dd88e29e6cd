package operations

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func readUnit(t *testing.T, role string) string {
	t.Helper()
	return readProjectFile(t, "deploy/systemd/volease-"+role+".service")
}

// listDirective returns the values of a unit's directive, in order.
func listDirective(unit, name string) []string {
	var values []string
	for line := range strings.Lines(unit) {
		if value, found := strings.CutPrefix(line, name+"="); found {
			values = append(values, strings.Fields(value)...)
		}
	}
	return values
}

func TestUnitsAreValidAndHardened(t *testing.T) {
	analyze := testenv.RequireProgram(t, "systemd-analyze")
	t.Parallel()
	for _, role := range []string{"acceptor", "agent", "controller"} {
		path := filepath.Join(t.TempDir(), "volease-"+role+".service")
		unit := strings.Replace(readUnit(t, role), "ExecStart=volease", "ExecStart="+testenv.BuildBinary(t, "cmd/volease"), 1)
		if err := os.WriteFile(path, []byte(unit), 0o644); err != nil {
			t.Fatal(err)
		}
		// An unknown directive is only a warning, so any output about the unit fails the test.
		if output := testenv.RunCommand(t, testTimeout, exec.Command(analyze, "verify", path)); strings.Contains(output, "volease-") {
			t.Errorf("systemd-analyze verify:\n%s", output)
		}
		testenv.RunCommand(t, testTimeout, exec.Command(analyze, "security", "--offline=true", "--threshold=20", path))
	}
}

// TestUnitsRunTheirDaemons runs each unit's command line with a notification socket, and
// checks a trace of its system calls against the unit's filters.
func TestUnitsRunTheirDaemons(t *testing.T) {
	testenv.RequireProgram(t, "systemd-analyze")
	testenv.RequireProgram(t, "strace")
	t.Parallel()
	cluster := createCluster(t)
	acceptorName := cluster.Map.Acceptors[0].Name
	acceptor := startUnit(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(acceptorName)), "--state-directory", t.TempDir())
	acceptor.waitForNotification(t, "READY=1\nWATCHDOG=1\nSTATUS=not ready: no-map")
	var last daemon
	for _, member := range cluster.Map.Acceptors[1:] {
		last = startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(member.Name)))
	}
	if err := cluster.Activate(t.Context()); err != nil {
		t.Fatal(err)
	}
	// The enrolment makes the controller commit a version, and the other two units store it.
	controller := startUnit(t, "controller", "--config", cluster.GetPath(bootstrap.AdminFile))
	agent := startUnit(t, "agent", "--config", cluster.GetPath(bootstrap.ServerFile), "--name", "server-1", "--map-file", filepath.Join(t.TempDir(), bootstrap.MapFile),
		"--socket", filepath.Join(t.TempDir(), "s"), "--socket-group", strconv.Itoa(os.Getgid()))
	agent.waitForNotification(t, "READY=1")
	last.Kill()
	startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(cluster.Map.Acceptors[4].Name)), "--state-directory", t.TempDir()).
		waitForResponse(t, "/readyz", http.StatusOK, "ok")

	for _, service := range []*tracedUnit{controller, agent, acceptor} {
		service.waitForNotification(t, "READY=1\nWATCHDOG=1\nSTATUS=ready")
		service.process.Signal(syscall.SIGTERM)
		service.waitForNotification(t, "STOPPING=1")
		if code := service.process.WaitForExit(testTimeout); code != 0 {
			t.Errorf("exit code after SIGTERM = %d, expected 0", code)
		}
		service.checkTrace(t)
	}
}

type tracedUnit struct {
	unit          string
	process       *testenv.Process
	notifications net.PacketConn
	tracePath     string
}

// startUnit runs the unit's ExecStart. The flags in overrides replace the unit's system paths.
func startUnit(t *testing.T, role string, overrides ...string) *tracedUnit {
	t.Helper()
	directory := t.TempDir()
	notifications, err := net.ListenPacket("unixgram", filepath.Join(directory, "n"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = notifications.Close() })
	service := &tracedUnit{unit: readUnit(t, role), notifications: notifications, tracePath: filepath.Join(directory, "trace")}
	// With -D the daemon, not strace, is the child process and receives the signals.
	command := exec.Command("strace", slices.Concat(
		[]string{"-D", "-f", "-o", service.tracePath, testenv.BuildBinary(t, "cmd/volease")},
		listDirective(service.unit, "ExecStart")[1:], overrides,
		[]string{"--metrics-listen", testenv.FindFreeAddress(t).String()})...)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+notifications.LocalAddr().String(), "WATCHDOG_USEC=1500000")
	service.process = testenv.StartProcess(t, command)
	return service
}

func (u *tracedUnit) waitForNotification(t *testing.T, prefix string) {
	t.Helper()
	if err := u.notifications.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	for buffer := make([]byte, 4096); ; {
		size, _, err := u.notifications.ReadFrom(buffer)
		if err != nil {
			t.Fatalf("wait for the notification %q: %v", prefix, err)
		}
		if strings.HasPrefix(string(buffer[:size]), prefix) {
			return
		}
	}
}

func (u *tracedUnit) checkTrace(t *testing.T) {
	t.Helper()
	trace, err := os.ReadFile(u.tracePath)
	if err != nil {
		t.Fatal(err)
	}
	isAllowed := map[string]bool{}
	for _, filter := range listDirective(u.unit, "SystemCallFilter") {
		group, isDenial := strings.CutPrefix(filter, "~")
		for _, name := range expandSystemCallGroup(t, group) {
			isAllowed[name] = !isDenial
		}
	}
	calls := findMatches(`(?m)^\d+ +(\w+)\(`, string(trace))
	if !slices.Contains(calls, "bind") {
		t.Fatalf("traced system calls = %q, expected bind among them", calls)
	}
	for _, name := range calls {
		if !isAllowed[name] {
			t.Errorf("SystemCallFilter denies %s", name)
		}
	}
	for _, family := range findMatches(`\bsocket\((\w+)`, string(trace)) {
		if !slices.Contains(listDirective(u.unit, "RestrictAddressFamilies"), family) {
			t.Errorf("RestrictAddressFamilies denies %s", family)
		}
	}
}

func expandSystemCallGroup(t *testing.T, group string) []string {
	t.Helper()
	if !strings.HasPrefix(group, "@") {
		return []string{group}
	}
	var names []string
	output := testenv.RunCommand(t, testTimeout, exec.Command("systemd-analyze", "syscall-filter", group))
	for _, member := range findMatches(`(?m)^ +([@\w-]+)$`, output) {
		names = append(names, expandSystemCallGroup(t, member)...)
	}
	return names
}
