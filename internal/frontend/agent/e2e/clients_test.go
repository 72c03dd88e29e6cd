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
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestClients(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"curl":           func(t *testing.T, c *cluster) { testCommandLineClient(t, c, buildCurlCommand) },
		"grpcurl":        func(t *testing.T, c *cluster) { testCommandLineClient(t, c, buildGrpcurlCommand) },
		"JSON errors":    testJSONErrors,
		"time namespace": testTimeNamespace,
		"buffered Watch": testWatchAgeIncludesBufferedTime,
		"C example":      testCExample,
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
		testenv.SkipUnlessCI(t, "time namespaces are unavailable: %s", output)
	}
	library := filepath.Join(t.TempDir(), "unshare_time.so")
	testenv.RunCommand(t, testTimeout, exec.Command(testenv.RequireProgram(t, "cc"), "-shared", "-fPIC", "-o", library, "testdata/unshare_time.c"))
	a := c.startAgent(t, "a")
	for _, preloaded := range []string{"", library} {
		curl := buildCurlCommand(t, a.socket, "Acquire", fmt.Sprintf(`{"volumeIds": [%q]}`, c.createVolume(t)))
		command := exec.Command(arguments[0], slices.Concat(arguments[1:], []string{"env", "LD_PRELOAD=" + preloaded}, curl.Args)...)
		output := testenv.RunCommand(t, testTimeout, command)
		if !strings.Contains(output, "validForMs") || strings.Contains(output, "deadline") {
			t.Errorf("response with LD_PRELOAD=%s is %s, expected a duration and no host deadline", preloaded, output)
		}
	}
}

// The client reads nothing while the volume changes hands, so old messages wait in its buffers.
func testWatchAgeIncludesBufferedTime(t *testing.T, c *cluster) {
	a := c.startAgent(t, "a")
	volume := c.createVolume(t)
	previous := c.startStandby(t, "previous", volume)()
	sentAt := time.Now()
	stream, err := a.Watch(newContext(t), &voleasev1.WatchRequest{VolumeIds: []string{volume}})
	requireNoError(t, err)
	// A later call gets the same reports. After two of them, one waits in the buffers of the first call.
	later, err := a.Watch(newContext(t), &voleasev1.WatchRequest{VolumeIds: []string{volume}})
	requireNoError(t, err)
	for reportCount := 0; reportCount < 2; {
		if !later.Receive() {
			t.Fatalf("Watch ended with error %v", later.Err())
		}
		if later.Msg().Observations[0].Server == "previous" {
			reportCount++
		}
	}
	requireNoError(t, previous.lease.Release(newContext(t)))
	c.startStandby(t, "current", volume)()
	handedOverAt := time.Now()
	outdatedCount := 0
	for stream.Receive() {
		observation := stream.Msg().Observations[0]
		isFresh := sentAt.Add(time.Duration(observation.AskedAfterMs) * time.Millisecond).After(handedOverAt)
		switch {
		case observation.Server == "previous" && isFresh:
			t.Fatalf("observation {%v} appears newer than the handover at %v", observation, handedOverAt.Sub(sentAt))
		case observation.Server == "previous":
			outdatedCount++
		case observation.Server == "current" && isFresh && outdatedCount > 0:
			return
		}
	}
	t.Fatalf("Watch ended with error %v after %d outdated observations", stream.Err(), outdatedCount)
}

func testCExample(t *testing.T, c *cluster) {
	binary := compileC(t, filepath.Join(testenv.FindModuleRoot(t), "examples/c-daemon/daemon.c"))
	a, b, volume := c.startAgent(t, "agent-a"), c.startAgent(t, "agent-b"), c.createVolume(t)
	// Lines in a pipe could be read after later lines of the secondary.
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	countWrites := func() int {
		content, err := os.ReadFile(output.Name())
		requireNoError(t, err)
		return strings.Count(string(content), "acknowledged")
	}
	command := exec.Command(binary, a.socket, volume)
	command.Stdout = output
	primary := testenv.StartProcess(t, command)
	testenv.WaitUntil(t, testTimeout, "the primary has acknowledged a write", func() bool { return countWrites() > 0 })
	secondary := testenv.StartProcess(t, exec.Command(binary, b.socket, volume))
	secondary.WaitForOutput("holder=agent-a", testTimeout)

	// With its agent paused, the daemon has only its own deadline.
	a.Pause()
	secondary.WaitForOutput("acknowledged", testTimeout)
	writeCount := countWrites()
	expectExitCode(t, primary, exitLeaseLost)
	if count := countWrites(); count != writeCount {
		t.Errorf("the old primary acknowledged %d writes after the takeover", count-writeCount)
	}

	// A paused daemon fails its first check after a takeover, although its agent is gone.
	a.Signal(syscall.SIGCONT)
	secondary.Pause()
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
