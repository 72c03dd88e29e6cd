package cli

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestRejectedServerCredentialNamesWireFormat(t *testing.T) {
	var topology placement.Topology
	for index := range 3 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Location: fmt.Sprint("r", index), Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.0.%d:7400", index+1)),
		})
	}
	m, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	survey := control.Survey{
		Map:      m,
		Statuses: []control.Result[control.Status]{{}, {Err: control.ErrUnauthenticated}, {Err: control.ErrUnauthenticated}},
	}
	for serverName, expected := range map[string]bool{"": false, "s1": true} {
		view := clusterView{client: control.Client{Keyring: &keyring.Keyring{ServerName: serverName}}}
		if err := view.checkKey(survey); err == nil || strings.Contains(err.Error(), "wire format 1") != expected {
			t.Errorf("server name %q: error is %v, expected it to name the wire format: %t", serverName, err, expected)
		}
	}
}
