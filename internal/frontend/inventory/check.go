package inventory

import (
	"context"
	"slices"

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
	StateOverdue                  // a voting majority has answered, and every member with a live record has missed its holder's heartbeats
	StateUnconfirmed              // some member has a live record, but no holder has confirmed a lookup
	StateNoMajority               // no holder is known, and no voting majority has answered this host
	StateInUse                    // only for deletions: the volume has a holder or a standby
)

func (s State) String() string {
	return [...]string{"held", "free", "overdue", "unconfirmed", "no_majority", "in_use"}[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Finding is the state of one volume.
type Finding struct {
	ID    placement.VolumeID
	State State
}

// Report is the result of a check.
type Report struct {
	control.InventorySummary
	// Findings has the volumes without a confirmed holder, in the order of the file.
	Findings []Finding
	// AcceptorErr is the failure of some acceptor, or nil. It may explain UncheckedCount.
	AcceptorErr error
}

// lookupBatchSize lets one holder answer a whole batch well within the timeout of a lookup.
const lookupBatchSize = 8192

// LookupFunc is volease.Client.LookupBatch.
type LookupFunc func(context.Context, []placement.VolumeID) ([]volease.Holder, error)

// These bits extend the memberSet of the members that get a volume's renewals. Any member can set them.
const (
	hasOverdueRecordBit = 1 << 30
	hasOtherRecordBit   = 1 << 31
)

// CheckVolumes finds the volumes without a primary in the inventory at path. It compares the inventory with the keys
// of the acceptors' live records, and looks up only the volumes about which those leave a doubt.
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
	err := tasks.Wait()
	if err == nil && c.Map != file.Map {
		volumes, err = newVolumeIndex(c.Map, volumes.ids) // The newer map may have moved volumes.
	}
	if err != nil {
		return Report{}, err
	}
	quorums := findQuorums(c.Map, results)
	volumes.compareKeys(c.Map, results, quorums)
	if err := volumes.confirmHolders(ctx, lookUpBatch); err != nil {
		return Report{}, err
	}
	report := volumes.buildReport(quorums)
	report.Path, report.AcceptorErr = path, findNonVoter(c.Map, results)
	return report, nil
}

// compareKeys sets the state of each volume. StateUnconfirmed needs a lookup.
func (v volumeIndex) compareKeys(m *placement.Map, results []control.Result[answer[control.LiveKeys]], quorums []bool) {
	for _, result := range results {
		for key, state := range result.Value.value.All() {
			switch volume := v.findSlot(key); {
			case !volume.isUsed:
			case state == control.RecordRenewed:
				volume.evidence |= hasOtherRecordBit | result.Value.votes[volume.Cell]
			case state == control.RecordOverdue:
				volume.evidence |= hasOverdueRecordBit
			default:
				volume.evidence |= hasOtherRecordBit
			}
		}
	}
	for _, volume := range v.volumes {
		switch {
		case volume.evidence == 0:
			volume.state = StateFree
		case volume.evidence == hasOverdueRecordBit && quorums[volume.Cell]:
			volume.state = StateOverdue
		case !hasQuorum(&m.Cells[volume.Cell], volume.evidence):
			volume.state = StateUnconfirmed
		}
	}
}

// confirmHolders looks up the volumes with StateUnconfirmed, and sets StateHeld for those whose holder answers.
func (v volumeIndex) confirmHolders(ctx context.Context, lookUpBatch LookupFunc) error {
	var ids []placement.VolumeID
	for index, volume := range v.volumes {
		if volume.state == StateUnconfirmed {
			ids = append(ids, v.ids[index])
		}
	}
	for batch := range slices.Chunk(ids, lookupBatchSize) {
		holders, err := lookUpBatch(ctx, batch)
		if err != nil {
			return err
		}
		for index, holder := range holders {
			if holder.Server != "" {
				v.findSlot(placement.GetVolumeKey(batch[index])).state = StateHeld
			}
		}
	}
	return nil
}

func (v volumeIndex) buildReport(quorums []bool) Report {
	report := Report{InventorySummary: control.InventorySummary{VolumeCount: len(v.ids)}}
	for _, volume := range v.volumes {
		switch {
		case volume.state == StateHeld:
		case quorums[volume.Cell]:
			report.WithoutPrimaryCount++
		default:
			volume.state = StateNoMajority
			report.UncheckedCount++
		}
	}
	report.Findings = make([]Finding, 0, report.WithoutPrimaryCount+report.UncheckedCount)
	for index, volume := range v.volumes {
		if volume.state != StateHeld {
			report.Findings = append(report.Findings, Finding{v.ids[index], volume.state})
		}
	}
	return report
}
