package remote

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestSetPublicKeyKeepsTheRestOfTheFile(t *testing.T) {
	oldKey, newKey := placement.Signer{1}.String(), placement.Signer{2}.String()
	for name, file := range map[string]struct{ before, setting, after string }{
		"plain":                    {"schema: 1\n# cluster_public_key: example\n", "cluster_public_key: " + oldKey, "\n  # A comment\nname: s1\n"},
		"BOM and CRLF":             {"\uFEFF", "cluster_public_key : '" + oldKey + "'", "\r\nschema: 1\r\n"},
		"comment before the value": {"schema: 1\n", "cluster_public_key:\n  # A comment\n\n  " + oldKey, "\n\n# Another\nname: s1"},
		"continuation lines":       {"schema: 1\n", "cluster_public_key:\n  " + oldKey + ",\n  " + oldKey, "\nname: s1"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "server.yaml")
			if err := os.WriteFile(path, []byte(file.before+file.setting+file.after), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := Apply(t.Context(), filepath.Dir(path), Request{PublicKey: newKey}); err != nil {
				t.Fatal(err)
			}
			expected := file.before + "cluster_public_key: " + newKey + file.after
			if actual, err := os.ReadFile(path); string(actual) != expected {
				t.Errorf("the file has %q (error %v), expected %q", actual, err, expected)
			}
		})
	}
}

func TestSetPublicKeyNamesInvalidConfiguration(t *testing.T) {
	directory, content := t.TempDir(), "schema: 1\ncluster_public_key: "+placement.Signer{1}.String()+"\n"
	for name, addition := range map[string]string{"acceptor.yaml": "", "server.yaml": "nmae: s1\n"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content+addition), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Apply(t.Context(), directory, Request{PublicKey: placement.Signer{2}.String()}); err == nil || !strings.Contains(err.Error(), "server.yaml:3") {
		t.Errorf("Apply returned %v, expected an error that names line 3 of server.yaml", err)
	}
}

func TestAgentFileLinkFollowsServerFile(t *testing.T) {
	directory, newKey := t.TempDir(), placement.Signer{2}.String()
	agentFile := filepath.Join(directory, "agent.yaml")
	content := "schema: 1\nkeyring_file: credential.yaml\ncluster_public_key: " + placement.Signer{1}.String() + "\n"
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "server.yaml"), []byte(content), 0o600), os.Symlink("server.yaml", agentFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Apply(t.Context(), directory, Request{PublicKey: newKey}); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Readlink(agentFile); err != nil {
		t.Errorf("agent.yaml is no longer a symbolic link: %v", err)
	}
	node, err := config.Load(agentFile)
	if expectedPath := filepath.Join(directory, "credential.yaml"); err != nil || node.KeyringFile != expectedPath || node.ClusterPublicKey != newKey {
		t.Errorf("agent.yaml has %+v (error %v), expected keyring_file %s and cluster_public_key %s", node, err, expectedPath, newKey)
	}
}

func TestConcurrentRotationCannotReplaceKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keyring.yaml")
	previous := keyring.Generate(placement.ClusterID{1})
	if err := previous.Save(path); err != nil {
		t.Fatal(err)
	}
	addKey := func() error {
		next, _, err := previous.AddKey()
		if err == nil {
			_, err = Apply(t.Context(), filepath.Dir(path), Request{KeyChanges: []KeyChange{{Path: path, Previous: previous, Next: next}}})
		}
		return err
	}
	if err := addKey(); err != nil {
		t.Fatal(err)
	}
	if err := addKey(); err == nil || !strings.Contains(err.Error(), "another process has changed") {
		t.Errorf("the second change from the same content returned %v, expected a refusal", err)
	}
}
