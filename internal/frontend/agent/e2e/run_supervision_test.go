//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRunSupervision(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"change of user":             testChangeOfUserRequiresCapKill,
		"foreign /proc":              testForeignProcfsIsRefused,
		"orphans of PID 1":           testWrapperReapsOrphans,
		"suspended command":          testSuspendedCommandLosesLease,
		"briefly suspended command":  testBriefSuspensionKeepsLease,
		"failing health check":       func(t *testing.T, c *cluster) { testHealthCheck(t, c, "exit 1") },
		"blocked health check":       func(t *testing.T, c *cluster) { testHealthCheck(t, c, "sleep 60") },
		"health check during a stop": testHealthCheckKeepsStopTimeout,
	})
}

// startWrapperUnder runs the wrapper through launcher, and skips the test if launcher lacks privileges.
func (c *cluster) startWrapperUnder(t *testing.T, launcher []string, volume string, command ...string) *testenv.Process {
	t.Helper()
	program := testenv.RequireProgram(t, launcher[0])
	output, err := exec.Command(program, slices.Concat(launcher[1:], []string{"true"})...).CombinedOutput()
	if err != nil {
		testenv.SkipUnlessCI(t, "%v is unavailable: %s", launcher, output)
	}
	arguments := slices.Concat(launcher[1:], []string{c.binary, "run", volume, "-c", c.configFile, "--name", "a", "--"}, command)
	return testenv.StartProcess(t, exec.Command(program, arguments...))
}

func testChangeOfUserRequiresCapKill(t *testing.T, c *cluster) {
	if os.Geteuid() != 0 {
		testenv.SkipUnlessCI(t, "changing the user requires root")
	}
	command := []string{"sh", "-c", "setpriv --reuid=65534 true || exit 42"}
	wrapper := c.startWrapperUnder(t, []string{"setpriv", "--bounding-set=-all,+setuid,+setgid,+kill"}, c.createVolume(t), command...)
	expectExitCode(t, wrapper, 0)
	for _, launcher := range [][]string{
		{"setpriv", "--bounding-set=-all,+setuid,+setgid"},
		{"setpriv", "--securebits=+noroot", "--inh-caps=+setuid", "--ambient-caps=+setuid"},
	} {
		wrapper = c.startWrapperUnder(t, launcher, c.createVolume(t), command...)
		expectExitCode(t, wrapper, 42)
		expectSubstrings(t, wrapper.GetOutput(), "requires CAP_KILL")
	}
}

func testForeignProcfsIsRefused(t *testing.T, c *cluster) {
	wrapper := c.startWrapperUnder(t, []string{"unshare", "--map-root-user", "--pid", "--kill-child"}, c.createVolume(t), "true")
	expectExitCode(t, wrapper, 2)
	expectSubstrings(t, wrapper.GetOutput(), "the /proc of this PID namespace")
}

// The wrapper inherits two children from a shell. One exits before the grant, and one after it.
func testWrapperReapsOrphans(t *testing.T, c *cluster) {
	volume := c.createVolume(t)
	holder := c.startStandby(t, "holder", volume)()
	const script = `until grep -q volease /proc/1/comm; do sleep 0.01; done & first=$!; sleep 60 & export SECOND=$!
		(while test -e /proc/$first; do sleep 0.05; done; echo reaped) & exec "$@"`
	launcher := []string{"unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script, "sh"}
	wrapper := c.startWrapperUnder(t, launcher, volume, "sh", "-c", `kill $SECOND; while test -e /proc/$SECOND; do sleep 0.05; done`)
	wrapper.WaitForOutput("reaped", testTimeout)
	requireNoError(t, holder.lease.Release(newContext(t)))
	expectExitCode(t, wrapper, 0)
}

func testSuspendedCommandLosesLease(t *testing.T, c *cluster) {
	volume := c.createVolume(t)
	wrapper := c.startWrapper(t, "a", volume, "--", "sh", "-c", "kill -STOP $$")
	expectExitCode(t, wrapper, exitLeaseLost)
	expectSubstrings(t, wrapper.GetOutput(), "--health-timeout 10s")
	expectExitCode(t, c.startWrapper(t, "b", volume, "--try", "--", "true"), 0)
}

func testBriefSuspensionKeepsLease(t *testing.T, c *cluster) {
	const script = `for i in 1 2 3 4; do (sleep 1; kill -CONT $$) & kill -STOP $$; sleep 0.6; done`
	expectExitCode(t, c.startWrapper(t, "a", c.createVolume(t), "--health-timeout", "3s", "--", "sh", "-c", script), 0)
}

// The check succeeds for longer than the health timeout, and then runs failureScript.
func testHealthCheck(t *testing.T, c *cluster, failureScript string) {
	const successCount = 6
	volume := c.createVolume(t)
	check := fmt.Sprintf(`echo >>%q; test $(wc -l <%[1]q) -le %d || %s; echo "checked $VOLEASE_VOLUME" >&2`,
		filepath.Join(t.TempDir(), "runs"), successCount, failureScript)
	wrapper := c.startWrapper(t, "a", volume, "--health-check", check, "--health-timeout", "3s", "--", "sleep", "60")
	expectExitCode(t, wrapper, exitLeaseLost)
	if count := strings.Count(wrapper.GetOutput(), "checked "+volume); count != successCount {
		t.Errorf("%d checks succeeded, expected %d", count, successCount)
	}
	expectExitCode(t, c.startWrapper(t, "b", volume, "--try", "--", "true"), 0)
}

func testHealthCheckKeepsStopTimeout(t *testing.T, c *cluster) {
	wrapper := c.startWrapper(t, "a", c.createVolume(t), "--health-check", "false", "--health-timeout", "2s", "--",
		"sh", "-c", `trap '' TERM; echo serving; sleep 5; exit 42`)
	wrapper.WaitForOutput("serving", testTimeout)
	wrapper.Signal(syscall.SIGTERM)
	expectExitCode(t, wrapper, 42)
}
