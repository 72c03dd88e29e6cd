package reconfig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

var firstGeneration = paxoslease.Generation{IsSet: true}

// startSoleCopy starts a holder with firstGeneration. It needs no other copy to win (G4).
func (c *cluster) startSoleCopy() *server {
	s := c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: firstGeneration, IsSoleCopy: true})
	c.runUntil("the sole copy holds", func() bool { return s.isHolding(0) })
	return s
}

// startSecondary starts a candidate with firstGeneration, which can win only from a majority that knows a generation.
func (c *cluster) startSecondary() *server {
	return c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: firstGeneration})
}

func (s *server) advanceGeneration() {
	isPublished := false
	s.node.Submit(func(now clock.Instant) {
		s.engine.PublishGeneration(now, s.claim, firstGeneration.ComputeNext(s.claim.Token()), func(_ clock.Instant, err error) { isPublished = err == nil })
	})
	s.cluster.runUntil("the generation is published", func() bool { return isPublished })
}

func (s *server) requireTakeover() {
	s.cluster.t.Helper()
	s.cluster.runUntil("the secondary takes over", func() bool { return s.isHolding(0) })
}

func (s *server) requireNoGrant() {
	s.cluster.t.Helper()
	if s.cluster.world.RunFor(3 * s.m.Timing.LeaseDuration); s.deadlines[0] != 0 {
		s.cluster.t.Fatal("a stale copy was granted the lease")
	}
}

func TestVolumeFailsOverIfHolderCrashesDuringApply(t *testing.T) {
	for _, members := range []string{"ABFGH", "FGHIJ", "ABC", "FGH"} {
		for crashDelay := time.Duration(0); crashDelay < 26*time.Second; crashDelay += time.Second {
			t.Run(fmt.Sprint(members, "/", crashDelay), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, uint64(crashDelay/time.Second), makeCell("ABCDE"))
				holder, secondary := c.startSoleCopy(), c.startSecondary()
				c.world.RunFor(settleTime)
				c.runAfter(crashDelay, holder.node.Stop)
				change := c.startChange(members, reconfig.Request{})
				requireNoError(t, change.waitForExit())
				c.stopRetired(change.result)
				secondary.requireTakeover()
			})
		}
	}
}

func TestVolumeFailsOverAfterKilledApplyIsResumed(t *testing.T) {
	for killAtWait, isKilled := 1, true; isKilled; killAtWait++ {
		c := newCluster(t, uint64(killAtWait), makeCell("ABCDE"))
		holder := c.startSoleCopy()
		c.world.RunFor(time.Second)
		holder.node.Stop()
		c.stopAcceptors("E")
		request := reconfig.Request{Off: listMembers("E")}
		change := c.startChange("FGH", request)
		change.killAtWait = killAtWait
		isKilled = change.waitForExit() != nil
		requireNoError(t, c.startChange("FGH", request).waitForExit())
		c.stopAcceptors("ABCD")
		c.startSecondary().requireTakeover()
	}
}

func TestVolumeThatStartsAfterExportFailsOver(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	change := c.startChange("FGH", reconfig.Request{})
	change.afterExport = func() {
		holder := c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: firstGeneration, IsSoleCopy: true})
		requireNoError(t, change.wait(time.Second))
		holder.requireUninterrupted()
		holder.node.Stop()
	}
	requireNoError(t, change.waitForExit())
	c.startSecondary().requireTakeover()
}

// A and B miss the advance, and are a majority of the new set.
func TestCopyKeepsStaleCopyFromWinning(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster){
		"all old members export": func(*cluster) {},
		"only a minority knows": func(c *cluster) {
			for _, a := range c.selectAcceptors("CDE") {
				a.restartWith(a.disk)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0, makeCell("ABCDE"))
			holder := c.startSoleCopy()
			c.world.RunFor(settleTime)
			c.isolateAddresses(c.acceptors[0].Address, c.acceptors[1].Address)
			holder.advanceGeneration()
			holder.node.Stop()
			c.world.RunFor(time.Second)
			c.isBlocked = nil
			injectFault(c)
			requireNoError(t, c.startChange("ABF", reconfig.Request{}).waitForExit())
			c.startSecondary().requireNoGrant()
		})
	}
}

// The new members accept an advance after the export, and lose it before the import.
func TestRestartedMemberRefusesImport(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startSoleCopy()
	change := c.startChange("FGH", reconfig.Request{})
	change.afterExport = func() {
		change.afterExport = nil
		holder.node.Submit(func(now clock.Instant) {
			holder.engine.PublishGeneration(now, holder.claim, firstGeneration.ComputeNext(holder.claim.Token()), func(_ clock.Instant, err error) {
				requireNoError(t, err)
			})
		})
		requireNoError(t, change.wait(time.Second))
		holder.node.Stop()
		for _, a := range c.selectAcceptors("FGH") {
			a.restartWith(a.disk)
		}
		requireNoError(t, change.wait(2*c.getHead().Timing.MaxLeaseDuration))
	}
	requireNoError(t, change.waitForExit())
	c.startSecondary().requireNoGrant()
	c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: holder.claim.Replica.Generation}).requireTakeover()
}

func TestApplyWaitsUntilMajorityHasCopiedGenerations(t *testing.T) {
	for _, failing := range []string{"ABC", "FG"} {
		c := newCluster(t, 0, makeCell("ABCDE"))
		change := c.startChange("FGH", reconfig.Request{})
		for _, a := range c.selectAcceptors(failing) {
			a.isCopyFailing = true
		}
		c.runUntil("the command waits in step copy", func() bool { return change.progress.Step == reconfig.StepCopy })
		blockers := change.progress.Blockers
		if len(blockers) != len(failing) || slices.ContainsFunc(blockers, func(b reconfig.Blocker) bool { return b.Reason != reconfig.ReasonCopyFailed }) {
			t.Fatalf("blockers are %v, expected %s with ReasonCopyFailed", blockers, failing)
		}
		c.selectAcceptors(failing)[0].isOldBuild = true
		requireNoError(t, change.waitForExit())
	}
}

// newClusterWithoutHolder returns a cluster whose members know firstGeneration from a holder that has crashed.
func newClusterWithoutHolder(t *testing.T, members string) *cluster {
	t.Helper()
	c := newCluster(t, 0, makeCell(members))
	holder := c.startSoleCopy()
	c.world.RunFor(settleTime)
	holder.node.Stop()
	return c
}

func (c *cluster) restartWithoutGenerations(members string) {
	for _, a := range c.selectAcceptors(members) {
		a.restartWith(a.disk)
	}
	c.world.RunFor(2 * c.getHead().Timing.MaxLeaseDuration)
}

func (c *cluster) requireCopyBlocker(change *command, member string) {
	c.t.Helper()
	c.runUntil("the command waits in step copy", func() bool { return change.progress.Step == reconfig.StepCopy })
	if blockers := change.progress.Blockers; len(blockers) != 1 || blockers[0].Acceptor.ID != listMembers(member)[0] {
		c.t.Fatalf("blockers are %v, expected only %s", blockers, member)
	}
}

func TestCopyWaitsForMemberThatCompletesKnowingMajority(t *testing.T) {
	for _, members := range []string{"FGH", "ACF"} {
		c := newClusterWithoutHolder(t, "ABC")
		c.restartWithoutGenerations("A")
		failing, exporting := c.selectAcceptors("B")[0], c.selectAcceptors("C")[0]
		failing.isExportFailing = true
		change := c.startChange(members, reconfig.Request{})
		c.requireCopyBlocker(change, "B")
		c.world.RunFor(5 * time.Second)
		failing.isExportFailing, exporting.isCopyFailing = false, true
		requireNoError(t, change.waitForExit())
		if exporting.exportCount != 1 {
			t.Fatalf("exportCount of C is %d, expected 1", exporting.exportCount)
		}
		c.stopRetired(change.result)
		c.startSecondary().requireTakeover()
	}
}

func TestCopyWaitsForDeadMemberOnlyIfItMayCompleteMajority(t *testing.T) {
	for restarted, needsOff := range map[string]bool{"A": false, "AB": true, "ABC": false} {
		c := newClusterWithoutHolder(t, "ABCDE")
		c.restartWithoutGenerations(restarted)
		c.stopAcceptors("E")
		change := c.startChange("FGH", reconfig.Request{})
		if needsOff {
			c.requireCopyBlocker(change, "E")
			change.killAtWait = change.waitCount + 1
			if change.waitForExit() == nil {
				t.Fatal("the command has succeeded without the export of E")
			}
			change = c.startChange("FGH", reconfig.Request{Off: listMembers("E")})
		}
		requireNoError(t, change.waitForExit())
	}
}

func TestReplacementOfMinorityLeavesSpareKnowingMembers(t *testing.T) {
	c := newClusterWithoutHolder(t, "ABCDE")
	change := c.startChange("CDEFG", reconfig.Request{})
	requireNoError(t, change.waitForExit())
	c.stopRetired(change.result)
	c.stopAcceptors("CD")
	c.startSecondary().requireTakeover()
}

func TestRemovingCopyRuleFailsTest(t *testing.T) {
	const staleGrant = "a stale copy was granted"
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, file, old, replacement, test, output string }{
		{"no copy", "membership/reconfig/apply.go", "p.copyGenerations()", "error(nil)", "VolumeFailsOverIfHolderCrashesDuringApply", "takes over"},
		{"later renewals are forgotten", "engine/acceptor/generation_copy.go", "return t.importVersion + 1", "return request.Epoch", "VolumeThatStartsAfterExport", "takes over"},
		{"a minority suffices", "membership/reconfig/generations.go", "known[volume], len(cell.Members))", "known[volume], 1)", "CopyKeepsStaleCopy", staleGrant},
		{"exports precede the naming", "membership/reconfig/generations.go", "clear(s.exports)", "", "RestartedMemberRefusesImport", staleGrant},
		{"an empty export counts", "membership/reconfig/generations.go", "shortfall > 0 {", "false {", "CopyWaitsForMemberThatCompletes", "waits in step copy"},
		{"any incarnation imports", "engine/acceptor/generation_copy.go", "incarnation != e.config.Incarnation || ", "", "RestartedMemberRefusesImport", staleGrant},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "internal/" + m.file, Old: m.old, New: m.replacement}},
			Package: "internal/membership/reconfig", Tests: "^Test" + m.test, ExpectedOutput: m.output,
		})
	}
	mutation.Run(t, mutants)
}
