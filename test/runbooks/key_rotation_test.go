package runbooks

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const rotationSection = "Key rotation"

func (f *fleet) loadKeyring(elements ...string) *keyring.Keyring {
	f.t.Helper()
	keys, err := keyring.Load(f.getPath(elements...))
	requireNoError(f.t, err)
	return keys
}

// requireOnlyKey requires that each file under hosts/ has only key id, with the secret of the admin host.
func (f *fleet) requireOnlyKey(id uint32, paths ...string) {
	f.t.Helper()
	for _, path := range paths {
		keys := f.loadKeyring("hosts", path)
		expected, err := f.loadKeyring("cluster", "keyring.yaml").DeriveFor(keys)
		requireNoError(f.t, err)
		if keys.PrimaryID != id || len(keys.Keys) != 1 || !slices.Equal(keys.Keys, expected.Keys) {
			f.t.Errorf("%s has %d keys and primary key %d, expected only the admin host's key %d", path, len(keys.Keys), keys.PrimaryID, id)
		}
	}
}

// readYAMLFiles returns the content of the YAML files of all hosts, by path.
func (f *fleet) readYAMLFiles() map[string]string {
	contents := map[string]string{}
	for _, pattern := range []string{"cluster/*.yaml", "hosts/*/*.yaml"} {
		paths, err := filepath.Glob(f.getPath(pattern))
		requireNoError(f.t, err)
		for _, path := range paths {
			content, _ := os.ReadFile(path) // One test replaces a file with a directory.
			contents[path] = string(content)
		}
	}
	return contents
}

func TestKeyRotationKeepsEachCredentialsIdentity(t *testing.T) {
	t.Parallel()
	hosts := []string{"vm_hosts=v1 v2", "servers=s1 p0r0"} // p0r0 also runs an acceptor.
	f := deployFleet(t, []int{3}, hosts...)
	f.runVolease(0, "read-only", "key", "reader", "lookup", "--out", "hosts/v2/reader.yaml")
	requireNoError(t, os.Symlink(f.getPath("cluster"), f.getPath("hosts", "p0r1", "cluster"))) // The admin host runs an acceptor.
	f.runBlock(rotationSection, 0, append(hosts, f.addOtherAdminHost())...)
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
		if readerID := f.loadKeyring("hosts", host, "reader.yaml").ReaderID; readerID != keyring.ComputeReaderID(name) {
			t.Errorf("%s has reader ID %d, expected that of %q", host, readerID, name)
		}
		f.runVolease(0, "ready", "status", "--config", f.getPath("hosts", host, "lookup.yaml"))
	}
	f.requireOnlyKey(2, "../cluster/reader.yaml")
}

// A rollback leaves s1 with the members' keyring in use, and with its former credential. s2 has the keyring and
// the configuration of a retired acceptor.
func TestKeyRotationUpdatesKeyringBesideUnusedCredential(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "servers=s1 s2")
	f.runScript(`cp cluster/server.yaml cluster/keyring.yaml hosts/s1
		cp cluster/keyring.yaml hosts/s2
		sed 's/^name:.*/name: retired/' hosts/p0r0/acceptor.yaml >hosts/s2/acceptor.yaml`)
	f.runBlock(rotationSection, 0, "servers=s1 s2")
	f.runVolease(0, "ready", "status", "--config=hosts/s1/server.yaml")
	f.runVolease(0, "ready", "status", "--config=hosts/s1/server.yaml", "--keyring-file=hosts/s1/credential.yaml")
	if f.loadKeyring("hosts", "s2", "keyring.yaml").FindHighestID() != 1 {
		t.Error("s2 got the members' new key, expected only its credential")
	}
}

func TestKeyRotationOmitsRetiredAcceptorOfOutdatedTopology(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{4})
	f.runScript("cp topology.yaml previous.yaml")
	f.prepareChange("", "p0r3")
	f.runBlock(changeSection, 2)
	// Bug 1225. This topology also describes an acceptor that is about to join again.
	f.runScript("mv topology.yaml current.yaml; cp previous.yaml topology.yaml")
	f.runVolease(1, "no key was changed: p0r3 has only the acceptor p0r3", "key", "rotate", "p0r0", "p0r1", "p0r2", "p0r3")
	f.runScript("cp current.yaml topology.yaml")
	f.runVolease(0, "", "key", "rotate", "p0r0", "p0r1", "p0r2", "p0r3")
	if highestID := f.loadKeyring("hosts", "p0r3", "keyring.yaml").FindHighestID(); highestID != 1 {
		t.Errorf("the highest key ID of the retired acceptor is %d, expected 1", highestID)
	}
}

// Bugs 1001 and 1005.
func TestKeyRotationIncludesAcceptorThatIsAboutToJoin(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runScript("cp topology.yaml previous.yaml")
	f.prepareChange("p0r3", "")
	f.runScript("mv topology.yaml current.yaml; cp previous.yaml topology.yaml")
	f.runVolease(1, "p0r3 has only the acceptor p0r3", "key", "rotate", "p0r0", "p0r1", "p0r2", "p0r3")
	f.runScript("cp current.yaml topology.yaml")
	f.runBlock(rotationSection, 0, "acceptors=p0r0 p0r1 p0r2 p0r3")
	if keys := f.loadKeyring("hosts", "p0r3", "keyring.yaml"); keys.PrimaryID != 2 || len(keys.Keys) != 1 {
		t.Errorf("p0r3 has %d keys with the primary ID %d, expected only key 2", len(keys.Keys), keys.PrimaryID)
	}
}

func TestKeyRotationChangesNothingAfterUnusableHost(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), []int{3})
	f.runScript(`volease cluster init topology.yaml --dir cluster
		volease hosts deploy server s1 unreadable empty foreign forged
		rm hosts/unreadable/credential.yaml; mkdir hosts/unreadable/credential.yaml
		: >hosts/empty/credential.yaml`)
	requireNoError(t, keyring.Generate(placement.ClusterID{1}).Save(f.getPath("hosts", "foreign", "credential.yaml")))
	// A server claims to have the members' keyring.
	forged := f.loadKeyring("hosts", "forged", "credential.yaml")
	forged.ServerName = ""
	requireNoError(t, forged.Save(f.getPath("hosts", "forged", "credential.yaml")))

	expected := f.readYAMLFiles()
	for host, expectedOutput := range map[string]string{
		"reimaged": "has no readable keyring", "unreadable": "unreadable/credential.yaml", "empty": "empty/credential.yaml",
		"foreign": "no key in common", "forged": "no key in common",
	} {
		f.runVolease(1, expectedOutput, "key", "rotate", "s1", host)
		if !maps.Equal(f.readYAMLFiles(), expected) {
			t.Fatalf("the rotation with the host %q has changed a file", host)
		}
	}
}

// A lost admin host has made key 2 the primary key of p0r0 and s1, and has given p0r1 a full keyring. The rebuilt
// admin host has only key 1, and its first rotation is killed.
func TestKeyRotationFollowsInterruptedRotations(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	keyFiles := []string{"p0r0/keyring.yaml", "p0r1/keyring.yaml", "p0r2/keyring.yaml", "s1/credential.yaml", "s2/credential.yaml", "v1/reader.yaml"}
	f.runScript(`cp cluster/keyring.yaml backup.yaml
		volease key add
		for host in $acceptors; do cp cluster/keyring.yaml hosts/$host; done
		volease hosts deploy server s2; volease hosts deploy lookup v1
		for _ in 3 4 5 6 7 8; do volease key add --config= --keyring-file hosts/p0r1/keyring.yaml; done
		volease key use 2
		cp cluster/keyring.yaml hosts/p0r0; volease hosts deploy server s1
		cp backup.yaml cluster/keyring.yaml`)
	f.runVolease(1, "the admin host's keyring is outdated", "hosts", "deploy", "server", "s1")
	f.restartAcceptors("p0r0", "p0r1", "p0r2")
	f.requireHealthy()
	l := f.startLoad("p0/r0")

	interrupted := f.startVolease("key", "rotate", "p0r0", "p0r1", "p0r2", "s1", "s2", "v1")
	interrupted.WaitForOutput("accept key 9", commandTimeout)
	interrupted.Kill()
	f.runBlock(rotationSection, 0)
	f.requireOnlyKey(10, keyFiles...)
	l.requireNoLeaseLost()
}

func TestKeyRotationCutsOffOmittedNodeOnlyIfForced(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	l := f.startLoad("p0/r0")
	rotate := func(expectedCode int, expectedOutput, arguments string) {
		f.runVolease(expectedCode, expectedOutput, strings.Fields("key rotate --wait 0s "+arguments)...)
	}
	rotate(1, "the acceptors p0r2 do not accept the new key; list their hosts, and read their logs\nno listed host has the credential of the servers s2",
		"p0r0 p0r1 s1 v1")
	if id := f.loadKeyring("hosts", "s1", "credential.yaml").PrimaryID; id != 1 {
		t.Fatalf("s1 sends with key %d, which other nodes lack", id)
	}
	rotate(1, "still sends with an old key", "p0r0 p0r1 p0r2 s1 s2")
	l.requireNoLeaseLost() // This includes a lookup by v1.

	f.killAcceptors("p0r2")
	rotate(1, "p0r2 did not answer, and still have old keys", "--force --wait 1m p0r0 p0r1 s1 s2")
	f.requireOnlyKey(4, "p0r0/keyring.yaml", "s2/credential.yaml")
	f.runVolease(1, "reject", "status", "--config=hosts/v1/lookup.yaml")
	f.runScript("volease hosts deploy acceptor p0r2; volease hosts deploy lookup v1")
	f.runVolease(0, "3 of 3 ready", "status", "--wait", "1m", "--config=hosts/v1/lookup.yaml")
}

// Bug 984.
func TestKeyRotationFindsOmittedServerWithMembersKeyring(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runScript(`for host in s1 s2; do cp cluster/keyring.yaml hosts/$host/credential.yaml; done`)
	l := f.startLoad("p0/r0")
	f.runVolease(1, "the servers s2 do not accept the new key", "key", "rotate", "--wait", "0s", "p0r0", "p0r1", "p0r2", "s1", "v1")
	if id := f.loadKeyring("hosts", "v1", "reader.yaml").PrimaryID; id != 1 {
		t.Fatalf("v1 sends with key %d, which s2 lacks", id)
	}
	f.runVolease(0, "", "key", "rotate", "p0r0", "p0r1", "p0r2", "s1", "s2", "v1")
	l.requireNoLeaseLost()
}

// Bug 1130. The process of s2 reads a file that the rotation does not edit, as it would through a bind mount.
func TestKeyRotationFindsListedServerWithStaleKeyFile(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	l := f.startLoad("p0/r0")
	f.runScript(`mkdir hosts/copy; cp hosts/s2/credential.yaml hosts/copy`)
	f.runVolease(1, "the servers s2 do not accept the new key", "key", "rotate", "--wait", "0s", "p0r0", "p0r1", "p0r2", "s1", "copy", "v1")
	// Bug 1222. The error does not name the omitted s1.
	f.runVolease(1, "the servers s2 do not accept the new key", "key", "rotate", "--force", "--wait", "0s", "p0r0", "p0r1", "p0r2", "copy", "v1")
	if id := f.loadKeyring("hosts", "v1", "reader.yaml").PrimaryID; id != 1 {
		t.Fatalf("v1 sends with key %d, which s2 lacks", id)
	}
	l.requireNoLeaseLost()
}

// Bug 1350. The host "copy" is not listed, and its process has the name of the listed s2.
func TestForcedKeyRotationRevokesCopyOfListedCredential(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	l := f.startLoad("p0/r0")
	f.runScript(`cp -r hosts/s2 hosts/copy; sed -i s,hosts/s2,hosts/copy, hosts/copy/server.yaml`)
	server := f.openClient("s2", "../copy/server.yaml", "p0/r0", nil)
	id, err := server.GenerateVolumeID("volume", []string{"p0/r0"})
	requireNoError(t, err)
	lease, err := server.Acquire(t.Context(), id)
	requireNoError(t, err)
	hosts := []string{"p0r0", "p0r1", "p0r2", "s1", "s2", "v1"}
	f.runVolease(1, "the servers s2 do not accept the new key", append([]string{"key", "rotate", "--wait", "0s"}, hosts...)...)
	f.runVolease(0, "", append([]string{"key", "rotate", "--force"}, hosts...)...)
	select {
	case <-lease.Done():
	case <-time.After(commandTimeout):
		t.Fatal("the process with the revoked copy keeps its lease")
	}
	l.requireNoLeaseLost()
}

// The process of s2 reads a members' keyring that the rotation does not edit, and the listed host "copy" has the edited one.
func TestForcedKeyRotationFindsListedServerWithStaleMembersKeyring(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runScript(`mkdir hosts/copy; for host in s2 copy; do cp cluster/keyring.yaml hosts/$host/credential.yaml; done`)
	server := f.openClient("s2", "server.yaml", "p0/r0", nil)
	id, err := server.GenerateVolumeID("volume", []string{"p0/r0"})
	requireNoError(t, err)
	lease, err := server.Acquire(t.Context(), id)
	requireNoError(t, err)
	code := f.startVolease("key", "rotate", "--force", "--wait", "0s", "p0r0", "p0r1", "p0r2", "copy").WaitForExit(commandTimeout)
	select {
	case <-lease.Done():
		err = fmt.Errorf("the rotation exited with code %d, and the lease of a listed server has ended: %w", code, lease.Err())
	case <-time.After(2 * testTiming.LeaseDuration):
	}
	testenv.ExpectFailure(t, 1321, err)
}

// Seven refused attempts have filled the files of the listed hosts. v1 still sends with key 1.
func TestKeyRotationWithFullFilesKeepsKeyOfOmittedNode(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.fillKeyFiles()
	l := f.startLoad("p0/r0")
	f.runVolease(1, "still sends with an old key", "key", "rotate", "--wait", "0s", "p0r0", "p0r1", "p0r2", "s1", "s2")
	l.requireNoLeaseLost() // This includes a lookup by v1.
}

func (f *fleet) fillKeyFiles() {
	f.runScript(`for _ in 2 3 4 5 6 7 8; do volease key add; done
		volease key use 8
		volease key reader lookup --out cluster/reader.yaml
		for host in $acceptors; do cp cluster/keyring.yaml hosts/$host; done
		volease hosts deploy server s1 s2`)
	f.restartAcceptors("p0r0", "p0r1", "p0r2")
	f.requireHealthy()
}

func TestForcedKeyRotationRevokesRunningAcceptor(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runVolease(1, "p0r2 did not answer, and still have old keys", "key", "rotate", "--force", "p0r0", "p0r1", "s1", "s2", "v1")
	f.requireOnlyKey(2, "p0r0/keyring.yaml", "p0r1/keyring.yaml")
}

func TestForcedKeyRotationWithFullFilesRevokesRunningAcceptor(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.fillKeyFiles()
	f.runVolease(1, "p0r2 did not answer, and still have old keys", "key", "rotate", "--force", "p0r0", "p0r1", "s1", "s2", "v1")
	f.requireOnlyKey(9, "p0r0/keyring.yaml", "p0r1/keyring.yaml")
}

// Bug 1221. p0r1 answers with an empty state directory, so the cell needs the omitted p0r2.
func TestForcedKeyRotationCountsOnlyVotingAcceptors(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.controlService("stop", adminHost) // The controller would enrol the new directory.
	f.killAcceptors("p0r1")
	f.runScript("rm -r hosts/p0r1/state")
	f.startServices("p0r1")
	f.runVolease(1, "no majority of cell 0 answers with the new key and votes", "key", "rotate", "--force", "--wait", "0s", "p0r0", "p0r1", "s1", "s2", "v1")
	if id := f.loadKeyring("hosts", "s1", "credential.yaml").PrimaryID; id != 1 {
		t.Fatalf("s1 sends with key %d, which p0r2 lacks", id)
	}
}
