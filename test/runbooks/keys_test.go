package runbooks

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestKeyRotationKeepsEachCredentialsIdentity(t *testing.T) {
	t.Parallel()
	hosts := []string{"vm_hosts=v1 v2", "servers=s1 p0r0"} // p0r0 also runs an acceptor.
	f := deployFleet(t, []int{3}, hosts...)
	f.runVolease(0, "read-only", "key", "reader", "lookup", "--out", "hosts/v2/reader.yaml")
	f.runBlock("Key rotation", 0, append(hosts, f.addOtherAdminHost())...)
	f.requireCurrentOnOtherAdminHost("keyring.yaml")
	for file, expectedName := range map[string]string{"acceptor.yaml": "", "server.yaml": "p0r0"} {
		settings, err := config.Load(f.getPath("hosts", "p0r0", file))
		requireNoError(t, err)
		keys, err := keyring.Load(settings.KeyringFile)
		requireNoError(t, err)
		if keys.ServerName != expectedName || keys.PrimaryID != 2 {
			t.Errorf("%s of p0r0 has server name %q and primary key %d, expected %q and 2", file, keys.ServerName, keys.PrimaryID, expectedName)
		}
	}
	for host, name := range map[string]string{"v1": "v1", "v2": "lookup"} {
		credential, err := keyring.Load(f.getPath("hosts", host, "reader.yaml"))
		requireNoError(t, err)
		if credential.ReaderID != keyring.ComputeReaderID(name) {
			t.Errorf("%s has reader ID %d, expected that of %q", host, credential.ReaderID, name)
		}
		f.runVolease(0, "ready", "status", "--config", f.getPath("hosts", host, "lookup.yaml"))
	}
}

func TestKeyRotationStopsAtServerWithUnknownKeys(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), []int{3})
	testenv.RunCommand(t, commandTimeout, f.newCommand(f.binary, "cluster", "init", "topology.yaml", "--dir", "cluster"))
	requireNoError(t, os.MkdirAll(f.getPath("hosts", "unreadable", "credential.yaml"), 0o700))
	for _, acceptor := range f.topology.Acceptors {
		requireNoError(t, os.MkdirAll(f.getPath("hosts", acceptor.Name), 0o700))
		f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", acceptor.Name, "keyring.yaml")
	}
	for _, host := range []string{"reimaged", "unreadable"} {
		code, output := f.tryBlock("Key rotation", 0, "servers="+host, "vm_hosts=")
		if strings.Contains(output, "does not have this host's keyring") {
			t.Fatalf("%s: the block stopped at an acceptor, expected it to stop at the server:\n%s", host, output)
		}
		keys, err := keyring.Load(f.getPath("cluster", "keyring.yaml"))
		requireNoError(t, err)
		if _, err := os.Stat(f.getPath("hosts", host, "keyring.yaml")); err == nil || code == 0 || len(keys.Keys) != 1 {
			t.Errorf("%s: exit code %d, %d keys, and Stat of the members' keyring returned %v:\n%s", host, code, len(keys.Keys), err, output)
		}
	}
}

// A lost admin host has given one acceptor a key 2 that the keyring of this host lacks.
func TestKeyRotationStopsAtAcceptorWithAnotherKeyring(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runVolease(0, "accepted", "key", "add", "--keyring-file", "hosts/p0r0/keyring.yaml")
	expected := f.readFile("cluster", "keyring.yaml")
	code, output := f.tryBlock("Key rotation", 0)
	if code == 0 || !strings.Contains(output, "p0r0 does not have") || f.readFile("cluster", "keyring.yaml") != expected {
		t.Errorf("exit code %d, expected a failure at p0r0 before any change of the keyring:\n%s", code, output)
	}
}

// A rollback leaves s1 with the members' keyring in use, and with its former credential. s2 has the keyring and
// the configuration of a retired acceptor.
func TestKeyRotationUpdatesKeyringBesideUnusedCredential(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "servers=s1 s2")
	testenv.RunCommand(t, commandTimeout, f.newCommand("cp", "cluster/server.yaml", "cluster/keyring.yaml", "hosts/s1"))
	testenv.RunCommand(t, commandTimeout, f.newCommand("cp", "cluster/keyring.yaml", "hosts/s2"))
	testenv.RunCommand(t, commandTimeout, f.newCommand("cp", "hosts/p0r0/acceptor.yaml", "hosts/s2"))
	f.runBlock("Key rotation", 0, "servers=s1 s2")
	f.runVolease(0, "ready", "status", "--config=hosts/s1/server.yaml")
	f.runVolease(0, "ready", "status", "--config=hosts/s1/server.yaml", "--keyring-file=hosts/s1/credential.yaml")
	if f.readFile("hosts", "s2", "keyring.yaml") == f.readFile("cluster", "keyring.yaml") {
		t.Error("s2 got the members' new key, expected only its credential")
	}
}

// addOtherAdminHost copies the cluster directory, and returns the variable that lists the host.
func (f *fleet) addOtherAdminHost() string {
	directory := f.getPath("hosts", "admin2")
	requireNoError(f.t, os.CopyFS(directory, os.DirFS(f.getPath("cluster"))))
	requireNoError(f.t, os.Symlink(".", f.getPath("hosts", "admin2", "cluster"))) // The local scp ignores the target's directory.
	return "other_admin_hosts=admin2"
}

func (f *fleet) requireCurrentOnOtherAdminHost(names ...string) {
	f.t.Helper()
	for _, name := range names {
		if f.readFile("hosts", "admin2", name) != f.readFile("cluster", name) {
			f.t.Errorf("the other admin host has an outdated %s", name)
		}
	}
}

func TestReplaceLostSigningKey(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "servers=s1 s2 s3", "vm_hosts=v1 v2")
	// The load's clients on s1, s2 and v1 never learn the new key. The agents on s3 and v2 do.
	l := f.startLoad("p0/r0")
	f.startService("s3")
	f.startService("v2")
	otherAdminHosts := f.addOtherAdminHost()
	f.startService("admin2")
	requireNoError(t, os.Rename(f.getPath("cluster", "signing.key"), f.getPath("old.key")))
	oldKey := f.loadPublicKey()

	otherKey := strings.TrimSpace(testenv.RunCommand(t, commandTimeout, f.newCommand(f.binary, "signing-key", "create", "other.key")))
	f.runVolease(2, "never replaces a file", "signing-key", "create", "other.key")
	f.runVolease(2, "add "+otherKey, "signing-key", "use", "--signing-key-file", "other.key")
	f.runVolease(1, "did not accept the signing key", "signing-key", "use", "--signing-key-file", "other.key", "--cluster-public-key", oldKey+","+otherKey)

	requireNoError(t, os.Remove(f.getPath("cluster", "lookup.yaml"))) // A backup does not have it.
	f.runBlock("Signing key replacement", 0, "servers=s3", "vm_hosts=v2", otherAdminHosts)
	f.requireCurrentOnOtherAdminHost("signing.key", "admin.yaml")
	f.runVolease(0, `"version":5,`, "signing-key", "use", "--json")
	f.runVolease(1, "did not accept the signing key", "signing-key", "use", "--signing-key-file", "old.key", "--cluster-public-key", oldKey+","+f.loadPublicKey())
	outdatedConfig := strings.ReplaceAll(f.readFile("cluster", "admin.yaml"), f.loadPublicKey(), oldKey+","+f.loadPublicKey())
	requireNoError(t, os.WriteFile(f.getPath("cluster", "outdated.yaml"), []byte(outdatedConfig), 0o600))
	f.runVolease(1, "the map names another signing key", "key", "deny", "s1", "--config", f.getPath("cluster", "outdated.yaml"), "--signing-key-file", "old.key")
	l.requireNoLeaseLost()

	f.topology.Timing.RenewInterval = 400 * time.Millisecond
	f.saveTopology()
	f.runVolease(0, "Version 6 is stored on 3 of 3", "map", "apply")
	f.wipeAcceptors("p0r0") // A controller enrols it with the new key.
	f.runVolease(0, "map version 7", "status", "--wait", "1m", "--config", f.getPath("hosts", "s3", "server.yaml"))
}

// A backup has no cluster.map.
func TestReplaceLostSigningKeyOnRebuiltAdminHost(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.startService("v1")
	requireNoError(t, os.Rename(f.getPath("cluster"), f.getPath("lost")))
	requireNoError(t, os.Mkdir(f.getPath("cluster"), 0o700))
	for _, name := range []string{"admin.yaml", "keyring.yaml"} {
		f.writeFile(f.readFile("lost", name), "cluster", name)
	}
	f.runBlock("Signing key replacement", 0, "servers=")
	f.runVolease(0, "map version 4", "status", "--config", f.getPath("hosts", "v1", "lookup.yaml"))
}

func (f *fleet) loadPublicKey() string {
	admin, err := config.Load(f.getPath("cluster", "admin.yaml"))
	requireNoError(f.t, err)
	return admin.ClusterPublicKey
}
