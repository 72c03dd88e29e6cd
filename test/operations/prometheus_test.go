package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/encoding/protojson"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func readProjectFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(testenv.FindModuleRoot(t), path))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// findMatches returns the distinct matches of the last group of pattern, sorted.
func findMatches(pattern, text string) []string {
	var values []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[len(match)-1])
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	command := exec.Command(testenv.RequireProgram(t, "promtool"), "test", "rules", "alerts_test.yaml")
	command.Dir = filepath.Join(testenv.FindModuleRoot(t), "deploy/prometheus")
	testenv.RunCommand(t, testTimeout, command)

	const alertName = `\bVolease[A-Z]\w+`
	alerts := findMatches(alertName, readProjectFile(t, "deploy/prometheus/alerts.yaml"))
	for _, path := range []string{"deploy/prometheus/alerts_test.yaml", "docs/runbooks/troubleshooting.md"} {
		if difference := cmp.Diff(alerts, findMatches(alertName, readProjectFile(t, path))); difference != "" {
			t.Errorf("alerts (-alerts.yaml +%s):\n%s", path, difference)
		}
	}
}

func TestCrashWithoutInventoryRaisesCriticalAlert(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "promtool"), "test", "rules", "testdata/crash_without_inventory.yaml").CombinedOutput()
	if err != nil && !strings.Contains(string(output), "got: nil") {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
	testenv.ExpectFailure(t, 929, err)
}

func TestMetricsOfRunningCluster(t *testing.T) {
	promtool, curl := testenv.RequireProgram(t, "promtool"), testenv.RequireProgram(t, "curl")
	t.Parallel()
	cluster := createCluster(t)
	acceptors := startAcceptors(t, cluster)
	if err := cluster.Activate(t.Context()); err != nil {
		t.Fatal(err)
	}
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "create", "vol-2", "--replica", "a/p0/r0"), 0)
	controller := startDaemon(t, "controller", "--config", cluster.GetPath(bootstrap.AdminFile))
	socket := filepath.Join(t.TempDir(), "s")
	agent := startDaemon(t, "agent", "--config", cluster.GetPath(bootstrap.ServerFile), "--name", "server-1", "--socket", socket)
	callAgent := func(method, body string) string {
		return testenv.RunCommand(t, testTimeout, exec.Command(curl, "--silent", "--fail-with-body", "--noproxy", "*",
			"--unix-socket", socket, "--json", body, "http://localhost/volease.v1.AgentService/"+method))
	}
	var created struct{ VolumeID string }
	if err := json.Unmarshal([]byte(callAgent("GenerateVolumeID", `{"name": "vol-1"}`)), &created); err != nil {
		t.Fatal(err)
	}
	startKeepAlives(t, socket, callAgent("Acquire", fmt.Sprintf(`{"volumeIds": [%q], "standby": true}`, created.VolumeID)))
	agent.waitForResponse(t, "/readyz", http.StatusOK, "ok")
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_server_leases{server="server-1",state="renewed"} 1`)
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, "volease_inventory_checked 1\n")
	scrapes := []string{
		controller.waitForResponse(t, "/metrics", http.StatusOK, "volease_controller_ready 1\n"),
		agent.waitForResponse(t, "/metrics", http.StatusOK, `volease_agent_volumes{state="held"} 1`),
		acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_renewal_margin_seconds"),
	}
	for _, scrape := range scrapes {
		command := exec.Command(promtool, "check", "metrics")
		command.Stdin = strings.NewReader(scrape)
		testenv.RunCommand(t, testTimeout, command)
		if strings.Contains(scrape, "vol-1") {
			t.Errorf("a metric names the volume:\n%s", scrape)
		}
	}
	checkMetricNames(t, strings.Join(scrapes, ""))

	for _, acceptor := range acceptors {
		acceptor.Kill()
	}
	agent.waitForResponse(t, "/metrics", http.StatusOK, "volease_agent_expirations_total 1")
	controller.waitForResponse(t, "/metrics", http.StatusOK, "volease_controller_ready 0\n")
	controller.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, "too few acceptors vote")
	callAgent("Drain", "{}")
	agent.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, "draining")
}

// startKeepAlives prevents the keep-alive timeout of the lease in acquireResponse until the test ends.
func startKeepAlives(t *testing.T, socket, acquireResponse string) {
	t.Helper()
	var acquired voleasev1.LeaseResponse
	requireNoError(t, protojson.Unmarshal([]byte(acquireResponse), &acquired))
	client, request := agent.NewUnixClient(socket), &voleasev1.KeepAliveRequest{LeaseIds: []uint64{acquired.Leases[0].LeaseId}}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = client.KeepAlive(t.Context(), request) // The metrics show a failure.
		}
	}()
}

// checkMetricNames compares the exported metrics with the manual and with the alert rules.
func checkMetricNames(t *testing.T, scrape string) {
	t.Helper()
	const metricName = `\bvolease_\w+`
	testenv.CheckGeneratedFile(t, "docs/reference/metrics.md", formatMetricsReference(scrape))
	exported := findMatches(metricName, scrape)
	for _, name := range findMatches(metricName, readProjectFile(t, "deploy/prometheus/alerts.yaml")) {
		if !slices.Contains(exported, name) {
			t.Errorf("an alert rule uses %s, which no node exports", name)
		}
	}
}
