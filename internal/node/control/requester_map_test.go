package control

import (
	"encoding/hex"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Bug 987.
func TestLowerRequesterVersionOutlastsHigherOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record requesterMapRecord
		for _, version := range []uint64{9, 7} {
			record.observeRequest(&http.Request{}, version)
			time.Sleep(requesterMapLifetime / 3)
		}
		for _, expected := range []uint64{9, 7, 0} {
			if actual := record.findNewerThan(1).Version; actual != expected {
				t.Errorf("version = %d, expected %d", actual, expected)
			}
			time.Sleep(requesterMapLifetime * 2 / 5)
		}
	})
}

// Bugs 972 and 1002. A recovery's keyring and deny list may be outdated.
func TestVersionReportCountsOnlyForAuthenticatedServer(t *testing.T) {
	cluster := newTestCluster(t)
	rotated, foreign := *cluster.client.Keyring, *cluster.client.Keyring
	rotated.Keys, rotated.PrimaryID = []keyring.Key{{ID: 99, Secret: [32]byte{1}}}, 99
	foreign.ClusterID[0]++
	server := cluster.newServerClient(t, "server")
	hash := cluster.versions[1].Map.ComputeHash()
	ancestorHash, forkedHash := hex.EncodeToString(hash[:]), hex.EncodeToString(make([]byte, len(hash)))
	for name, test := range map[string]struct {
		client                         Client
		hexHash                        string
		expectedCount, expectedVersion uint64
	}{
		"member":          {cluster.client, ancestorHash, 1, 7},
		"server":          {server, ancestorHash, 1, 7},
		"no claims":       {server, "", 0, 7},
		"another chain":   {server, forkedHash, 0, 7},
		"unknown key":     {Client{Keyring: &rotated}, ancestorHash, 0, 7},
		"another cluster": {Client{Keyring: &foreign}, ancestorHash, 0, 0},
		"denied server":   {cluster.newServerClient(t, "denied"), ancestorHash, 0, 7},
		"reader":          {cluster.newReaderClient(t, "reader"), ancestorHash, 0, 7},
	} {
		address, handler := cluster.startDenyingServer(t)
		err := errors.Join(test.client.ReportVersion(t.Context(), address, 1, test.hexHash), test.client.ReportVersion(t.Context(), address, 7, test.hexHash))
		if count, version := handler.versionReportCount.Load(), handler.requesterMap.findNewerThan(2).Version; count != test.expectedCount || version != test.expectedVersion {
			t.Errorf("%s: count = %d and version = %d after the error %v, expected %d and %d", name, count, version, err, test.expectedCount, test.expectedVersion)
		}
	}
}
