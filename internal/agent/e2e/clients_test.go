//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestClients(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"curl":               func(t *testing.T, c *cluster) { testCommandLineClient(t, c, buildCurlCommand) },
		"grpcurl":            func(t *testing.T, c *cluster) { testCommandLineClient(t, c, buildGrpcurlCommand) },
		"JSON errors":        testJSONErrors,
		"time namespace":     testTimeNamespace,
		"C example":          testCExample,
		"Go example":         testGoExample,
		"Go example fencing": testGoExampleFencing,
	})
}

type commandBuilder func(t *testing.T, socket, method, body string) *exec.Cmd

func buildCurlCommand(t *testing.T, socket, method, body string) *exec.Cmd {
	t.Helper()
	return exec.Command(testenv.RequireProgram(t, "curl"), "-sSN", "--noproxy", "*", "--unix-socket", socket,
		"-H", "Content-Type: application/json", "-d", body, "http://localhost/volease.v1.AgentService/"+method)
}

// grpcurl gets the schema through reflection.
func buildGrpcurlCommand(t *testing.T, socket, method, body string) *exec.Cmd {
	t.Helper()
	return exec.Command(testenv.RequireProgram(t, "grpcurl"), "-plaintext", "-d", body, "unix://"+socket, "volease.v1.AgentService/"+method)
}

func testCommandLineClient(t *testing.T, c *cluster, buildCommand commandBuilder) {
	a := c.startAgent(t, "primary")
	callAgent := func(method, body string, response proto.Message) {
		output := testenv.RunCommand(t, testTimeout, buildCommand(t, a.socket, method, body))
		if err := protojson.Unmarshal([]byte(output), response); err != nil {
			t.Fatalf("%s returned %s: %v", method, output, err)
		}
	}
	var generated voleasev1.GenerateVolumeIDResponse
	callAgent("GenerateVolumeID", `{"name": "vol-0a1b2c"}`, &generated)
	volumeBody := fmt.Sprintf(`{"volumeIds": [%q]}`, generated.VolumeId)

	var response voleasev1.LeaseResponse
	callAgent("Acquire", volumeBody, &response)
	last := response.Leases[0]
	expectLease(t, last, stateHeld, 0)
	var lookup voleasev1.LookupResponse
	callAgent("Lookup", volumeBody, &lookup)
	if holder := lookup.Holders[0]; holder.Server != "primary" || holder.Token != last.Token {
		t.Fatalf("holder = {%v}, expected primary with token %d", holder, last.Token)
	}
	testenv.StartProcess(t, buildCommand(t, a.socket, "Watch", volumeBody)).WaitForOutput(`"primary"`, testTimeout)

	waitForGrant := c.startStandby(t, "standby", generated.VolumeId)
	cutNetwork(t, a.Process)
	testenv.WaitUntil(t, testTimeout, "the lease is lost", func() bool {
		last = response.Leases[0]
		callAgent("KeepAlive", fmt.Sprintf(`{"leaseIds": ["%d"], "wait": true}`, last.LeaseId), &response)
		return response.Leases[0].State != stateHeld
	})
	expectLease(t, response.Leases[0], stateEnded, voleasev1.Reason_REASON_EXPIRED)
	expectSuccession(t, last, waitForGrant())
}

func testJSONErrors(t *testing.T, c *cluster) {
	a := c.startAgent(t, "a")
	for _, method := range []string{"Acquire", "Watch"} {
		for body, message := range map[string]string{`{"volume": "x"}`: "unknown field", `{"volumeIds": ["x"]}`: "volume_ids[0]"} {
			output := testenv.RunCommand(t, testTimeout, buildCurlCommand(t, a.socket, method, body))
			expectSubstrings(t, output, "invalid_argument", message)
		}
	}
}

// A client with shifted clocks would misread a deadline on the agent's clocks.
func testTimeNamespace(t *testing.T, c *cluster) {
	arguments := []string{testenv.RequireProgram(t, "unshare"), "--map-root-user", "--time", "--fork", "--boottime=1000", "--monotonic=1000"}
	if output, err := exec.Command(arguments[0], append(arguments[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("time namespaces are unavailable: %s", output)
	}
	curl := buildCurlCommand(t, c.startAgent(t, "a").socket, "Acquire", fmt.Sprintf(`{"volumeIds": [%q]}`, c.createVolume(t)))
	output := testenv.RunCommand(t, testTimeout, exec.Command(arguments[0], append(arguments[1:], curl.Args...)...))
	if !strings.Contains(output, "validForMs") || strings.Contains(output, "deadline") {
		t.Errorf("response = %s, expected a duration and no host deadline", output)
	}
}

func testCExample(t *testing.T, c *cluster) {
	root, binary := testenv.FindModuleRoot(t), filepath.Join(t.TempDir(), "c-daemon")
	testenv.RunCommand(t, testTimeout, exec.Command(testenv.RequireProgram(t, "cc"), "-O2", "-Wall", "-Wextra", "-Werror", "-pthread",
		"-I", filepath.Join(root, "include"), "-o", binary, filepath.Join(root, "examples/c-daemon/daemon.c")))
	a, b, volume := c.startAgent(t, "agent-a"), c.startAgent(t, "agent-b"), c.createVolume(t)
	primary := testenv.StartProcess(t, exec.Command(binary, a.socket, volume))
	primary.WaitForOutput("acknowledged", testTimeout)
	secondary := testenv.StartProcess(t, exec.Command(binary, b.socket, volume))
	secondary.WaitForOutput("holder=agent-a", testTimeout)

	// With its agent paused, the daemon has only its own deadline.
	a.Signal(syscall.SIGSTOP)
	secondary.WaitForOutput("acknowledged", testTimeout)
	writeCount := strings.Count(primary.GetOutput(), "acknowledged")
	expectExitCode(t, primary, exitLeaseLost)
	if count := strings.Count(primary.GetOutput(), "acknowledged"); count != writeCount {
		t.Errorf("the old primary acknowledged %d writes after the takeover", count-writeCount)
	}

	// A paused daemon fails its first check after a takeover, although its agent is gone.
	a.Signal(syscall.SIGCONT)
	secondary.Signal(syscall.SIGSTOP)
	b.Kill()
	primary = testenv.StartProcess(t, exec.Command(binary, a.socket, volume))
	primary.WaitForOutput("acknowledged", testTimeout)
	secondary.Signal(syscall.SIGCONT)
	expectExitCode(t, secondary, exitLeaseLost)

	a.Signal(syscall.SIGTERM)
	expectExitCode(t, primary, 0)
	expectSubstrings(t, primary.GetOutput(), "released")
	expectExitCode(t, a.Process, 0)
}

// replicaProcess is a running examples/replicated-volume.
type replicaProcess struct {
	*testenv.Process
	url     string
	restart func()
}

// startReplicas returns the primary and the secondary.
func (c *cluster) startReplicas(t *testing.T) (primary, secondary *replicaProcess) {
	t.Helper()
	binary, volume := testenv.BuildBinary(t, "examples/replicated-volume"), c.createVolume(t)
	startReplica := func(name, address, peer string) *replicaProcess {
		directory, replica := t.TempDir(), &replicaProcess{url: "http://" + address}
		replica.restart = func() {
			replica.Process = testenv.StartProcess(t, exec.Command(binary, "-config", c.configFile, "-volume", volume,
				"-name", name, "-data", directory, "-listen", address, "-peer", peer))
			testenv.WaitUntil(t, testTimeout, name+" is listening", func() bool {
				status, _ := replica.sendRequest(t, http.MethodGet, "/", "")
				return status != 0
			})
		}
		replica.restart()
		return replica
	}
	first, second := testenv.FindFreeAddress(t).String(), testenv.FindFreeAddress(t).String()
	primary = startReplica("a", first, second)
	primary.WaitForOutput("primary with token", testTimeout)
	return primary, startReplica("b", second, first)
}

// sendRequest returns the status 0 if there is no response.
func (r *replicaProcess) sendRequest(t *testing.T, method, path, body string) (status int, responseBody string) {
	t.Helper()
	request, err := http.NewRequestWithContext(newContext(t), method, r.url+path, strings.NewReader(body))
	requireNoError(t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(data)
}

func (r *replicaProcess) expectWriteStatus(t *testing.T, data string, expected int) {
	t.Helper()
	if status, body := r.sendRequest(t, http.MethodPut, "/blocks/0", data); status != expected {
		t.Fatalf("write of %q returned %d %q, expected %d", data, status, body, expected)
	}
}

func (r *replicaProcess) expectBlock(t *testing.T, expected string) {
	t.Helper()
	if status, body := r.sendRequest(t, http.MethodGet, "/blocks/0", ""); status != http.StatusOK || body != expected {
		t.Fatalf("read returned %d %q, expected %q", status, body, expected)
	}
}

func testGoExample(t *testing.T, c *cluster) {
	a, b := c.startReplicas(t)
	a.expectWriteStatus(t, "first", http.StatusOK)
	b.expectWriteStatus(t, "refused", http.StatusServiceUnavailable)
	a.Kill()
	b.WaitForOutput("primary with token", testTimeout)
	b.expectBlock(t, "first")
	a.restart()
	b.expectWriteStatus(t, "second", http.StatusOK)
	b.Signal(syscall.SIGTERM)
	expectExitCode(t, b.Process, 0)
	a.WaitForOutput("primary with token", testTimeout)
	a.expectBlock(t, "second")
}

// The primary is stopped with SIGSTOP and resumes after the takeover. Its write in flight,
// which the test sends for it, is refused, also by a replica that has restarted since.
func testGoExampleFencing(t *testing.T, c *cluster) {
	a, b := c.startReplicas(t)
	a.expectWriteStatus(t, "acknowledged", http.StatusOK)
	_, token, _ := strings.Cut(a.GetOutput(), "primary with token ")
	delayedWrite := "/replica/0?server=a&token=" + strings.Fields(token)[0]
	if status, _ := b.sendRequest(t, http.MethodPost, delayedWrite, "acknowledged"); status != http.StatusOK {
		t.Fatalf("a write with the current token returned %d", status)
	}
	a.Signal(syscall.SIGSTOP)
	b.WaitForOutput("primary with token", testTimeout)
	cutNetwork(t, a.Process)
	a.Signal(syscall.SIGCONT)
	if status, _ := a.sendRequest(t, http.MethodGet, "/blocks/0", ""); status != http.StatusServiceUnavailable {
		t.Errorf("a read on the old primary returned %d", status)
	}
	a.expectWriteStatus(t, "stale", http.StatusServiceUnavailable)
	b.Kill()
	b.restart()
	if status, _ := b.sendRequest(t, http.MethodPost, delayedWrite, "stale"); status != http.StatusConflict {
		t.Errorf("a write with the old token returned %d, expected %d", status, http.StatusConflict)
	}
	b.WaitForOutput("primary with token", testTimeout)
	b.expectBlock(t, "acknowledged")
}
