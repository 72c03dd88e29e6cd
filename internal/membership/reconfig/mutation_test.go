package reconfig_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// makeMutant returns a mutant with one edit to a file under internal/, and tests of this package.
func makeMutant(name, file, old, replacement, tests, expectedOutput string) mutation.Mutant {
	return mutation.Mutant{
		Name: name, Edits: []mutation.Edit{{File: "internal/" + file, Old: old, New: replacement}},
		Package: "internal/membership/reconfig", Tests: tests, ExpectedOutput: expectedOutput,
	}
}

func withPackage(name string, mutant mutation.Mutant) mutation.Mutant {
	mutant.Package = "internal/" + name
	return mutant
}

func TestRemovingAnyRuleFailsATest(t *testing.T) {
	const (
		oldMapTrace     = "TestHolderWithOldMapStops"
		secondProcess   = "TestSecondProcessWithSameName"
		twoHolders      = "two holders"
		revivedMajority = "superseded majority"
	)
	mutation.Run(t, []mutation.Mutant{
		withPackage("membership/mapstore", makeMutant("C1 compare-and-swap in the file", "membership/mapstore/file.go",
			"!bytes.Equal(current, previous)", "false && bytes.Equal(current, previous)", "TestFileStore$", "Swap(")),
		withPackage("membership/mapstore", makeMutant("C1 lock of the file", "support/atomicfile/lock.go",
			"unix.LOCK_EX|", "unix.LOCK_SH|", "TestFileStoreSharesLock", "while the store was locked")),
		makeMutant("C1 hash chain", "membership/placement/history.go",
			"hash != m.PreviousHash", "false", "TestForkedMapIsRejected", "not from one chain"),
		makeMutant("C1 store behind the cluster", "membership/reconfig/push.go",
			"version > head.Version ||", "", "TestRestoredStoreIsRefused", "behind the cluster"),

		makeMutant("C1 earlier hashes", "membership/placement/history.go",
			"hash != m.History.EarlierHashes[distance-2]", "false", "TestStoreThatOvertookTheCluster", "not from one chain"),
		makeMutant("C1 members answer before a commit", "membership/reconfig/procedure.go",
			"pendingCount > 0 || p.reports == nil", "pendingCount < 0", "TestNothingIsCommittedWithoutAnswers", "committed"),
		makeMutant("C1 no export before the acceptors hold a version", "membership/reconfig/push.go",
			"pendingCount > 0 && head.Version > 1", "pendingCount < 0", "TestFinalVersionNeedsConfirmation", "not confirmed"),
		makeMutant("C1 no vote in an unknown configuration", "engine/acceptor/voter.go",
			"epoch > state.epoch", "false", "TestVersionThatOnlyAServerHas", twoHolders),
		makeMutant("C1 requests name the members", "engine/acceptor/voter.go",
			"request.MemberHash != state.memberHash", "false", "TestLostVersionWithReusedNumber", twoHolders),

		makeMutant("C2 joint version is withheld", "membership/reconfig/sync.go",
			"case p.reports.isWithheld(p.head)", "case false", "TestPushWithholdsJointVersion", "healthy leases"),
		makeMutant("C2 joint step", "membership/reconfig/versions.go",
			"next.Cells[id].NextMembers = slices.Clone", "next.Cells[id].Members = slices.Clone", oldMapTrace, twoHolders),
		makeMutant("C2 new members are ready", "membership/reconfig/apply.go",
			"reasons[member], isPrepared = reason, false", "reasons[member] = reason", "TestMistypedAddresses", "expected step"),
		makeMutant("C2 new members can vote alone", "membership/reconfig/apply.go",
			"finished, ListChangingCells(p.head))", "finished, nil)", "TestCrashOfJoiningMajorityDuringWait", "expected step"),
		makeMutant("C2 refusal of a superseded configuration", "engine/acceptor/voter.go",
			"epoch < state.epoch", "false", "TestRemainingMembersRefuseOldConfiguration", "superseded configuration"),

		makeMutant("C3 wait", "membership/reconfig/barrier.go",
			"return p.environment.Sleep(restartWait)", "return nil", oldMapTrace, twoHolders),
		makeMutant("C3 majority plus one", "membership/reconfig/barrier.go",
			"getMajoritySize(cell.Members)+1", "getMajoritySize(cell.Members)", "TestBarrierNeedsMajorityPlusOne", revivedMajority),
		makeMutant("C3 unchanged incarnations", "membership/reconfig/barrier.go",
			"report.Incarnation != first[acceptor.ID].Incarnation", "report.Incarnation == 0", "TestBarrierDoesNotCount", "expected step"),

		makeMutant("C4 comparison before voting", "membership/reconfig/catchup.go",
			"(!c.IsProvisional() || c.caughtUp[cell])", "true", "TestReimagedMember", revivedMajority),
		makeMutant("C4 wiped member counts only others", "membership/reconfig/catchup.go",
			"return c.storedCells[id]", "return true", "TestReimagedMember", revivedMajority),
		makeMutant("C4 no stored map before catching up", "membership/reconfig/catchup.go",
			"!c.CanVote(cell) && !c.storedCells[cell]", "false && c.storedCells[cell]", "TestReimagedMember", revivedMajority),
		makeMutant("C4 unattended push needs confirmation", "membership/reconfig/reports.go",
			"len(members)-getMajoritySize(members))", "0)", "TestUnattendedPushOfSupersededStore", revivedMajority),
		makeMutant("C4 push reads the store last", "membership/reconfig/push.go",
			"loaded, err := environment.LoadMap()", "loaded, err := head, error(nil)", "TestPushReadsStore", revivedMajority),
		withPackage("node/control", makeMutant("C4 push signature names the incarnation", "node/control/auth.go",
			"uint64(member), incarnation,", "uint64(member), 0,", "TestPushSignatureNames", "this incarnation")),
		withPackage("node/control", makeMutant("C4 push nonce names the incarnation", "node/control/auth.go",
			"uint64(member)^incarnation", "uint64(member)", "TestPushNonceNames", "this incarnation")),

		withPackage("node/acceptornode", makeMutant("C5 lock of the state directory", "node/acceptornode/statedir.go",
			"unix.LOCK_EX|", "unix.LOCK_SH|", secondProcess, "a second process started")),
		withPackage("node/acceptornode", makeMutant("C5 address is part of the identity", "membership/placement/map.go",
			"address.AppendTo(append(append(buffer[:0], name...), 0))", "append(buffer[:0], name...)", secondProcess, "another address votes")),

		makeMutant("C6 forced replacement is explicit", "membership/reconfig/barrier.go",
			"!p.request.Force && hasMajority", "false && hasMajority", "TestLostMajority", "lost its majority"),
	})
}

func TestRemovingSignerCheckFailsATest(t *testing.T) {
	mutation.Run(t, []mutation.Mutant{
		makeMutant("C2 new signer starts no change", "membership/reconfig/recommit.go",
			"p.startsNoChange = true", "", "TestRecommitNeitherStartsNorAbortsChange", "pushed the joint version"),
		withPackage("node/acceptornode", makeMutant("C2 no new signer during a change", "membership/operator/signingkey.go",
			"!e.IsPreviousKeyLost &&", "false &&", "TestNewSigningKeyIsRefusedUntilChangeEnds", "is in progress")),
		withPackage("node/acceptornode", makeMutant("C2 lost key is replaced during a change", "membership/operator/signingkey.go",
			"!e.IsPreviousKeyLost &&", "", "TestLostSigningKeyIsReplacedDuringChange", "is in progress")),
		withPackage("node/acceptornode", makeMutant("C2 acceptors trust the new signer", "membership/operator/signingkey.go",
			"result.Err != nil", "false", "TestLostSigningKeyIsNotReplacedByUntrustedKey", "expected a refusal")),
	})
}

func TestRemovingAnyRuleOfProbeFailsATest(t *testing.T) {
	mutation.Run(t, []mutation.Mutant{
		makeMutant("C2 servers confirm before the joint version", "membership/reconfig/stranded.go",
			"minVersion := head.Version", "minVersion := uint64(0)", "TestChangeIsAbortedBeforeStrandedHolder/no_requests", "expected 1"),
		makeMutant("C2 servers report their new members", "engine/session/target.go",
			"return 2*reachedCount > len(c.targetMembers)", "return reachedCount > 0", "TestStrandedHolderKeepsShortLease", "expected a StrandedError"),
		makeMutant("C2 only replies after the probe version count", "engine/session/target.go",
			"c.probedAt = now", "c.probedAt = 0", "TestRepliesFromBeforeProbeVersion", "expected"),
		makeMutant("C2 only members that vote count", "engine/session/target.go",
			"s.votingVersion != 0", "true", "TestMemberInRestartWaitConfirmsNoProbe", "expected a StrandedError"),
		makeMutant("C2 silent holders count", "engine/acceptor/census.go",
			"r.IsHeard || r.OverdueCount > 0", "r.IsHeard", "TestSilentHolderIsChecked", "healthy leases"),
	})
}

func TestRemovingAnyRuleOfAnnouncementFailsATest(t *testing.T) {
	const file, secondSet, stalledCell = "membership/reconfig/new_homes.go", "second member set", "TestHomeIsNotAddedWhileOneCell"
	mutation.Run(t, []mutation.Mutant{
		makeMutant("C1 announcement is stored", file, "member, p.head.Version)", "member, 0)", stalledCell, "expected version 2"),
		makeMutant("C1 announcement needs every cell", file, "listCellsChangedSince(p.head, 0)", "nil", stalledCell, "expected version 2"),
		makeMutant("C1 every announced acceptor answers", file,
			"min(len(reasons), 1)", "len(reasons) / len(announced)", "TestAnsweringMinorityOfLostHome", secondSet),
		makeMutant("C1 relabelled acceptors are announced", file,
			"acceptors[index].Location = member.Location", "", "TestRelabelledAcceptorsBlock", secondSet),
		makeMutant("C1 abort keeps silent announced acceptors", "membership/reconfig/end_change.go",
			"next.Acceptors = append(next.Acceptors, acceptor)", "", "TestAbortKeepsSilentAnnounced", "expected true and no acceptor"),
	})
}
