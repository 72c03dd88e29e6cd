package statuspage

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
)

type searchView struct {
	Query string
	// Volume is nil unless Query is a volume ID of the cluster.
	Volume *volumeView
}

type volumeView struct {
	Name, Home  string
	Cell        placement.CellID
	Severity    severity
	Explanation string
	Members     []diagnosis.Member
}

// buildVolumeView returns an error if query is not a volume ID of the cluster.
func (h *Handler) buildVolumeView(ctx context.Context, survey control.Survey, query string) (*volumeView, error) {
	id, err := placement.ParseVolumeID(query)
	if err != nil {
		return nil, err
	}
	volume, err := survey.Map.Locate(id)
	if err != nil {
		return nil, err
	}
	cell := survey.Map.Cells[volume.Cell]
	members := diagnosis.WaitForFirstRenewal(ctx, cell, survey.Map.Timing.RenewInterval+diagnosis.RenewalSlack, func() []diagnosis.Member {
		h.searchMutex.Lock()
		defer h.searchMutex.Unlock()
		return diagnosis.CollectRecords(ctx, h.source, survey, cell, id)
	})
	result, explanation := diagnosis.DiagnoseVolume(cell, members, diagnosis.FindRenewedRecord(cell, members), control.Record{})
	view := &volumeView{Name: id.Name(), Home: survey.Map.GetHome(volume.Cell).String(), Cell: volume.Cell, Explanation: explanation, Members: members}
	if result != diagnosis.Held {
		view.Severity = severityError
	}
	return view, nil
}
