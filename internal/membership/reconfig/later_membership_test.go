package reconfig_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// moveCell completes a change of cell id to the members in names, which the map must already list.
func (c *cluster) moveCell(id placement.CellID, names string) {
	c.t.Helper()
	c.runToSuccess(func(environment reconfig.Environment) (reconfig.Result, error) {
		return reconfig.Apply(environment, reconfig.Request{Plan: func(current *placement.Map) (*placement.Map, error) {
			return current.DeriveNext(func(next *placement.Map) {
				next.Cells[id].Members, next.Cells[id].Epoch = slices.Sorted(slices.Values(listMembers(names))), next.Version
			})
		}})
	})
}

// checkLaterMembership moves cell 0 from ABCDE to ABFGH and back, and A misses the second change. F to H return wiped, beside
// I, J and a store that have missed both changes. It returns an error if they vote in cell 0 after they have fetched the map of A.
func checkLaterMembership(t *testing.T, secondCellMembers string) error {
	t.Helper()
	topology := makeCell("ABCDEFGHIJ")
	topology.CellsPerPod = 2
	c := newCluster(t, 1, topology)
	c.moveCell(0, "ABCDE")
	c.moveCell(1, secondCellMembers)
	backup := slices.Clone(c.chain)
	c.stopAcceptors("IJ")
	c.moveCell(0, "ABFGH")
	outdated := c.getHead()
	c.stopAcceptors("A")
	c.moveCell(0, "ABCDE")
	c.stopAcceptors("FGH")
	c.isolateAddresses(listAddresses("BCDE")...)
	c.chain = backup
	for _, a := range c.selectAcceptors("IJ") {
		a.restartWith(a.disk)
	}
	wiped := c.selectAcceptors("FGH")
	for _, a := range wiped {
		a.restartWith(nil)
	}
	c.runToSuccess(reconfig.PushUnattended)
	for _, a := range wiped {
		if a.observeMap(outdated); a.catchUp.CanVote(0) {
			return errors.New("a wiped acceptor votes in a retired configuration of cell 0 without a catch-up")
		}
	}
	return nil
}

func TestUnattendedPushKeepsSpareAcceptorProvisional(t *testing.T) {
	requireNoError(t, checkLaterMembership(t, "ABCDE"))
}

func TestUnattendedPushCoversOnlyConfirmedCells(t *testing.T) {
	testenv.ExpectFailure(t, 389, checkLaterMembership(t, "FGHIJ"))
}

func TestUnattendedPushRecoversSpareOfConfirmedCells(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDEF"))
	spareIndex := slices.IndexFunc(c.acceptors, func(a *simAcceptor) bool { return !c.getHead().Cells[0].HasMember(a.ID) })
	c.acceptors[spareIndex].restartWith(nil)
	if lagging := c.runToSuccess(reconfig.PushUnattended).Lagging; len(lagging) > 0 {
		t.Fatalf("lagging acceptors are %v, expected none", lagging)
	}
}

func TestPlannedMemberNeedsConfirmationOfItsCell(t *testing.T) {
	m := &placement.Map{Cells: []placement.Cell{{Members: listMembers("ABC"), PlannedMembers: listMembers("ADG")}, {Members: listMembers("DEF")}}}
	isConfirmed := reconfig.MakeTargetCheck(m, func(cell placement.Cell) bool { return !cell.IsChanging() })
	for name, expected := range map[rune]bool{'A': false, 'D': false, 'E': true, 'G': false} {
		if actual := isConfirmed(makeAcceptor(name).ID); actual != expected {
			t.Errorf("the check of %c returned %t, expected %t", name, actual, expected)
		}
	}
}
