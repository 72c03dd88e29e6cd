package inventory

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// State is what a check has found out about a volume.
type State uint8

// The values of State.
const (
	StateHeld        State = iota // a majority of the cell gets a holder's renewals, or a holder has confirmed a lookup
	StateFree                     // a voting majority has answered, and no member has a live record
	StateUnconfirmed              // some member has a live record, but no holder has confirmed a lookup
	StateNoMajority               // no holder is known, and no voting majority has answered this host
	StateInUse                    // only for deletions: the volume has a holder or a standby
)

func (s State) String() string {
	return [...]string{"held", "free", "unconfirmed", "no_majority", "in_use"}[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Finding is the state of one volume.
type Finding struct {
	ID    placement.VolumeID
	State State
}

// Summary counts the volumes of an inventory by the result of a check.
type Summary struct {
	Path        string `json:"file"`
	VolumeCount int    `json:"volume_count"`
	// WithoutPrimaryCount counts StateFree and StateUnconfirmed, and UncheckedCount StateNoMajority.
	WithoutPrimaryCount int `json:"without_primary_count"`
	UncheckedCount      int `json:"unchecked_count"`
}

// Describe returns the text that follows "Volumes without a primary: ".
func (s Summary) Describe() string {
	if s.UncheckedCount == 0 {
		return fmt.Sprintf("%d of %d in %s", s.WithoutPrimaryCount, s.VolumeCount, s.Path)
	}
	unchecked := fmt.Sprintf("not checked for %d of %d in %s, because no voting majority of their cells has answered", s.UncheckedCount, s.VolumeCount, s.Path)
	if s.UncheckedCount == s.VolumeCount {
		return unchecked
	}
	return fmt.Sprintf("%d, and %s", s.WithoutPrimaryCount, unchecked)
}

// Report is the result of a check.
type Report struct {
	Summary
	// Findings has the volumes without a confirmed holder, in the order of the file.
	Findings []Finding
	// AcceptorErr is the failure of some acceptor, or nil. It may explain UncheckedCount.
	AcceptorErr error
}

// LookupFunc is volease.Client.LookupBatch.
type LookupFunc func(context.Context, []placement.VolumeID) ([]volease.Holder, error)

// hasRecordBit extends the memberSet of the members that get a volume's renewals. It is set if any member has a live record.
const hasRecordBit = 1 << 31

// CheckVolumes finds the volumes without a primary in the inventory at path. It compares the inventory with the keys
// of the acceptors' live records, and looks up only the volumes that have some record, but no renewals at a majority.
func (c *Cluster) CheckVolumes(ctx context.Context, path string, lookUpBatch LookupFunc) (Report, error) {
	file := File{path, c.Map}
	if err := file.checkExists(); err != nil {
		return Report{}, err
	}
	var volumes volumeIndex
	var results []control.Result[answer[control.LiveKeys]]
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		results, err = callAcceptors(taskContext, c, func(member placement.Acceptor) (control.LiveKeys, error) {
			return c.Client.ListLiveKeys(taskContext, member)
		})
		return err
	})
	tasks.Go(func() error {
		ids, err := file.ListIDs(taskContext)
		if err == nil {
			volumes, err = newVolumeIndex(file.Map, ids)
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return Report{}, err
	}
	states := volumes.compareKeys(c.Map, results)
	if err := volumes.confirmHolders(ctx, states, lookUpBatch); err != nil {
		return Report{}, err
	}
	report := volumes.buildReport(states, findQuorums(c.Map, results))
	report.Path, report.AcceptorErr = path, findFailure(c.Map, results)
	return report, nil
}

// compareKeys returns StateHeld, StateFree or StateUnconfirmed for each volume.
func (v volumeIndex) compareKeys(m *placement.Map, results []control.Result[answer[control.LiveKeys]]) []State {
	evidence := make([]atomic.Uint32, len(v.ids))
	control.CallEach(results, func(result control.Result[answer[control.LiveKeys]]) (struct{}, error) {
		for key, isRenewed := range result.Value.value.All() {
			if index, isListed := v.indexes[key]; isListed && isRenewed {
				evidence[index].Or(hasRecordBit | result.Value.votes[v.refs[index].Cell])
			} else if isListed {
				evidence[index].Or(hasRecordBit)
			}
		}
		return struct{}{}, nil
	})
	states := make([]State, len(v.ids))
	for index, ref := range v.refs {
		if members := evidence[index].Load(); members == 0 {
			states[index] = StateFree
		} else if !hasQuorum(&m.Cells[ref.Cell], members) {
			states[index] = StateUnconfirmed
		}
	}
	return states
}

// confirmHolders looks up the volumes with StateUnconfirmed, and sets StateHeld for those whose holder answers.
func (v volumeIndex) confirmHolders(ctx context.Context, states []State, lookUpBatch LookupFunc) error {
	var ids []placement.VolumeID
	for index, state := range states {
		if state == StateUnconfirmed {
			ids = append(ids, v.ids[index])
		}
	}
	for batch := range slices.Chunk(ids, volease.MaxLookupBatch) {
		holders, err := lookUpBatch(ctx, batch)
		if err != nil {
			return err
		}
		for index, holder := range holders {
			if holder.Server != "" {
				states[v.indexes[placement.GetVolumeKey(batch[index])]] = StateHeld
			}
		}
	}
	return nil
}

func (v volumeIndex) buildReport(states []State, quorums []bool) Report {
	report := Report{Summary: Summary{VolumeCount: len(v.ids)}}
	for index, state := range states {
		switch {
		case state == StateHeld:
			continue
		case quorums[v.refs[index].Cell]:
			report.WithoutPrimaryCount++
		default:
			state = StateNoMajority
			report.UncheckedCount++
		}
		report.Findings = append(report.Findings, Finding{v.ids[index], state})
	}
	return report
}
