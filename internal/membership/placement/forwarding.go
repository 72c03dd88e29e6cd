package placement

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// MaxForwardedCount limits the volumes outside their home cells. Every node fetches about 16 bytes for each.
const MaxForwardedCount = 1 << 17

// ErrTooManyForwarded means that a map would exceed MaxForwardedCount.
var ErrTooManyForwarded = errors.New("too many volumes are outside the cells of their IDs")

// ForwardedVolume is a volume that is outside its home cell, or is to leave it (V1).
type ForwardedVolume struct {
	Key VolumeKey
	// HomeCell is the cell that the volume's ID selects, Cell the one that votes on it, and Target its destination.
	HomeCell, Cell, Target CellID
}

// IsMoving reports whether the volume has yet to reach its Target.
func (v ForwardedVolume) IsMoving() bool { return v.Cell != v.Target }

// Forwarding records the volumes that are outside their home cells. It is empty until the first move, and in a legacy map.
type Forwarding struct {
	// Volumes is in ascending order of keys.
	Volumes []ForwardedVolume
	// TransitTargets has the transit cells, which belong to no home. The planner gives each the members of its target.
	TransitTargets map[CellID]CellID
}

func (f *Forwarding) isEmpty() bool { return len(f.Volumes)+len(f.TransitTargets) == 0 }

func (f *Forwarding) clone() Forwarding {
	clone := Forwarding{Volumes: slices.Clone(f.Volumes), TransitTargets: map[CellID]CellID{}}
	maps.Copy(clone.TransitTargets, f.TransitTargets)
	return clone
}

func compareForwarded(a, b ForwardedVolume) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// findForwarded returns the entry of a volume, or else a description of it in its home cell.
func (m *Map) findForwarded(ref VolumeRef) ForwardedVolume {
	atHome := ForwardedVolume{ref.Key, ref.Cell, ref.Cell, ref.Cell}
	if index, found := slices.BinarySearchFunc(m.Forwarding.Volumes, atHome, compareForwarded); found {
		return m.Forwarding.Volumes[index]
	}
	return atHome
}

// FindCell returns the cell that votes on a volume (V1). ref is a result of Resolve, with this or any other map.
func (m *Map) FindCell(ref VolumeRef) CellID { return m.findForwarded(ref).Cell }

// FindTarget returns the cell in which the volume's move ends. It equals FindCell unless the volume is moving.
func (m *Map) FindTarget(ref VolumeRef) CellID { return m.findForwarded(ref).Target }

// Locate is Resolve with the cell that votes on the volume in m. Engines need the result of Resolve instead.
func (m *Map) Locate(id VolumeID) (VolumeRef, error) {
	ref, err := m.Resolve(id)
	return VolumeRef{Key: ref.Key, Cell: m.FindCell(ref)}, err
}

// IsTransit reports whether cell is a transit cell.
func (m *Map) IsTransit(cell CellID) bool {
	_, isTransit := m.Forwarding.TransitTargets[cell]
	return isTransit
}

// CountMovingVolumes returns the number of volumes that have yet to reach their targets.
func (m *Map) CountMovingVolumes() (count int) {
	for _, volume := range m.Forwarding.Volumes {
		count += countIf(volume.IsMoving())
	}
	return count
}

// Rebinding is a difference between two maps in the cell that votes on a volume.
type Rebinding struct {
	Key      VolumeKey
	From, To CellID
}

// ListRebindings returns the volumes whose cell differs between previous and next, which need not be consecutive.
// Engines call it for each map, so it merges the tables in linear time.
func ListRebindings(previous, next *Map) (rebindings []Rebinding) {
	for before, after := previous.Forwarding.Volumes, next.Forwarding.Volumes; len(before)+len(after) > 0; {
		var rebinding Rebinding
		switch {
		case len(before) > 0 && len(after) > 0 && before[0].Key == after[0].Key:
			rebinding, before, after = Rebinding{before[0].Key, before[0].Cell, after[0].Cell}, before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && compareForwarded(before[0], after[0]) < 0:
			rebinding, before = Rebinding{before[0].Key, before[0].Cell, before[0].HomeCell}, before[1:]
		default:
			rebinding, after = Rebinding{after[0].Key, after[0].HomeCell, after[0].Cell}, after[1:]
		}
		if rebinding.From != rebinding.To {
			if rebindings == nil {
				rebindings = make([]Rebinding, 0, 1+max(len(before), len(after)))
			}
			rebindings = append(rebindings, rebinding)
		}
	}
	return rebindings
}

// SearchRebindings returns the index of key in a result of ListRebindings, and whether it is there.
func SearchRebindings(rebindings []Rebinding, key VolumeKey) (int, bool) {
	return sort.Find(len(rebindings), func(index int) int { return bytes.Compare(key[:], rebindings[index].Key[:]) })
}

// FindReboundCells returns the cells that lose or gain a volume, and so need a new epoch (V2).
func FindReboundCells(previous, next *Map) map[CellID]bool {
	isRebound := map[CellID]bool{}
	for _, rebinding := range ListRebindings(previous, next) {
		isRebound[rebinding.From] = true
		isRebound[rebinding.To] = true
	}
	return isRebound
}

// FindIdleTransitCells returns the transit cells without a volume. They may get any members.
func (m *Map) FindIdleTransitCells() map[CellID]CellID {
	idle := maps.Clone(m.Forwarding.TransitTargets)
	for _, volume := range m.Forwarding.Volumes {
		delete(idle, volume.Cell)
	}
	return idle
}

// DeriveMoved returns the successor of m in which the targets of volumes, which are results of Resolve, are cells that
// GenerateVolumeID could choose for replicaLocations. It changes no cell.
func (m *Map) DeriveMoved(volumes []VolumeRef, replicaLocations []string) (*Map, error) {
	label, err := m.selectHome(replicaLocations)
	if err != nil {
		return nil, err
	}
	cells := m.selectCells(label, replicaLocations)
	if home := m.Homes[label]; len(cells) == 0 {
		for offset := range CellID(home.CellCount) {
			cells = append(cells, home.FirstCell+offset)
		}
	}
	moved := make([]ForwardedVolume, len(volumes))
	for index, ref := range volumes {
		volume := m.findForwarded(ref)
		// The volumes of one cell share a target, and so a transit cell.
		preferred := []CellID{volume.Target, volume.HomeCell, volume.Cell, cells[int(volume.Cell)%len(cells)]}
		volume.Target = preferred[slices.IndexFunc(preferred, func(cell CellID) bool { return slices.Contains(cells, cell) })]
		moved[index] = volume
	}
	return m.DeriveNext(func(next *Map) {
		merged := slices.Concat(moved, m.Forwarding.Volumes)
		slices.SortStableFunc(merged, compareForwarded)
		next.Forwarding.Volumes = slices.CompactFunc(merged, func(a, b ForwardedVolume) bool { return a.Key == b.Key })
	})
}

// sealForwarding drops the volumes that rest in their home cells, and validates the others.
func (m *Map) sealForwarding() error {
	forwarding := &m.Forwarding
	forwarding.Volumes = slices.DeleteFunc(forwarding.Volumes, func(v ForwardedVolume) bool { return v.Cell == v.HomeCell && !v.IsMoving() })
	switch {
	case forwarding.isEmpty():
		*forwarding = Forwarding{}
	case m.IsLegacy():
		return errors.New("volumes are forwarded, but the map names no signer")
	case len(forwarding.Volumes) > MaxForwardedCount:
		return fmt.Errorf("%w: %d, the limit is %d", ErrTooManyForwarded, len(forwarding.Volumes), MaxForwardedCount)
	}
	exists := func(cell CellID) bool { return int(cell) < len(m.Cells) }
	isInHome := func(cell CellID) bool { return exists(cell) && !m.IsTransit(cell) }
	for transit, target := range forwarding.TransitTargets {
		if !exists(transit) || !isInHome(target) {
			return fmt.Errorf("cell %d cannot be a transit cell with the target %d", transit, target)
		}
	}
	for index, volume := range forwarding.Volumes {
		if index > 0 && compareForwarded(forwarding.Volumes[index-1], volume) >= 0 {
			return fmt.Errorf("forwarded volume %x is out of order", volume.Key)
		}
		if !exists(volume.Cell) || !isInHome(volume.HomeCell) || !isInHome(volume.Target) {
			return fmt.Errorf("forwarded volume %x has the invalid cells %d, %d and %d", volume.Key, volume.HomeCell, volume.Cell, volume.Target)
		}
	}
	return nil
}

// skipTransitCells returns the first cell from index on that is no transit cell.
func (m *Map) skipTransitCells(index int) int {
	for m.IsTransit(CellID(index)) {
		index++
	}
	return index
}

func (e *encoder) writeForwarding(forwarding *Forwarding) {
	e.writeInt(len(forwarding.TransitTargets))
	for _, transit := range slices.Sorted(maps.Keys(forwarding.TransitTargets)) {
		e.writeInt(int(transit))
		e.writeInt(int(forwarding.TransitTargets[transit]))
	}
	e.writeInt(len(forwarding.Volumes))
	for _, volume := range forwarding.Volumes {
		e.data = append(e.data, volume.Key[:]...)
		for _, cell := range []CellID{volume.HomeCell, volume.Cell, volume.Target} {
			e.writeInt(int(cell))
		}
	}
}

// readForwarding fails for input that would give one map two encodings.
func (d *decoder) readForwarding() Forwarding {
	readCell := func() CellID { return CellID(d.readInt(MaxCellCount)) }
	forwarding := Forwarding{TransitTargets: map[CellID]CellID{}}
	transits := readList(d, MaxCellCount, func() [2]CellID { return [2]CellID{readCell(), readCell()} })
	for index, transit := range transits {
		if index > 0 && transit[0] <= transits[index-1][0] {
			d.setFailed()
		}
		forwarding.TransitTargets[transit[0]] = transit[1]
	}
	forwarding.Volumes = readList(d, MaxForwardedCount, func() (volume ForwardedVolume) {
		copy(volume.Key[:], d.readBytes(len(volume.Key)))
		volume.HomeCell, volume.Cell, volume.Target = readCell(), readCell(), readCell()
		if volume.Cell == volume.HomeCell && !volume.IsMoving() {
			d.setFailed()
		}
		return volume
	})
	return forwarding
}
