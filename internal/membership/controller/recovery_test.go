package controller_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestKilledStartCanBeRepeated(t *testing.T) {
	for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
		c := newUnstartedCluster(t, uint64(killAtStep), makeCell("ABCDE"))
		c.stopAcceptors("E")
		isKilled = c.runAndKill(killAtStep, c.startCluster)
		c.wipeAcceptors("DE")
		requireNoError(t, c.startFromBackup(c.chain[0], c.startCluster).waitForExit())
		c.runToSuccess(c.applyCell("ABCDE"))
		c.stopAcceptors("AB")
		c.world.RunFor(settleTime)
		c.startHolder()
	}
}

func TestControllerNeitherStartsNorMigrates(t *testing.T) {
	for expected, c := range map[error]*cluster{
		controller.ErrNotStarted: newUnstartedCluster(t, 0, makeCell("ABC")), controller.ErrNotMigrated: newLegacyCluster(t, 0, nil),
	} {
		p := c.startProcess(runController)
		c.world.RunFor(settleTime)
		requireErrorIs(t, p.err, expected)
		requireErrorIs(t, c.startProcess(denyServer("other")).waitForExit(), expected)
	}
}

// Bug 251: the lost hosts are silent, so every call to them times out.
func TestLostMajorityIsReplacedWithinTwoRestartWaits(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDEFGH"))
	server, lost := c.startHolder(), c.formatNames(c.getHead().Cells[0].Members[:3])
	c.stopAcceptors(lost)
	p := c.startProcess(runController)
	if c.world.RunFor(2 * replaceAfter); c.getHead().Version != 2 || p.status.RepairRefusal == "" {
		t.Fatalf("the map has version %d and the refusal is %q, expected no change without the statement", c.getHead().Version, p.status.RepairRefusal)
	}
	c.startProcess(declareLost(lost))
	if c.world.RunFor(20 * time.Second); !server.isHolding(0) || slices.ContainsFunc(listMembers(lost), c.getHead().IsCellMember) {
		t.Fatalf("the cell has not recovered: %v", p.status)
	}
}

func TestKilledRecoveryCanBeRepeated(t *testing.T) {
	t.Parallel()
	for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
		c := newCluster(t, uint64(killAtStep), makeCell("ABCDE"))
		c.startHolder().isMapFrozen = true
		c.startServer(c.getHead())
		c.stopAcceptors("ABC")
		apply := c.applyCell("DEFGH")
		recoverAndApply := func(p *process) error {
			if err := declareLost("ABC")(p); err != nil {
				return err
			}
			return apply(p)
		}
		isKilled = c.runAndKill(killAtStep, recoverAndApply)
		c.runToSuccess(recoverAndApply)
		c.requireMembers("DEFGH")
		c.world.RunFor(5 * time.Second)
		c.requireEveryVolumeHeld()
	}
}

// A, B and C renew a lease of the old configuration until they are destroyed, long after the others have drained the joint version.
func TestRecoveryOutlastsLeasesOfLostMembers(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startHolder()
	change := c.startProcess(c.applyCell("CDE"))
	c.waitUntilJoint()
	c.isolateWithBackup(holder, "ABC")
	c.world.RunFor(settleTime)
	change.kill()
	holder.requireUninterrupted()
	c.stopAcceptors("ABC")
	c.runToSuccess(declareLost("ABC"))
	c.startProcess(runController)
	c.runUntil("the joint cell ends", func() bool { return !c.getHead().Cells[0].IsJoint() })
	c.startHolder()
}

func TestRecoveryRefusesFalseOrIncompleteStatement(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	requireErrorIs(t, c.startProcess(declareLost("A")).waitForExit(), controller.ErrNotLost)
	c.isBlocked = func(from, to netip.AddrPort) bool { return from == adminAddress && to == listAddresses("A")[0] }
	requireErrorIs(t, c.startProcess(declareLost("A")).waitForExit(), controller.ErrNotLost)
	c.stopAcceptors("ABC")
	requireErrorIs(t, c.startProcess(declareLost("AB")).waitForExit(), consensus.ErrNoQuorum)
	c.stopAcceptors("D")
	requireErrorIs(t, c.startProcess(declareLost("ABC")).waitForExit(), consensus.ErrNoQuorum)
	c.stopAcceptors("E")
	requireErrorIs(t, c.startProcess(declareLost("ABCDE")).waitForExit(), consensus.ErrNoQuorum)
	c.wipeAcceptors("CDE")
	requireErrorIs(t, c.startProcess(declareLost("A")).waitForExit(), consensus.ErrNoQuorum)
	c.requireVersion(2)
}

// The statement is about the directory that A had. A is reinstalled and enrolled, and then partitioned, while the command is paused.
func TestRecoveryDoesNotDeclareLaterDirectoryLost(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	c.stopAcceptors("A")
	recovery := c.startProcess(declareLost("A"))
	c.world.RunFor(callTimeout + callTimeout/2)
	recovery.isPaused = true
	c.wipeAcceptors("A")
	c.runToSuccess(c.applyCell("ABCDE"))
	c.isolateAddresses(listAddresses("A")...)
	recovery.unpause()
	requireNoError(t, recovery.waitForExit())
	if state := c.getHead().GetState(listMembers("A")[0]); state.IsLost() {
		t.Fatalf("the running acceptor A has the state %+v", state)
	}
}

func TestWipedClusterNeedsRecoveryByCommandOrConfiguration(t *testing.T) {
	for _, recoversMajority := range []bool{false, true} {
		c := newCluster(t, 0, makeCell("ABCDE"))
		c.wipeAcceptors("ABCDE")
		p := c.startProcess(runController)
		if p.config.RecoversMajority = recoversMajority; recoversMajority {
			c.stopAcceptors("DE")
		} else {
			c.world.RunFor(settleTime)
			requireErrorIs(t, p.err, consensus.ErrNoQuorum)
			c.runToSuccess(declareLost(""))
		}
		c.world.RunFor(settleTime)
		c.startHolder()
	}
}

// newLegacyCluster returns upgraded acceptors with a map of the formats 1 to 3. edit, if set, derives a version 2 that also lists F.
func newLegacyCluster(t *testing.T, seed uint64, edit func(*placement.Cell)) *cluster {
	t.Helper()
	first, _, err := placement.BuildMap(makeCell("ABCDE"), placement.ClusterID{1})
	requireNoError(t, err)
	c := newClusterWithMap(t, seed, first)
	if edit != nil {
		second, err := first.DeriveNext(func(next *placement.Map) {
			added := makeAcceptor('F')
			added.Host = added.Name
			next.Acceptors = append(next.Acceptors, added)
			edit(&next.Cells[0])
		})
		requireNoError(t, err)
		c.recordSignedMap(signMap(second))
		c.startAcceptors(second.Acceptors)
	}
	for _, a := range c.acceptors {
		a.restartWith(consensus.State{DirectoryID: a.state.DirectoryID, Current: c.getSignedHead(), IsUpgraded: true})
	}
	c.world.RunFor(settleTime)
	return c
}

func migrateCluster(p *process) error { return p.Start(nil) }

func TestKilledMigrationLosesNoLeaseAndContinuesChange(t *testing.T) {
	t.Parallel()
	newMembers := slices.Sorted(slices.Values(listMembers("ABCDF")))
	for _, test := range []struct {
		edit     func(*placement.Cell)
		expected string
	}{
		{nil, "ABCDE"},
		{func(cell *placement.Cell) { cell.NextMembers = newMembers }, "ABCDF"},
		{func(cell *placement.Cell) { cell.PlannedMembers = newMembers }, "ABCDF"},
	} {
		for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
			c := newLegacyCluster(t, uint64(killAtStep), test.edit)
			holder := c.startHolder()
			isKilled = c.runAndKill(killAtStep, migrateCluster)
			c.restartAcceptors("A")
			requireNoError(t, c.startFromBackup(c.chain[0], migrateCluster).waitForExit())
			p := c.startProcess(runController)
			c.runUntil("the map matches the topology", func() bool { return p.status.MatchesTopology })
			c.requireMembers(test.expected)
			c.requireTopology(makeCell(test.expected))
			holder.requireUninterrupted()
		}
	}
}

func TestMigrationNeedsEveryAcceptorOrRecovery(t *testing.T) {
	c := newLegacyCluster(t, 0, nil)
	holder := c.startHolder()
	c.stopAcceptors("E")
	requireErrorIs(t, c.startProcess(migrateCluster).waitForExit(), consensus.ErrNoQuorum)
	requireErrorIs(t, c.startProcess(declareLost("DE")).waitForExit(), controller.ErrNotLost)
	c.runToSuccess(declareLost("E"))
	c.runToSuccess(c.applyCell("ABCDF"))
	holder.requireUninterrupted()
}

func TestWipedAcceptorsNeitherVoteUnderLegacyMapNorMigrateIt(t *testing.T) {
	c := newLegacyCluster(t, 0, nil)
	holder := c.startHolder()
	c.runToSuccess(migrateCluster)
	c.runToSuccess(c.applyCell("FGHIJ"))
	c.isolateWithBackup(c.startStaleServer(c.chain[0].Map), "ABCDE")
	c.wipeAcceptors("ABCDE")
	requireErrorIs(t, c.startFromBackup(c.chain[0], migrateCluster).waitForExit(), consensus.ErrNoQuorum)
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
}

func TestKilledKeyReplacementEndsWithMapsOfNewKeyOnly(t *testing.T) {
	startReplacement := func(c *cluster) *process {
		p := c.startProcess(func(p *process) error { return p.UseSigningKey() })
		p.config.SigningKey = secondKey
		return p
	}
	for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
		c := newCluster(t, uint64(killAtStep), makeCell("ABC"))
		previous := c.startProcess(runController)
		c.acceptors[0].trustedKeys = bothKeys[:1]
		if err := startReplacement(c).waitForExit(); err == nil || !strings.Contains(err.Error(), `acceptor "A" did not accept`) {
			t.Fatalf("the error is %v, expected the refusal of A", err)
		}
		c.acceptors[0].trustedKeys = bothKeys
		killed := startReplacement(c)
		killed.killAtStep = killAtStep
		isKilled = killed.waitForExit() != nil
		c.world.RunFor(2 * stepInterval)
		requireNoError(t, startReplacement(c).waitForExit())
		for _, a := range c.acceptors {
			_, err := placement.VerifyMap(a.state.Current.Document, bothKeys[1:])
			requireNoError(t, err)
		}
		requireErrorIs(t, c.startProcess(denyServer("other")).waitForExit(), consensus.ErrOtherSigner)
		c.world.RunFor(2 * stepInterval)
		requireErrorIs(t, previous.err, consensus.ErrOtherSigner)
	}
}
