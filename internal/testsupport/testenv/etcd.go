package testenv

import (
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Etcd is a single-member etcd cluster on loopback.
type Etcd struct {
	*Process
	// Endpoint is the client URL.
	Endpoint string
}

// StartEtcd starts the etcd on PATH, as RequireProgram finds it, and waits until it is healthy.
func StartEtcd(t testing.TB) Etcd {
	t.Helper()
	program := RequireProgram(t, "etcd")
	clientURL, peerURL := "http://"+FindFreeAddress(t).String(), "http://"+FindFreeAddress(t).String()
	process := StartProcess(t, exec.Command(program, "--data-dir", t.TempDir(), "--name", "test",
		"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "test="+peerURL))
	client := http.Client{Timeout: time.Second}
	WaitUntil(t, 30*time.Second, "etcd is healthy", func() bool {
		response, err := client.Get(clientURL + "/health")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(body), `"health":"true"`)
	})
	return Etcd{Process: process, Endpoint: clientURL}
}
