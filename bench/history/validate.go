package history

import (
	"errors"
	"fmt"
	"slices"
)

// Validate checks that every index in the history is in range. VisitLookupBatch does the
// same for lookups.
func (h *History) Validate() error {
	if len(h.Manifest.Hosts) > MaxHostCount || len(h.Volumes) > MaxVolumeCount {
		return fmt.Errorf("the history exceeds %d hosts or %d volumes", MaxHostCount, MaxVolumeCount)
	}
	v := validator{history: h}
	for index := range h.Terms {
		v.checkHosts("term", h.Terms[index].Host)
		v.checkVolumes("term", h.Terms[index].Volume)
	}
	for _, suspension := range h.Suspensions {
		v.checkHosts("suspension", suspension.Host)
		v.checkVolumes("suspension", suspension.Volume)
	}
	for _, change := range h.Candidacies {
		v.checkHosts("candidacy", change.Host)
		v.checkVolumes("candidacy", change.Volume)
	}
	for _, state := range h.CopyStates {
		v.checkHosts("copy state", state.Host, state.Peer)
		v.checkVolumes("copy state", state.Volume)
	}
	for _, process := range h.Processes {
		v.checkHosts("process", process.Host)
		v.checkIndex("process", "role", int(process.Role), RoleCount)
	}
	for _, usage := range h.Usage {
		v.checkHosts("usage record", usage.Host)
		v.checkIndex("usage record", "role", int(usage.Role), RoleCount)
	}
	for _, change := range h.Cells {
		v.checkIndex("cell change", "cell", int(change.Cell), MaxCellCount)
		v.checkHosts("cell change", slices.Concat(change.Members, change.NextMembers)...)
		v.checkVolumes("cell change", change.MovedVolumes...)
	}
	for index := range h.Faults {
		fault := &h.Faults[index]
		v.checkHosts("fault", slices.Concat(fault.Hosts, fault.From, fault.To, slices.Concat(fault.Sides...))...)
	}
	for _, checkpoint := range h.Checkpoints {
		v.checkVolumes("checkpoint", checkpoint.Volumes...)
	}
	for _, machine := range h.HostMachines {
		v.checkIndex("host", "machine", int(machine), len(h.Machines))
	}
	if h.End < 0 {
		return errors.New("the run ends before time 0")
	}
	return v.err
}

// validator keeps the first error.
type validator struct {
	history *History
	err     error
}

func (v *validator) checkIndex(record, field string, index, count int) {
	if v.err == nil && (index < 0 || index >= count) {
		v.err = fmt.Errorf("a %s names %s %d, but only %d are declared", record, field, index, count)
	}
}

func (v *validator) checkHosts(record string, hosts ...HostID) {
	for _, host := range hosts {
		v.checkIndex(record, "host", int(host), len(v.history.Manifest.Hosts))
	}
}

func (v *validator) checkVolumes(record string, volumes ...VolumeIndex) {
	for _, volume := range volumes {
		v.checkIndex(record, "volume", int(volume), len(v.history.Volumes))
	}
}
