package config_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/node/config"
)

var sampleNode = config.Node{
	Name: "server-1", Location: "a/p0/r3", Listen: "10.0.3.7:7410",
	ClusterPublicKey: "ed25519:O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik",
	KeyringFile:      "keyring.yaml", MapFile: "/var/lib/volease/cluster.map",
	Acceptors:      []string{"10.0.1.1:7400", "acceptor-2.example:7400"},
	StateDirectory: "state", MetricsListen: ":9400", SigningKeyFile: "../signing.key", TopologyFile: "topology.yaml",
	MapStore: config.MapStore{Etcd: map[string]any{"endpoints": []any{"https://10.0.0.9:2379"}, "prefix": "/volease", "ca_file": "ca.pem"}},
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestFileFormatVersion1(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	node := sampleNode
	node.MapStore = config.MapStore{} // It is only read.
	expected, _, _ := strings.Cut(readFile(t, "testdata/node_v1.yaml"), "map_store:")
	if err := node.Save(path); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(expected, readFile(t, path)); diff != "" {
		t.Errorf("saved file (-expected +actual):\n%s", diff)
	}
}

func TestLoadResolvesPathsAgainstTheFile(t *testing.T) {
	actual, err := config.Load("testdata/node_v1.yaml")
	directory, directoryErr := os.Getwd()
	if err := errors.Join(err, directoryErr); err != nil {
		t.Fatal(err)
	}
	expected := sampleNode
	expected.KeyringFile, expected.StateDirectory = directory+"/testdata/keyring.yaml", directory+"/testdata/state"
	expected.SigningKeyFile, expected.TopologyFile = directory+"/signing.key", directory+"/testdata/topology.yaml"
	if diff := cmp.Diff(expected, actual); diff != "" {
		t.Errorf("node (-expected +actual):\n%s", diff)
	}
}

func TestLoadErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"schema: 1", "schema: 3", `:1: schema: version 3 is not supported`},
		{"server-1", "server 1", `:2: name: "server 1" contains whitespace`},
		{"server-1", strings.Repeat("s", 64), `:2: name: "` + strings.Repeat("s", 40) + `"... has 64 bytes, the limit is 63`},
		{"a/p0/r3", "eu/a/p0/r3", `:3: location: "eu/a/p0/r3" does not have the form`},
		{"10.0.3.7:7410", "10.0.3.7", `:4: listen: "10.0.3.7" is not IP:PORT`},
		{"10.0.3.7:7410", "'[fe80::7%eth0]:7410'", `:4: listen: fe80::7%eth0 is link-local`},
		{"listen: 10.0.3.7:7410", "advertised_address: '[fe80::7]:7410'", `:4: advertised_address: fe80::7 is link-local`},
		{"Z2ik", "", `:5: cluster_public_key: public key`},
		{"keyring_file", "keyring", `:6: unknown key "keyring"`},
		{".example:7400", ".example", `:10: acceptors[1]: "acceptor-2.example" is not HOST:PORT`},
	} {
		path := filepath.Join(t.TempDir(), "node.yaml")
		text := strings.Replace(readFile(t, "testdata/node_v1.yaml"), test.old, test.replacement, 1)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := config.Load(path); err == nil || !strings.HasPrefix(err.Error(), path+test.expected) {
			t.Errorf("error is %v\nexpected %s", err, test.expected)
		}
	}
}
