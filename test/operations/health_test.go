package operations

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startMapChange applies a topology with a shorter renewal interval.
func startMapChange(t *testing.T, cluster *bootstrap.Cluster) *testenv.Process {
	t.Helper()
	topology := placement.Topology{Timing: cluster.Map.Timing, Acceptors: cluster.Map.Acceptors}
	topology.Timing.RenewInterval /= 2
	document, err := topology.Encode()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(cluster.GetPath(bootstrap.TopologyFile), document, 0o600))
	return startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
}

func TestHealthReportsShowFullStateDirectory(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster := createCluster(t)
		settings, err := config.Load(cluster.GetPath(bootstrap.FormatAcceptorFile("acceptor-0")))
		requireNoError(t, err)
		settings.EphemeralState = true
		requireNoError(t, settings.Save(cluster.GetPath(bootstrap.FormatAcceptorFile("acceptor-0"))))
		requireNoError(t, os.MkdirAll(settings.StateDirectory, 0o700))
		requireNoError(t, unix.Mount("tmpfs", settings.StateDirectory, "tmpfs", 0, "nr_blocks=16"))
		t.Cleanup(func() { requireNoError(t, unix.Unmount(settings.StateDirectory, unix.MNT_DETACH)) })
		acceptors := startAcceptors(t, cluster)
		activateCluster(t, cluster)

		filler := filepath.Join(settings.StateDirectory, "filler")
		if err := os.WriteFile(filler, make([]byte, 16*os.Getpagesize()), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("WriteFile returned %v, expected ENOSPC", err)
		}
		change := startMapChange(t, cluster)
		acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_map_store_failed 1\n")
		change.Kill()
		const cause = "no space left on device"
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0, ": degraded", "cannot store map version", cause)
		acceptors[1].waitForResponse(t, "/", http.StatusOK, cause)

		requireNoError(t, os.Remove(filler))
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status", "--wait", "55s"), 0, ": ok")
	})
}

func TestRejectedKeyIsReportedUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t)
	volume := startHolder(t, cluster, "server-1")
	settings, err := config.Load(cluster.GetPath(bootstrap.LookupFile))
	requireNoError(t, err)
	current, err := keyring.Load(settings.KeyringFile)
	requireNoError(t, err)
	unknown, err := keyring.Load(settings.KeyringFile)
	requireNoError(t, err)
	unknown.PrimaryID++
	unknown.Keys[0].ID++
	requireNoError(t, unknown.Save(settings.KeyringFile))

	const cause = "the acceptors reject the key"
	requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "lookup", volume), 1, cause, settings.KeyringFile)
	startVolease(t, cluster, bootstrap.LookupFile, "watch", volume).WaitForOutput(cause, testTimeout)
	socket := createSocketPath(t)
	agent := startDaemon(t, "agent", "--config", cluster.GetPath(bootstrap.LookupFile), "--socket", socket)
	agent.waitForResponse(t, "/readyz", http.StatusServiceUnavailable, cause)
	agent.WaitForOutput(cause, testTimeout)
	lookup := exec.Command(testenv.RequireProgram(t, "curl"), "--silent", "--noproxy", "*", "--unix-socket", socket,
		"--json", `{"volumeIds": ["`+volume+`"]}`, "http://localhost/volease.v1.AgentService/Lookup")
	requireResult(t, testenv.StartProcess(t, lookup), 0, `"unavailable"`, cause)

	requireNoError(t, current.Save(settings.KeyringFile))
	agent.waitForResponse(t, "/readyz", http.StatusOK, "ok")
}

func TestAcquisitionOnIdleClusterCausesNoWarning(t *testing.T) {
	t.Parallel()
	// With the default timing, a new term reaches the full duration in several steps (R7).
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, placement.Timing{})
	requireNoError(t, err)
	acceptors := startAcceptors(t, cluster)
	activateCluster(t, cluster)
	startHolder(t, cluster, "server-1")
	// A margin is reported for at least 10 s, so the first one of each acceptor is seen.
	for _, acceptor := range acceptors {
		scrape := acceptor.waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_renewal_margin_seconds")
		margin := parseGauge(t, scrape, "volease_acceptor_renewal_margin_seconds")
		threshold := parseGauge(t, scrape, "volease_acceptor_renew_interval_seconds")
		if margin < threshold {
			t.Errorf("renewal margin = %v s, expected at least the alert's threshold of %v s", margin, threshold)
		}
		page := acceptor.waitForResponse(t, "/", http.StatusOK, "Every acceptor is ready")
		if strings.Contains(page, "renewals arrive late") {
			t.Error("the status page reports late renewals")
		}
	}
}

func parseGauge(t *testing.T, scrape, name string) float64 {
	t.Helper()
	value, err := strconv.ParseFloat(findMatches(`(?m)^`+name+` (\S+)$`, scrape)[0], 64)
	requireNoError(t, err)
	return value
}
