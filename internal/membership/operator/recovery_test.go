package operator

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Bug 972.
func TestRecoveryWithoutSurvivorNeedsFreshReport(t *testing.T) {
	m := &placement.Map{Version: 2}
	before := control.Status{Incarnation: 1, MapVersion: 2, ChainStatus: control.ChainStatus{VersionReportCount: 5}}
	for name, test := range map[string]struct {
		edit     func(*control.Status)
		expected error
	}{
		"a fresh report":       {func(*control.Status) {}, nil},
		"only earlier reports": {func(status *control.Status) { status.VersionReportCount = 5 }, ErrUnconfirmedMap},
		"a session":            {func(status *control.Status) { status.VersionReportCount, status.OwnerCount = 5, 1 }, nil},
		"a session of another chain": {func(status *control.Status) {
			status.VersionReportCount, status.OwnerCount, status.UnknownMaps = 5, 1, []control.UnknownMap{{Version: 2, IsForked: true}}
		}, ErrUnconfirmedMap},
		"a later version": {func(status *control.Status) { status.RequesterMap.Version = 3 }, ErrOutdatedMap},
		"a restart":       {func(status *control.Status) { status.Incarnation++ }, errWaiting},
		"a fetched map":   {func(status *control.Status) { status.MapVersion++ }, errWaiting},
	} {
		after := before
		after.VersionReportCount++
		test.edit(&after)
		if err := checkServerReports(m, false, []control.Status{before}, []control.Status{after}); !errors.Is(err, test.expected) {
			t.Errorf("after %s, the error is %v, expected %v", name, err, test.expected)
		}
	}
}
