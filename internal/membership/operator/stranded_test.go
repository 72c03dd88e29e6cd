package operator

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// The call to member 1 fails, and member 2 has a build without a census.
func TestSurveyLeavesOutFailedCensus(t *testing.T) {
	var clusterID placement.ClusterID
	keys := keyring.Generate(clusterID)
	failDial := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") }
	e := &environment{ctx: t.Context(), client: control.Client{Keyring: keys, DialContext: failDial}, lacksCensus: map[placement.MemberID]bool{2: true}}
	censuses := monitoringEnvironment{e}.SurveyServers([]placement.Acceptor{{ID: 1, Address: netip.MustParseAddrPort("127.0.0.1:1")}, {ID: 2}})
	if _, found := censuses[2]; !found || len(censuses) != 1 {
		t.Errorf("SurveyServers returned %v, expected only an empty census of member 2", censuses)
	}
}
