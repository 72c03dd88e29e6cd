package runbooks

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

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
	f.runBlockForHosts("Signing key replacement", 1, "admin2")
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
	f.startServices("s1", "v1")
	requireNoError(t, os.Rename(f.getPath("cluster"), f.getPath("lost")))
	requireNoError(t, os.Mkdir(f.getPath("cluster"), 0o700))
	for _, name := range []string{"admin.yaml", "keyring.yaml"} {
		f.writeFile(f.readFile("lost", name), "cluster", name)
	}
	f.runBlock("Signing key replacement", 0, "servers=s1")
	f.runVolease(0, "map version 4", "status", "--config", f.getPath("hosts", "v1", "lookup.yaml"))
}

func (f *fleet) loadPublicKey() string {
	admin, err := config.Load(f.getPath("cluster", "admin.yaml"))
	requireNoError(f.t, err)
	return admin.ClusterPublicKey
}
