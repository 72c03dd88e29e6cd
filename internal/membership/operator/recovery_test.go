package operator

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Bug 972.
func TestRecoveryWithoutSurvivorNeedsFreshReport(t *testing.T) {
	m, voters := &placement.Map{Version: 2}, []placement.Acceptor{{ID: 1}}
	before := control.Status{Incarnation: 1, MapVersion: 2, ChainStatus: control.ChainStatus{VersionReportCount: 5}}
	for name, test := range map[string]struct {
		edit     func(*control.Status)
		expected error
	}{
		"a fresh report":       {func(*control.Status) {}, nil},
		"only earlier reports": {func(status *control.Status) { status.VersionReportCount = 5 }, ErrUnconfirmedMap},
		"a later version":      {func(status *control.Status) { status.RequesterMap.Version = 3 }, ErrOutdatedMap},
		"a restart":            {func(status *control.Status) { status.Incarnation++ }, errWaiting},
		"a fetched map":        {func(status *control.Status) { status.MapVersion++ }, errWaiting},
	} {
		after := before
		after.VersionReportCount++
		test.edit(&after)
		if err := checkServerReports(m, voters, []control.Status{before}, []control.Status{after}); !errors.Is(err, test.expected) {
			t.Errorf("after %s, the error is %v, expected %v", name, err, test.expected)
		}
	}
}
