package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/frontend/devcluster"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// devProcess is an entry of devcluster.ProcessesFile.
type devProcess struct {
	Role string
	PID  int
	Argv []string
}

func (c *cluster) listAcceptors(t testing.TB) (processes []devProcess) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(c.directory, devcluster.ProcessesFile))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &processes))
	return slices.DeleteFunc(processes, func(process devProcess) bool { return process.Role != "acceptor" })
}

func (p devProcess) isStopped() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID)) // A process that has exited is not stopped.
	return strings.Contains(string(status), "State:\tT")
}

// listCandidacies returns the volumes for which a majority knows server or, if that is empty, a holder and a standby.
func (c *cluster) listCandidacies(t testing.TB, server string) map[placement.VolumeKey]bool {
	t.Helper()
	client := control.Client{Keyring: c.files.Operator.Keyring, PublicKey: c.files.Operator.TrustedKeys}
	memberCounts, isKnown := map[placement.VolumeKey]int{}, map[placement.VolumeKey]bool{}
	for _, member := range c.files.Map.Acceptors {
		candidates, err := client.ListCandidates(t.Context(), member, server)
		requireNoError(t, err)
		requireNoError(t, candidates.Decode(func(candidate control.Candidate) {
			if memberCounts[candidate.Volume.Key]++; memberCounts[candidate.Volume.Key] > len(c.files.Map.Acceptors)/2 {
				isKnown[candidate.Volume.Key] = true
			}
		}))
	}
	return isKnown
}

func (c *cluster) findKey(t testing.TB, volume string) placement.VolumeKey {
	t.Helper()
	id, err := placement.ParseVolumeID(volume)
	requireNoError(t, err)
	located, err := c.files.Map.Locate(id)
	requireNoError(t, err)
	return located.Key
}

// readMetrics returns the value of each of series, from one scrape.
func readMetrics(t testing.TB, address string, series ...string) []float64 {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}, Timeout: testTimeout}
	response, err := client.Get("http://" + address + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	scrape, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	values := make([]float64, len(series))
	for index, name := range series {
		_, rest, _ := strings.Cut(string(scrape), "\n"+name+" ")
		if _, err := fmt.Sscan(rest, &values[index]); err != nil {
			t.Fatalf("read %s from %s: %v", name, address, err)
		}
	}
	return values
}

// beaconCounts sums the beacons that all monitors have received.
type beaconCounts struct{ total, late float64 }

func (c *cluster) countBeacons(t testing.TB) (counts beaconCounts) {
	t.Helper()
	for _, acceptor := range c.listAcceptors(t) {
		address := acceptor.Argv[slices.Index(acceptor.Argv, "--metrics-listen")+1]
		values := readMetrics(t, address, `volease_monitor_events_total{event="beacon"}`, `volease_monitor_events_total{event="late_beacon"}`)
		counts = beaconCounts{counts.total + values[0], counts.late + values[1]}
	}
	return counts
}

// canDelayReports is false for the one late beacon of a paused agent (F13), and for so many that the agents are at fault.
func (c beaconCounts) canDelayReports() bool { return c.late >= 2 && c.late <= c.total/4 }
