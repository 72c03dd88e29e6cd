package runbooks

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// commitVersionWithKey commits an unchanged map that the key in keyFile signs, without pushing it.
func (f *fleet) commitVersionWithKey(keyFile string) {
	key, err := keyring.LoadSigningKey(f.getPath(keyFile))
	requireNoError(f.t, err)
	cluster, err := bootstrap.OpenCluster(f.t.Context(), f.getPath("cluster"))
	requireNoError(f.t, err)
	defer cluster.Close()
	head, err := cluster.Operator.LoadMap(f.t.Context())
	requireNoError(f.t, err)
	next, err := head.DeriveNext(func(*placement.Map) {})
	requireNoError(f.t, err)
	requireNoError(f.t, cluster.Operator.Store.Swap(f.t.Context(), placement.SignMap(head, cluster.Operator.SigningKey), placement.SignMap(next, key)))
}

func TestMapCommandVerifiesPreviousSignerWithClusterPublicKey(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.controlService("disable", adminHost)
	oldKey := f.loadPublicKey()
	newKey := strings.TrimSpace(testenv.RunCommand(t, commandTimeout, f.newCommand(f.binary, "signing-key", "create", "new.key")))
	for _, acceptor := range f.topology.Acceptors {
		path := []string{"hosts", acceptor.Name, "acceptor.yaml"}
		f.writeFile(strings.ReplaceAll(f.readFile(path...), oldKey, oldKey+","+newKey), path...)
		f.restartAcceptors(acceptor.Name)
	}
	f.runVolease(0, "", "status", "--wait", "1m")
	f.killAcceptors("p0r1", "p0r2")
	f.commitVersionWithKey("new.key")
	settings := f.readFile("cluster", "admin.yaml")
	f.writeFile(strings.ReplaceAll(settings, oldKey, newKey), "cluster", "admin.yaml")
	f.runVolease(2, "has other keys than this host", "map", "push", "--signing-key-file", "new.key")
	f.writeFile(strings.ReplaceAll(settings, oldKey, oldKey+","+newKey), "cluster", "admin.yaml")
	f.runVolease(1, "Version 2 is stored on 1 of 3", "map", "push", "--signing-key-file", "new.key")
}
