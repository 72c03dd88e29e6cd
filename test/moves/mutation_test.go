package moves

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// newMutant replaces old in a file under internal/.
func newMutant(name, tests, expectedOutput, file, old, replacement string) mutation.Mutant {
	return mutation.Mutant{
		Name: name, Package: "test/moves", Tests: tests, ExpectedOutput: expectedOutput,
		Edits: []mutation.Edit{{File: "internal/" + file + ".go", Old: old, New: replacement}},
	}
}

func newKeeperMutant(name, old, replacement string) mutation.Mutant {
	mutant := newMutant(name, "TestRebindingKeeps", "expected false", "engine/tokenfloor/keeper", old, replacement)
	mutant.Package = "internal/engine/tokenfloor"
	return mutant
}

func TestRemovingMoveRuleFailsTest(t *testing.T) {
	t.Parallel()
	const (
		newServer, noServers = "TestNewServerWaitsForHolder", "TestVolumeWithoutServers"
		skipping, refusal    = "TestMemberThatSkips", "TestRebindingThatChangesQuorums"
		reuse                = "TestStandbyAndWatchSurviveReuse"
	)
	mutation.Run(t, []mutation.Mutant{
		newMutant("V1 claims follow the table", newServer, "overlap", "engine/proposer/claims", "p.sessions.Map().FindCell(ref)", "ref.Cell"),
		newMutant("V1 lookups follow the table", "TestStandbyCrashAtEveryStep/failover=0s/step=12", "finds no holder",
			"engine/lookup/resolver_pass", "r.config.Map.FindCell(q.ref)", "q.ref.Cell"),
		newMutant("V2 epoch of the source", "TestHolderWithMapFromBeforeMove", "overlap",
			"membership/placement/forwarding", "isRebound[rebinding.From] = true", ""),
		newMutant("V2 epoch of the target", noServers, "is false after", "membership/placement/forwarding", "isRebound[rebinding.To] = true", ""),
		newMutant("V3 same members", refusal, "to other members", "membership/consensus/transition", "!HaveSameMembers(from.Members, to.Members)", "false"),
		newMutant("V3 no joint cell", refusal, "from a joint cell", "membership/consensus/transition", "from.IsJoint() || to.IsJoint()", "false"),
		newMutant("V3 only an idle transit cell is free", refusal, "with its transit cell", "membership/placement/forwarding", "delete(idle, volume.Cell)", "_ = volume"),
		newMutant("V4 terms follow the table", newServer, "overlap", "engine/proposer/adoption", "!p.rebindIfListed(now, member)", "true"),
		newMutant("V4 terms leave their groups", "TestHolderWithMapOfRebinding", "overlap", "engine/proposer/adoption",
			"&v.ballot, target.Cell)", "&v.ballot, p.adoption.successors[source].Cell)"),
		newMutant("V4 attempts start again", "TestAttemptDuringRebinding", "", "engine/proposer/adoption", "v.state == stateProposing", "false"),
		newMutant("V5 generations follow", noServers, "is false after", "engine/acceptor/rebinding", "stored.cell = rebinding.To", ""),
		newMutant("V5 unknown after a skipped configuration", skipping, "outdated generation", "engine/acceptor/rebinding",
			"&& isConsecutive(previous, next, rebinding)", "&& (true || isConsecutive(previous, next, rebinding))"),
		newMutant("V5 unknown stays unknown", skipping, "outdated generation", "engine/acceptor/rebinding", "stored.GetKnown(change.previousCells[stored.cell]).IsSet && ", ""),
		newMutant("V5 unknown in a new cell", skipping, "outdated generation", "engine/acceptor/generations", "paxoslease.UnknownProvenance + 1", "0"),
		newMutant("V5 waiters follow", reuse, "is false after", "engine/acceptor/rebinding", "e.rebindWaiters(rebinding)", ""),
		newMutant("V6 votes continue", "TestTermSurvivesStallOfLargeRebinding", "the term of the moved volume has ended", "engine/tokenfloor/keeper", "!hasVoted ||", "true || !hasVoted ||"),
		newKeeperMutant("V6 only for a voter", "!hasVoted ||", "false && !hasVoted || k.clusterMap == nil ||"),
		newKeeperMutant("V6 only after the preceding map", " || m.Version != k.clusterMap.Version+1", ""),
	})
}
