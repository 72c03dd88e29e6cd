// Package operations tests the monitoring endpoints, the HTML pages, the alert rules and the
// systemd units against real processes and the programs that consume them.
package operations

import (
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/bootstrap"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

const testTimeout = time.Minute

// daemon is an acceptor or an agent with monitoring endpoints.
type daemon struct {
	*testenv.Process
	url string
}

func createCluster(t *testing.T) *bootstrap.Cluster {
	t.Helper()
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, placement.Timing{LeaseDuration: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Close() })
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
