package placement

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// seal checks that m is consistent and builds its index.
func (m *Map) seal() error {
	switch {
	case m.Version == 0:
		return errors.New("map version is 0")
	case len(m.Acceptors) > MaxAcceptorCount:
		return fmt.Errorf("map has %d acceptors, the limit is %d", len(m.Acceptors), MaxAcceptorCount)
	case len(m.Pods) > MaxPodCount:
		return fmt.Errorf("map has %d pods, the limit is %d", len(m.Pods), MaxPodCount)
	case len(m.Cells) == 0 || len(m.Cells) > MaxCellCount:
		return fmt.Errorf("map has %d cells, expected 1 to %d", len(m.Cells), MaxCellCount)
	}
	for _, step := range []func() error{m.Timing.Validate, m.indexAcceptors, m.indexPods, m.indexHomes, m.indexCells, m.validateDeniedServers, m.sealMembership, m.sealForwarding} {
		if err := step(); err != nil {
			return fmt.Errorf("map version %d: %w", m.Version, err)
		}
	}
	return nil
}

func (m *Map) indexAcceptors() error {
	m.index.acceptors = make(map[MemberID]int, len(m.Acceptors))
	for i := range m.Acceptors {
		acceptor := &m.Acceptors[i]
		if field, err := validateAcceptor(acceptor); err != nil {
			return fmt.Errorf("acceptor %d: %s: %w", i, field, err)
		}
		if acceptor.ID != ComputeMemberID(acceptor.Name, acceptor.Address) {
			return fmt.Errorf("acceptor %q: ID %d does not match the name and address", acceptor.Name, acceptor.ID)
		}
		if _, exists := m.index.acceptors[acceptor.ID]; exists {
			return fmt.Errorf("acceptor %q at %v is listed twice", acceptor.Name, acceptor.Address)
		}
		m.index.acceptors[acceptor.ID] = i
	}
	return nil
}

// validateAcceptor returns the key of the first invalid field, and the cause.
func validateAcceptor(acceptor *Acceptor) (field string, err error) {
	if err := ValidateNodeName(acceptor.Name); err != nil {
		return "name", err
	}
	if err := validateAddress(acceptor.Address); err != nil {
		return "address", err
	}
	if err := ValidateLocation(acceptor.Location); err != nil {
		return "location", err
	}
	return "host", validateLabel(acceptor.Host, MaxHostLength)
}

func validateAddress(address netip.AddrPort) error {
	ip := address.Addr()
	switch {
	case !address.IsValid():
		return errors.New("value is missing; expected IP:PORT")
	case ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != "" || ip.Is4In6():
		return fmt.Errorf("%v is not a plain unicast IPv4 or IPv6 address", ip)
	case address.Port() == 0 || address.Port() > math.MaxUint16-(portsPerAcceptor-1):
		return fmt.Errorf("port %d is outside 1 to %d; an acceptor uses %d consecutive ports",
			address.Port(), math.MaxUint16-(portsPerAcceptor-1), portsPerAcceptor)
	}
	return nil
}

func (m *Map) indexPods() error {
	m.index.servingPods = make(map[string]string, len(m.Pods))
	for _, pod := range m.Pods {
		if _, exists := m.index.servingPods[pod.Name]; exists {
			return fmt.Errorf("pod %q is listed twice", pod.Name)
		}
		if pod.Name != "" {
			if err := ValidateLocation(pod.Name); err != nil {
				return fmt.Errorf("pod: %w", err)
			}
		}
		m.index.servingPods[pod.Name] = pod.ServedBy
	}
	for _, pod := range m.Pods {
		if servedBy, exists := m.index.servingPods[pod.ServedBy]; !exists || servedBy != pod.ServedBy {
			return fmt.Errorf("pod %q is served by %q, which is unknown or retired", pod.Name, pod.ServedBy)
		}
	}
	return nil
}

func (m *Map) indexHomes() error {
	m.index.homes = make(map[[2]string]int, len(m.Homes))
	m.index.rackPairTables = make([]atomic.Pointer[rackPairTable], len(m.Homes))
	cellCount, homeCellCount := 0, 0
	for label, home := range m.Homes {
		if len(home.Pods) != 1 && (len(home.Pods) != 2 || home.Pods[0] >= home.Pods[1]) {
			return fmt.Errorf("home %d has the pods %q, expected one pod or two in ascending order", label, home.Pods)
		}
		for _, pod := range home.Pods {
			if _, exists := m.index.servingPods[pod]; !exists {
				return fmt.Errorf("home %d has the unknown pod %q", label, pod)
			}
		}
		key := makeHomeKey(home.Pods[0], home.Pods[len(home.Pods)-1])
		if _, exists := m.index.homes[key]; exists {
			return fmt.Errorf("home %q is listed twice", home.Pods)
		}
		cellCount = m.skipTransitCells(cellCount)
		if int(home.FirstCell) != cellCount || home.CellCount < 1 || home.CellCount > len(m.Cells) {
			return fmt.Errorf("home %d has %d cells from %d, expected at least 1 from %d", label, home.CellCount, home.FirstCell, cellCount)
		}
		m.index.homes[key] = label
		cellCount += home.CellCount
		homeCellCount += home.CellCount
	}
	if m.skipTransitCells(cellCount) != len(m.Cells) || homeCellCount+len(m.Forwarding.TransitTargets) != len(m.Cells) {
		return fmt.Errorf("homes cover %d cells, but the map has %d", homeCellCount, len(m.Cells)-len(m.Forwarding.TransitTargets))
	}
	return nil
}

// makeHomeKey returns the index key of the home of pods a and b, which are equal for a one-pod home.
func makeHomeKey(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (m *Map) indexCells() error {
	m.index.getPreferredMembers = sync.OnceValue(m.buildPreferredMembers)
	m.index.isCellMember = make([]bool, len(m.Acceptors))
	for id := range m.Cells {
		cell := &m.Cells[id]
		if cell.Epoch == 0 || cell.Epoch > m.Version {
			return fmt.Errorf("cell %d has epoch %d, expected 1 to %d", id, cell.Epoch, m.Version)
		}
		err := m.indexMembers(cell.Members)
		if err == nil && cell.IsJoint() {
			err = m.indexMembers(cell.NextMembers)
		}
		if err == nil && len(cell.PlannedMembers) > 0 {
			err = m.validatePlannedMembers(cell)
		}
		if err != nil {
			return fmt.Errorf("cell %d: %w", id, err)
		}
	}
	return nil
}

func (m *Map) validatePlannedMembers(cell *Cell) error {
	if cell.IsJoint() {
		return errors.New("a joint cell has planned members")
	}
	return m.validateMembers(cell.PlannedMembers)
}

func (m *Map) indexMembers(members []MemberID) error {
	if err := m.validateMembers(members); err != nil {
		return err
	}
	for _, id := range members {
		m.index.isCellMember[m.index.acceptors[id]] = true
	}
	return nil
}

func (m *Map) validateMembers(members []MemberID) error {
	if len(members) != smallCellSize && len(members) != MaxCellSize {
		return fmt.Errorf("member count is %d, expected %d or %d", len(members), smallCellSize, MaxCellSize)
	}
	for i, id := range members {
		index, exists := m.index.acceptors[id]
		if !exists {
			return fmt.Errorf("member %d is not an acceptor of the map", id)
		}
		if slices.Contains(members[:i], id) {
			return fmt.Errorf("member %q is listed twice", m.Acceptors[index].Name)
		}
	}
	return nil
}

// ValidateSuccessor checks that next directly follows previous in the hash chain (C1), and
// that every volume ID resolves to the same home cell in both. The transitions of cells and volumes (M5, M6, V3)
// are the caller's duty.
func ValidateSuccessor(previous, next *Map) error {
	switch {
	case next.ClusterID != previous.ClusterID:
		return fmt.Errorf("map belongs to cluster %v, expected %v", next.ClusterID, previous.ClusterID)
	case next.Version != previous.Version+1:
		return fmt.Errorf("map version %d does not follow version %d", next.Version, previous.Version)
	case next.PreviousHash != previous.ComputeHash():
		return fmt.Errorf("map version %d was derived from a different version %d", next.Version, previous.Version)
	case next.Timing.MaxLeaseDuration != previous.Timing.MaxLeaseDuration:
		return fmt.Errorf("max_lease_duration is fixed at %v and cannot become %v",
			previous.Timing.MaxLeaseDuration, next.Timing.MaxLeaseDuration)
	case next.IsLegacy() && !previous.IsLegacy():
		return fmt.Errorf("map version %d names no signer", next.Version)
	case len(next.Homes) < len(previous.Homes), len(next.Cells) < len(previous.Cells):
		return fmt.Errorf("map version %d removes homes or cells", next.Version)
	}
	for label, home := range previous.Homes {
		if nextHome := next.Homes[label]; nextHome.FirstCell != home.FirstCell || nextHome.CellCount != home.CellCount || !slices.Equal(nextHome.Pods, home.Pods) {
			return fmt.Errorf("map version %d changes home %d", next.Version, label)
		}
	}
	isRebound := FindReboundCells(previous, next)
	for id := range next.Cells {
		expectedEpoch := next.Version
		if id < len(previous.Cells) && haveEqualMembers(&previous.Cells[id], &next.Cells[id]) && !isRebound[CellID(id)] {
			expectedEpoch = previous.Cells[id].Epoch
		}
		if next.Cells[id].Epoch != expectedEpoch {
			return fmt.Errorf("cell %d has epoch %d, expected %d", id, next.Cells[id].Epoch, expectedEpoch)
		}
		if expected := computePreviousEpoch(previous, next, id); next.Cells[id].PreviousEpoch != expected {
			return fmt.Errorf("cell %d has the previous epoch %d, expected %d", id, next.Cells[id].PreviousEpoch, expected)
		}
	}
	return nil
}
