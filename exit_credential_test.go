package volease

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestExitReportNeedsCredentialOfLastOwner(t *testing.T) {
	members := keyring.Generate(placement.ClusterID{1})
	own, _ := members.DeriveServer("own")
	other, _ := members.DeriveServer("other")
	exited := []paxoslease.Owner{wire.BindOwner(paxoslease.Owner{1}, other), wire.BindOwner(paxoslease.Owner{2}, own)}
	for keys, isPermitted := range map[*keyring.Keyring]bool{members: true, own: true, other: false} {
		if err := checkExitCredential(keys, exited); (err == nil) != isPermitted {
			t.Errorf("with the credential of %q the error is %v, expected nil: %t", keys.ServerName, err, isPermitted)
		}
	}
}
