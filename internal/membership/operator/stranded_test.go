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

func TestSurveyLeavesOutFailedCensus(t *testing.T) {
	var clusterID placement.ClusterID
	keys := keyring.Generate(clusterID)
	failDial := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") }
	e := &environment{ctx: t.Context(), client: control.Client{Keyring: keys, DialContext: failDial}}
	censuses := monitoringEnvironment{e}.SurveyServers([]placement.Acceptor{{ID: 1, Address: netip.MustParseAddrPort("127.0.0.1:1")}})
	if len(censuses) != 0 {
		t.Errorf("SurveyServers returned %v, expected no census", censuses)
	}
}
