package control

import (
	"context"
	"net/http"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// oldFormatBackend reports StateReady without a WireFormat, like a build of wire format 1.
type oldFormatBackend struct{ *fakeBackend }

func (b oldFormatBackend) GetControlStatus(ctx context.Context) (Status, error) {
	status, err := b.fakeBackend.GetControlStatus(ctx)
	status.State = StateReady
	return status, err
}

func TestMajorityNeedsOneWireFormat(t *testing.T) {
	cluster := newTestCluster(t)
	backend := oldFormatBackend{&fakeBackend{keys: cluster.client.Keyring, member: placement.Acceptor{ID: 1, Name: "acceptor"}}}
	member := cluster.startServer(t, 1, func(http.Handler) http.Handler { return NewHandler(backend, cluster.client.PublicKey) }).member
	oldStatus, err := cluster.client.ProbeStatus(t.Context(), member)
	requireNoError(t, err)
	for _, test := range []struct {
		oldCount, unreachableCount, expectedSpareCount int
		isLastAtRisk                                   bool
	}{
		{1, 0, 1, false},
		{2, 0, 0, true},
		{2, 1, -1, true},
		{3, 0, 0, true},
		{5, 0, 2, true},
	} {
		survey := buildFleetSurvey(make([]Result[Census], 5)...)
		for index := range test.oldCount {
			survey.Statuses[index].Value.State = oldStatus.State
		}
		for index := range test.unreachableCount {
			survey.Statuses[test.oldCount+index].Err = context.DeadlineExceeded
		}
		health := survey.ComputeHealth()
		spareCount, isAtRisk := health.CountSpareMembers(0), len(health.ListCellsAtRisk([]placement.MemberID{5})) > 0
		if spareCount != test.expectedSpareCount || isAtRisk != test.isLastAtRisk || !health.IsDegraded(0) {
			t.Errorf("%+v: spare count %d, at risk %t, degraded %t", test, spareCount, isAtRisk, health.IsDegraded(0))
		}
	}
}
