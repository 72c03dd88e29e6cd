package cluster

import (
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// CellRecorder records the members of the cells as the map changes. A joint configuration begins
// with its commit, but ends only when a majority of the new members has stored the end. Until then,
// a server that can talk only to those members cannot learn that they suffice.
//
// It is not safe for concurrent use.
type CellRecorder struct {
	cluster  *Cluster
	recorder *history.Recorder
	head     *placement.Map
	// unpublishedCells holds the cells whose members in head are not yet in the history.
	unpublishedCells []placement.CellID
}

// NewCellRecorder returns a CellRecorder that has seen no version.
func (c *Cluster) NewCellRecorder(recorder *history.Recorder) *CellRecorder {
	return &CellRecorder{cluster: c, recorder: recorder}
}

// ObserveCommit takes each version of the map, the first one included.
func (r *CellRecorder) ObserveCommit(at history.Time, m *placement.Map) {
	r.head = m
	for index, cell := range m.Cells {
		id := placement.CellID(index)
		if cell.Epoch != m.Version {
			continue
		}
		r.unpublishedCells = slices.DeleteFunc(r.unpublishedCells, func(other placement.CellID) bool { return other == id })
		if m.Version == 1 || cell.IsJoint() {
			r.recordCell(at, id)
		} else {
			r.unpublishedCells = append(r.unpublishedCells, id)
		}
	}
}

// RecordPublishedCells records the cells that a majority of their members has stored, and reports
// whether any others remain. getStoredVersion returns 0 for a host without a stored map.
func (r *CellRecorder) RecordPublishedCells(at history.Time, getStoredVersion func(host int32) uint64) (hasUnpublished bool) {
	r.unpublishedCells = slices.DeleteFunc(r.unpublishedCells, func(id placement.CellID) bool {
		cell, informedCount := &r.head.Cells[id], 0
		for _, host := range r.cluster.ListMemberHosts(cell.Members) {
			if getStoredVersion(host) >= cell.Epoch {
				informedCount++
			}
		}
		isPublished := informedCount > len(cell.Members)/2
		if isPublished {
			r.recordCell(at, id)
		}
		return isPublished
	})
	return len(r.unpublishedCells) > 0
}

// RecordMove records that volume votes in cell id from the version that ObserveCommit has just taken.
func (r *CellRecorder) RecordMove(at history.Time, volume history.VolumeIndex, id placement.CellID) {
	r.recordCell(at, id, volume)
}

func (r *CellRecorder) recordCell(at history.Time, id placement.CellID, movedVolumes ...history.VolumeIndex) {
	listHostIDs := func(members []placement.MemberID) (hosts []history.HostID) {
		for _, host := range r.cluster.ListMemberHosts(members) {
			hosts = append(hosts, history.HostID(host))
		}
		return hosts
	}
	cell := &r.head.Cells[id]
	r.recorder.RecordCell(history.CellChange{
		At: at, Cell: int32(id), Members: listHostIDs(cell.Members), NextMembers: listHostIDs(cell.NextMembers), MovedVolumes: movedVolumes,
	})
}
