//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestAccess(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"socket permissions": testSocketPermissions,
		"refused settings":   testRefusedSettings,
		"mutual TLS":         testMutualTLS,
		"lookup-only mode":   testLookupOnlyMode,
		"bad requests":       testBadRequests,
	})
}

func testSocketPermissions(t *testing.T, c *cluster) {
	for expected, arguments := range map[fs.FileMode][]string{0o600: nil, 0o660: {"--socket-group", strconv.Itoa(os.Getgid())}} {
		info, err := os.Stat(c.startAgent(t, "a", arguments...).socket)
		requireNoError(t, err)
		if info.Mode().Perm() != expected {
			t.Errorf("socket mode with %v = %#o, expected %#o", arguments, info.Mode().Perm(), expected)
		}
	}
}

func testRefusedSettings(t *testing.T, c *cluster) {
	running, openDirectory := c.startAgent(t, "a"), testenv.CreateShortDirectory(t)
	requireNoError(t, os.Chmod(openDirectory, 0o777))
	regularFile := filepath.Join(testenv.CreateShortDirectory(t), "file")
	requireNoError(t, os.WriteFile(regularFile, nil, 0o600))
	for message, arguments := range map[string][]string{
		"in use by another agent": {"--socket", running.socket},
		"is not a socket":         {"--socket", regularFile},
		"any user could replace":  {"--socket", filepath.Join(openDirectory, "agent.sock")},
		"tls-client-ca-file":      {"--socket", "", "--tcp-listen", testenv.FindFreeAddress(t).String()},
	} {
		process := testenv.StartProcess(t, exec.Command(c.binary, append([]string{"agent", "-c", c.configFile, "--name", "b"}, arguments...)...))
		if process.WaitForExit(testTimeout) == 0 {
			t.Errorf("agent %v exited with code 0", arguments)
		}
		expectSubstrings(t, process.GetOutput(), message)
	}
	running.holdLease(t, c.createVolume(t))
}

// createCertificate returns a self-signed certificate, and a PEM file with it and its key.
func createCertificate(t *testing.T, address netip.Addr) (tls.Certificate, string) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{address.AsSlice()}}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "identity.pem")
	requireNoError(t, os.WriteFile(path, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...), 0o600))
	certificate, err := tls.LoadX509KeyPair(path, path)
	requireNoError(t, err)
	return certificate, path
}

func testMutualTLS(t *testing.T, c *cluster) {
	address := testenv.FindFreeAddress(t)
	server, serverFile := createCertificate(t, address.Addr())
	trusted, trustedFile := createCertificate(t, address.Addr())
	untrusted, untrustedFile := createCertificate(t, address.Addr())
	a := c.startAgent(t, "a", "--tcp-listen", address.String(),
		"--tls-cert-file", serverFile, "--tls-key-file", serverFile, "--tls-client-ca-file", trustedFile)
	roots := x509.NewCertPool()
	roots.AddCert(server.Leaf)
	acquireLease := func(scheme string, certificates ...tls.Certificate) (*voleasev1.LeaseResponse, error) {
		transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: certificates}}
		client := voleasev1.NewAgentServiceClient(&http.Client{Transport: transport}, scheme+"://"+address.String(), connect.WithGRPC())
		return client.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: c.createVolumes(t, 1)})
	}
	response, err := acquireLease("https", trusted)
	requireNoError(t, err)
	if lease := response.Leases[0]; lease.ValidForMs == 0 || lease.DeadlineBoottimeNs != 0 || lease.DeadlineMonotonicRawNs != 0 {
		t.Errorf("remote lease = {%v}, expected a duration and no host deadline", lease)
	}
	if _, err := acquireLease("https", untrusted); err == nil {
		t.Error("an untrusted certificate was accepted")
	}
	if _, err := acquireLease("https"); err == nil {
		t.Error("a client without a certificate was accepted")
	}
	if _, err := acquireLease("http"); err == nil {
		t.Error("a client without TLS was accepted")
	}

	requireNoError(t, os.Remove(serverFile))
	a.WaitForOutput("keeping the previous TLS files", testTimeout)
	_, err = acquireLease("https", trusted)
	requireNoError(t, err)
	renewed, renewedFile := createCertificate(t, address.Addr())
	requireNoError(t, os.Rename(renewedFile, serverFile))
	requireNoError(t, os.Rename(untrustedFile, trustedFile))
	roots = x509.NewCertPool()
	roots.AddCert(renewed.Leaf)
	testenv.WaitUntil(t, testTimeout, "the agent uses the renewed certificate and the new authority", func() bool {
		_, err := acquireLease("https", untrusted)
		return err == nil
	})
}

func expectCode(t *testing.T, err error, expected connect.Code, substring string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected || !strings.Contains(err.Error(), substring) {
		t.Errorf("error = %v, expected %v with %q", err, expected, substring)
	}
}

func testLookupOnlyMode(t *testing.T, c *cluster) {
	volume, ctx := c.createVolume(t), newContext(t)
	c.startStandby(t, "holder", volume)()
	for _, arguments := range [][]string{{"--lookup-only"}, {"--config", filepath.Join(c.directory, "lookup.yaml")}} {
		a := c.startAgent(t, "", arguments...)
		response, err := a.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: []string{volume}})
		if err != nil || response.Holders[0].Server != "holder" {
			t.Errorf("Lookup with %v = %v, %v", arguments, response, err)
		}
		_, err = a.Acquire(ctx, &voleasev1.AcquireRequest{VolumeIds: []string{volume}})
		expectCode(t, err, connect.CodePermissionDenied, "lookup-only")
	}
}

func testBadRequests(t *testing.T, c *cluster) {
	a, free, ctx := c.startAgent(t, "a"), c.createVolumes(t, 1), newContext(t)
	lease := a.holdLease(t, c.createVolume(t))
	a.keepAliveInBackground(t, []uint64{lease.LeaseId}) // With the race detector, the largest request can outlast the keep-alive timeout.
	for message, request := range map[string]*voleasev1.AcquireRequest{
		"volume_ids has 0 elements":     {},
		"volume_ids has 20001 elements": {VolumeIds: make([]string, 20_001)},
		"volume_ids[1]":                 {VolumeIds: []string{free[0], "vol-0a1b2c"}},
		"rank is 256":                   {VolumeIds: free, Rank: 256},
		"min_tokens has 2 elements":     {VolumeIds: free, MinTokens: []uint64{1, 2}},
		"keep_alive_timeout_ms is 999":  {VolumeIds: free, KeepAliveTimeoutMs: 999},
	} {
		_, err := a.Acquire(ctx, request)
		expectCode(t, err, connect.CodeInvalidArgument, message)
	}
	_, err := a.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: []string{strings.Repeat("x", 21<<20)}})
	expectCode(t, err, connect.CodeResourceExhausted, "larger than")
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
	a.holdLease(t, free[0]) // No rejected batch claimed it.
}
