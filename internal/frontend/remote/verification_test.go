package remote

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Bug 1221. The rotation omits a2. The holders may not have renewed with the refilling a1 yet.
func TestForcedRotationNeedsReadyMajority(t *testing.T) {
	var topology placement.Topology
	for index := range 3 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Location: fmt.Sprint("r", index), Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.1.%d:7400", index+1)),
		})
	}
	m, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	file := KeyFile{Keys: keyring.Generate(m.ClusterID), Users: []User{{AcceptorName: "a0"}, {AcceptorName: "a1"}}}
	run := RotationRun{Rotation: &Rotation{fleet: Fleet{Hosts: []string{"host"}}, keyFiles: [][]KeyFile{{file}}}, IsForced: true}
	for state, expectedError := range map[control.State]string{control.StateReady: "<nil>", control.StateRefilling: "without the acceptors a2"} {
		survey := control.Survey{Map: m}
		for _, acceptor := range m.Acceptors {
			survey.Statuses = append(survey.Statuses, map[string]control.Result[control.Status]{
				"a0": {Value: control.Status{ID: acceptor.ID, MapVersion: m.Version, State: control.StateReady}},
				"a1": {Value: control.Status{ID: acceptor.ID, MapVersion: m.Version, State: state, RefillLeft: time.Second}},
				"a2": {Err: control.ErrKeyRejected},
			}[acceptor.Name])
		}
		if err := run.checkKeyIsAccepted(t.Context(), survey, time.Time{}); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("with a1 in the state %s, checkKeyIsAccepted = %v, expected %s", state, err, expectedError)
		}
	}
}
