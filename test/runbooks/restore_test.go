package runbooks

import (
	"os"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const restoreSection = "Restoring the map store"

// restoreStore follows the runbook. storeBlock is the index of the block for the kind of store.
func (f *fleet) restoreStore(storeBlock int, variables ...string) {
	f.t.Helper()
	acceptor := f.topology.Acceptors[0]
	for _, index := range []int{0, 1, storeBlock, 4} {
		f.runBlock(restoreSection, index, append(variables, "running="+acceptor.Address.String(), "newest="+acceptor.Name)...)
	}
}

func (f *fleet) writeFile(content string, elements ...string) {
	requireNoError(f.t, os.WriteFile(f.getPath(elements...), []byte(content), 0o600))
}

// replaceAllAcceptors replaces the three acceptors of a fleet, and stops them.
func (f *fleet) replaceAllAcceptors() {
	f.prepareChange("p0r3 p0r4 p0r5", "p0r0 p0r1 p0r2")
	f.finishChange("p0r0 p0r1 p0r2")
}

// The backup predates the replacement of all acceptors, so none that it lists can contradict it.
func TestRestoredFileStoreStartsNoSecondChain(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	backup := map[string]string{}
	for _, name := range []string{"map.store", "map.store.origin", "cluster.map"} {
		backup[name] = f.readFile("cluster", name)
	}
	f.replaceAllAcceptors()
	forced := []string{"map", "apply", "--off", "p0r0,p0r1,p0r2", "--force", "restored.yaml"}
	current := f.topology
	f.topology.Acceptors = nil
	f.addAcceptors("p0r6", "p0r7", "p0r8")
	f.runBlock(changeSection, 1, "new_acceptors=p0r6 p0r7 p0r8")
	f.writeFile(f.readFile("topology.yaml"), "restored.yaml")
	f.topology = current
	f.saveTopology()

	f.writeFile(backup["map.store"], "cluster", "map.store")
	f.runVolease(1, "has a version 4 that the map store, at version 1, never committed", forced...)
	for name, content := range backup {
		f.writeFile(content, "cluster", name)
	}
	f.runVolease(1, "was copied or restored", forced...)
	requireNoError(t, os.Remove(f.getPath("cluster", "map.store.origin")))
	f.runVolease(1, "no member of version 1 does", forced...)
	f.runVolease(1, "never committed", append(forced, "--store-is-current", "--config", f.writeConfigWithCurrentSeeds())...)

	f.restoreStore(2)
	f.finishChange("")
	f.runVolease(0, "map version 4: ok", "status", "--wait", "1m")
}

func (f *fleet) writeConfigWithCurrentSeeds() string {
	settings := strings.Replace(f.readFile("cluster", "admin.yaml"), "acceptors:\n", "acceptors:\n  - "+f.topology.Acceptors[0].Address.String()+"\n", 1)
	f.writeFile(settings, "cluster", "seeds.yaml")
	return f.getPath("cluster", "seeds.yaml")
}

func TestSigningKeyUseAcceptsStoreIsCurrent(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.killAcceptors("p0r1", "p0r2")
	f.writeFile("identity of another file", "cluster", "map.store.origin")
	use := []string{"signing-key", "use", "--off", "p0r1,p0r2"}
	f.runVolease(1, "was copied or restored", use...)
	f.runVolease(1, "The map is signed", append(use, "--store-is-current")...)
}

// The acceptors confirm the store's version 2, and only a file has version 3.
func TestExportKeepsLaterVersion(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runVolease(0, "", "key", "deny", "s9")
	f.runVolease(0, "version 2", "map", "export", "cluster/cluster.map")
	signingKey, err := keyring.LoadSigningKey(f.getPath("cluster", "signing.key"))
	requireNoError(t, err)
	exported, err := placement.LoadMap(f.getPath("cluster", "cluster.map"), placement.DerivePublicKey(signingKey))
	requireNoError(t, err)
	later, err := exported.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	document := string(placement.SignMap(later, signingKey))
	const refusal = "has a version 3 that the map store, at version 2, never committed"
	for _, name := range []string{"other.map", "cluster.map"} {
		f.writeFile(document, "cluster", name)
		f.runVolease(1, refusal, "map", "export", "cluster/"+name)
		if f.readFile("cluster", name) != document {
			t.Fatalf("the refused export has changed %s", name)
		}
	}
	f.runVolease(1, refusal, "map", "export", "cluster/new.map")
}

// map_file has a version 2 of the discarded chain, and the acceptors have another.
func TestRepairOfTwoChainsReplacesMapFile(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	signingKey, err := keyring.LoadSigningKey(f.getPath("cluster", "signing.key"))
	requireNoError(t, err)
	first, err := placement.LoadMap(f.getPath("cluster", "cluster.map"), placement.DerivePublicKey(signingKey))
	requireNoError(t, err)
	discarded, err := first.DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	f.runVolease(0, "", "key", "deny", "s8")
	f.writeFile(string(placement.SignMap(discarded, signingKey)), "cluster", "cluster.map")
	f.runVolease(1, "from a discarded chain", "map", "export", "cluster/cluster.map")

	f.runBlock(restoreSection, 6)
	f.restoreStore(2)
	f.finishChange("")
	f.runVolease(0, "Version 3", "key", "deny", "s9")
}
