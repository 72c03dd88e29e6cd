// Package operations tests the monitoring endpoints, the HTML pages, the alert rules and the
// systemd units against real processes and the programs that consume them.
package operations

import (
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const testTimeout = time.Minute

// daemon is an acceptor or an agent with monitoring endpoints.
type daemon struct {
	*testenv.Process
	url string
}

func createCluster(t *testing.T) *bootstrap.Cluster {
	t.Helper()
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, placement.Timing{LeaseDuration: 4 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// startDaemon returns once /livez succeeds.
func startDaemon(t *testing.T, arguments ...string) daemon {
	t.Helper()
	address := testenv.FindFreeAddress(t).String()
	command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), append(arguments, "--metrics-listen", address)...)
	started := daemon{testenv.StartProcess(t, command), "http://" + address}
	started.waitForResponse(t, "/livez", http.StatusOK, "ok")
	return started
}

func startAcceptors(t *testing.T, cluster *bootstrap.Cluster) []daemon {
	t.Helper()
	var acceptors []daemon
	for _, member := range cluster.Map.Acceptors {
		acceptors = append(acceptors, startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(member.Name))))
	}
	return acceptors
}

// waitForResponse polls path until the response has the status code and contains substring.
// It returns the body.
func (d daemon) waitForResponse(t *testing.T, path string, statusCode int, substring string) string {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: testTimeout}
	var body []byte
	testenv.WaitUntil(t, testTimeout, d.url+path+" returns "+http.StatusText(statusCode)+" with "+substring, func() bool {
		response, err := client.Get(d.url + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		return err == nil && response.StatusCode == statusCode && strings.Contains(string(body), substring)
	})
	return string(body)
}

// startCluster returns when all five acceptors are ready.
func startCluster(t *testing.T) (*bootstrap.Cluster, []daemon) {
	t.Helper()
	cluster := createCluster(t)
	acceptors := startAcceptors(t, cluster)
	activateCluster(t, cluster)
	return cluster, acceptors
}

func activateCluster(t *testing.T, cluster *bootstrap.Cluster) {
	t.Helper()
	requireNoError(t, cluster.Activate(t.Context()))
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status", "--wait", "50s"), 0)
}

func startVolease(t *testing.T, cluster *bootstrap.Cluster, configFile string, arguments ...string) *testenv.Process {
	t.Helper()
	arguments = append([]string{"--config", cluster.GetPath(configFile)}, arguments...)
	return testenv.StartProcess(t, exec.Command(testenv.BuildBinary(t, "cmd/volease"), arguments...))
}

// requireResult waits for process, checks its exit code and its output, and returns the output.
func requireResult(t *testing.T, process *testenv.Process, expectedCode int, substrings ...string) string {
	t.Helper()
	code := process.WaitForExit(testTimeout)
	output := process.GetOutput()
	if code != expectedCode {
		t.Fatalf("exit code = %d, expected %d; output:\n%s", code, expectedCode, output)
	}
	for _, substring := range substrings {
		if !strings.Contains(output, substring) {
			t.Fatalf("the output lacks %q:\n%s", substring, output)
		}
	}
	return output
}

// startHolder returns the ID of a new volume once the server name holds its lease.
func startHolder(t *testing.T, cluster *bootstrap.Cluster, name string, flags ...string) string {
	t.Helper()
	volume := strings.TrimSpace(requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "create", "vol-"+name, "--replica", "a/p0/r0"), 0))
	arguments := slices.Concat([]string{"run", volume, "--name", name}, flags, []string{"--", "sh", "-c", "echo primary-$((0+1)); exec sleep 300"})
	startVolease(t, cluster, bootstrap.ServerFile, arguments...).WaitForOutput("primary-1", testTimeout)
	return volume
}

func createSocketPath(t *testing.T) string {
	t.Helper()
	return filepath.Join(testenv.CreateShortDirectory(t), "agent.sock")
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
