package placement

// cost ranks member sets by the placement rules. Each rule has its own 4 bits, so one
// violation of a rule outweighs all violations of the rules after it.
type cost uint64

const (
	// A one-pod cell lacks a majority in its pod, or a two-pod cell has a majority in one pod.
	costPodMajority cost = 1 << (4 * (15 - iota))
	costHostMajority
	costRackMajority
	// A cell whose pods are in different zones has a majority in one zone.
	costZoneMajority
	// A member is outside the home's pods or, in a shared cell, their zones.
	costOutsideHome
	costSharedHost
	costSharedRack
	// A cell whose pods are in one zone has a member in another zone.
	costOutsideZone
	// A shared cell has two members in one pod.
	costSharedPod
	// A member of a two-pod cell is not a gateway.
	costNoGateway
)

// candidate is an acceptor with its failure domains as dense indexes.
type candidate struct {
	id                    MemberID
	host, rack, pod, zone int
	podState              *podState
	isGateway             bool
	// homeCellCounts counts the cells that it serves from inside their home, by home kind.
	homeCellCounts [homeKindCount]int
	// witnessCellCount counts the cells that it serves from outside their home.
	witnessCellCount int
	// sharedCellCounts counts, per other candidate, the cells that both are in.
	sharedCellCounts map[*candidate]int
}

type homeKind int

const (
	onePodHome homeKind = iota
	twoPodHome
	homeKindCount
)

// podState holds the acceptors of one pod.
type podState struct {
	index, zone int
	candidates  []*candidate
	hasOneRack  bool
	// group is equal for the pods of one podGroup.
	group int
	// maxCellsPerPair is the largest cell count of the two-pod homes that it serves.
	maxCellsPerPair int
}

// cellState is a cell whose members are being chosen.
type cellState struct {
	// ids has several elements only if isShared.
	ids []CellID
	// isShared tells that it stands for all cells between the groups of its pods.
	isShared bool
	kind     homeKind
	// pods are the pods that serve the home. They are equal if one pod serves it.
	pods    [2]*podState
	size    int
	members []*candidate
	// currentMembers are those in the current map. isChanged reports that members differs from them.
	currentMembers []MemberID
	isChanged      bool
}

func (c *cellState) isInHome(member *candidate) bool {
	if c.isShared {
		return member.zone == c.pods[0].zone || member.zone == c.pods[1].zone
	}
	return member.pod == c.pods[0].index || member.pod == c.pods[1].index
}

// computeCost returns the cost of adding added to the cell's members other than skipped,
// which may be nil. It returns false if added is one of those members.
//
// Every term grows with the member count of one domain, and domains nest. For such a cost,
// adding the cheapest member each time gives the cheapest set, and a set that no single
// replacement improves is also the cheapest.
func (c *cellState) computeCost(added, skipped *candidate) (cost, bool) {
	var sameHost, sameRack, samePod, sameZone, outsideCount int
	for _, member := range c.members {
		if member == skipped {
			continue
		}
		if member == added {
			return 0, false
		}
		sameHost += countIf(member.host == added.host)
		sameRack += countIf(member.rack == added.rack)
		samePod += countIf(member.pod == added.pod)
		sameZone += countIf(member.zone == added.zone)
		outsideCount += countIf(!c.isInHome(member))
	}
	minority, isOutside, isOnePod := c.size/2, !c.isInHome(added), c.pods[0] == c.pods[1]
	total := cost(sameHost)*costSharedHost + cost(sameRack)*costSharedRack
	total += cost(samePod*countIf(c.isShared))*costSharedPod + cost(countIf(!isOnePod && !added.isGateway))*costNoGateway
	if isOnePod && isOutside && outsideCount >= minority || !isOnePod && samePod >= minority {
		total += costPodMajority
	}
	if sameHost >= minority {
		total += costHostMajority
	}
	// In a pod of one rack, outside members cannot remove the rack's majority.
	if sameRack >= minority && (!isOnePod || isOutside || !c.pods[0].hasOneRack) {
		total += costRackMajority
	}
	if isOutside {
		total += costOutsideHome
	}
	if spansZones := c.pods[0].zone != c.pods[1].zone; spansZones && sameZone >= minority {
		total += costZoneMajority
	} else if !spansZones && added.zone != c.pods[0].zone {
		total += costOutsideZone
	}
	return total, true
}
