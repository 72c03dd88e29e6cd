package controller_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// makeMutant returns a mutant with one edit to a file under internal/membership, and tests of this package.
func makeMutant(name, file, old, replacement, tests, expectedOutput string) mutation.Mutant {
	return mutation.Mutant{
		Name: name, Edits: []mutation.Edit{{File: "internal/membership/" + file + ".go", Old: old, New: replacement}},
		Package: "internal/membership/controller", Tests: tests, ExpectedOutput: expectedOutput,
	}
}

// makeConsensusMutant is makeMutant for a file and the tests of package consensus.
func makeConsensusMutant(name, file, old, replacement, expectedOutput string) mutation.Mutant {
	mutant := makeMutant(name, "consensus/"+file, old, replacement, "Test", expectedOutput)
	mutant.Package = "internal/membership/consensus"
	return mutant
}

// makePackageMutant returns a mutant with one edit to a file of the package internal/directory, and tests of that package.
func makePackageMutant(name, directory, file, old, replacement, tests, expectedOutput string) mutation.Mutant {
	return mutation.Mutant{
		Name: name, Edits: []mutation.Edit{{File: "internal/" + directory + "/" + file + ".go", Old: old, New: replacement}},
		Package: "internal/" + directory, Tests: tests, ExpectedOutput: expectedOutput,
	}
}

func TestRemovingAnyRuleOfChainOrConfigurationFailsATest(t *testing.T) {
	const lostVersion, secondProcess = "TestVersionThatOnlyServerHas", "TestSecondProcessWithSameName"
	inPackage := func(name string, mutant mutation.Mutant) mutation.Mutant {
		mutant.Package = "internal/" + name
		return mutant
	}
	mutation.Run(t, []mutation.Mutant{
		inPackage("membership/placement", makeMutant("C1 hash chain", "placement/history", "hash != m.PreviousHash", "false", "TestForkIsRejected", "distance 1")),
		inPackage("membership/placement", makeMutant("C1 earlier hashes", "placement/history", "hash != m.History.EarlierHashes[distance-2]", "false", "TestForkIsRejected", "distance 2")),
		makeMutant("C1 no vote in an unknown configuration", "../engine/acceptor/voter", "epoch > state.epoch", "false", lostVersion, "isNumberReused = false"),
		makeMutant("C1 requests name the members", "../engine/acceptor/voter", "request.MemberHash != state.memberHash", "false", lostVersion, "isNumberReused = true"),
		makeMutant("C2 refusal of a superseded configuration", "../engine/acceptor/voter", "epoch < state.epoch", "false", "TestRemainingMembersRefuse", "superseded configuration"),
		makeMutant("C2 new members are ready", "controller/wave", `findUnusable(member) != ""`, "false", "TestMistypedAddresses", "expected 3"),
		makeMutant("C2 joining members vote before the finish", "controller/wave", "s.requireAll(joining, findUnready) && ", "", "TestChangeWaitsForJoiningMember", "restart wait"),
		makeMutant("C2 servers follow the map", "controller/paths", "s.HoldersFollowMap(id)", "true", "TestChangeWaitsForStandbyThat", "expected 1"),
		makeMutant("C2 standbys count", "../node/control/confirmed_versions", "if process.IsWaiting", "if false", "TestChangeIsAbortedIfPathIsBlockedForStandby", "aborted change"),
		makeMutant("C2 servers report their new members", "../engine/session/target", "return 2*reachedCount > len(c.targetMembers)", "return reachedCount > 0",
			"TestChangeIsAbortedIfPathIsBlockedForStandby", "aborted change"),
		makeMutant("C2 every port counts", "../engine/session/target", " && s.hasRepliedOnAllPorts(minSentAt)", "", "TestChangeIsAbortedIfPathIsBlockedForHolder", "aborted change"),
		makeMutant("C2 only recent replies count", "../engine/session/target", "now.Add(-t.getMaxReplyAge())", "now * 0", "TestChangeIsAbortedIfPathFailsInLastWave", "aborted change"),
		inPackage("../test/protocol", makeMutant("C2 only members that vote count", "../engine/session/target", "s.votingVersion != 0", "true", "TestMembersInRestartWaitConfirm", "restart wait")),
		makeMutant("C2 staying members are a majority", "controller/wave", " || !s.requireStayingMajority(id, members)", "", "TestCellGrowsOnly", "expected only"),
		makeMutant("C2 abort for a holder", "controller/wave", "s.isLosingHolder(id) || ", "", "TestCrashDuringChange", "healthy leases"),
		makeMutant("C2 abort for a standby", "controller/wave", " || s.isBlockingProcess(id)", "", "TestStandbyIsBlockedOnly", "was joint"),
		makeMutant("C2 no second attempt for a standby", "controller/wave", "s.wouldBlockProcessAgain(id, members)", "false", "TestStandbyIsBlockedOnly", "was joint"),
		makeMutant("C2 silent holders count", "../engine/acceptor/census", "r.IsHeard || r.OverdueCount > 0", "r.IsHeard", "TestSilentHolderIsChecked", "was silent"),
		inPackage("node/acceptornode", makeMutant("C5 lock of the state directory", "../node/acceptornode/statedir", "unix.LOCK_EX|", "unix.LOCK_SH|", secondProcess, "a second process started")),
		inPackage("node/acceptornode", makeMutant("C5 address is part of the identity", "placement/map",
			"address.AppendTo(append(append(buffer[:0], name...), 0))", "append(buffer[:0], name...)", secondProcess, "another address votes")),
	})
}

func TestRemovingAnyRuleFailsATest(t *testing.T) {
	const wrongValue, revivedMajority = "the signed value is", "superseded majority"
	mutation.Run(t, []mutation.Mutant{
		makePackageMutant("M1 identity", "support/statefile", "statefile", "!bytes.Equal(data[len(magic):headerSize], identity.encode())", "len(identity.encode()) == 0", "TestRestoredContent", "original"),
		makePackageMutant("M1 checksum", "support/statefile", "statefile", " || sha256.Sum256(data[:checkedSize]) != [sha256.Size]byte(data[checkedSize:])", "", "TestEveryChanged", ""),
		makePackageMutant("M1 truncation", "support/statefile", "statefile", "replaced.Truncate(0)", "error(nil)", "TestWriteInvalidatesHardLink", "original"),
		makePackageMutant("M1 truncation after a crash", "support/statefile", "statefile", "origin != Original || os.SameFile(current, previous)", "true || os.SameFile(current, previous)", "TestOpenInvalidates", "original"),
		makePackageMutant("M1 new ID for a copy", "node/acceptornode", "statedir", "state.Current = copied.Current", "return copied, nil", "TestCopiedStateFile", "directory ID"),
		makePackageMutant("M8 majority for commits", "node/control", "stop_check", "CountSpareVoters(s.Map, remaining) <", "CountSpareVoters(s.Map, running) <", "TestStopKeepsMajority", "LosesCommitMajority"),
		makeConsensusMutant("M8 margin of a plan", "quorum", "extraFailureCount = 2", "extraFailureCount = 1", ""),
		makeMutant("M2 only the enrolled directory votes", "consensus/acceptor", "m.GetState(self).DirectoryID == s.DirectoryID", "true", "TestRestoredRetiredSet", revivedMajority),
		makeMutant("M2 no wiped directory votes under a legacy map", "consensus/acceptor", "s.IsUpgraded && !s.IsUnconfirmed", "true", "TestWipedAcceptorsNeitherVote", revivedMajority),
		makeConsensusMutant("M2 only descendants", "acceptor", "placement.CheckSameChain(current, offered.Map)", "error(nil)", "not from one chain"),
		makeMutant("M3 only enrolled directories count", "consensus/quorum", "enrolled == directory", "len(enrolled) > 0", "TestRestoredRetiredSet", ""),
		makeConsensusMutant("M3 majority", "quorum", "len(voters)/2 + 1", "len(voters) / 2", wrongValue),
		makeConsensusMutant("M3 one vote each", "tally", "; isDuplicate {", "; isDuplicate && false {", wrongValue),
		makeConsensusMutant("M3 promise", "acceptor", "request.Ballot.isBelow(s.Promised)", "false", wrongValue),
		makeConsensusMutant("M3 promise is stored", "acceptor", " || next.Promised != s.Promised", "", wrongValue),
		makeConsensusMutant("M3 acceptance is stored", "acceptor", " || next.Accepted != s.Accepted", "", wrongValue),
		makeConsensusMutant("M3 nonce", "message", "cmp.Compare(b.Nonce, other.Nonce)", "0", "nonces"),
		makeConsensusMutant("M3 accepted body", "proposer", "request.Body = accepted.Body", "", wrongValue),
		makeConsensusMutant("M3 highest ballot", "tally", " || t.accepted.Ballot.isBelow(accepted.Ballot)", "", wrongValue),
		makeConsensusMutant("M3 signature follows acceptance", "proposer", "quorums[0]); err != nil", "quorums[0]); err != nil && false", wrongValue),
		makeConsensusMutant("M3 no vote on a superseded base", "acceptor", "return s, RefusalLaterMap", `return s, ""`, wrongValue),
		makeConsensusMutant("M3 majority of the successor", "proposer", ", GetMajorityQuorum(proposal.Next))", ")", "too few acceptors"),
		makeConsensusMutant("M3 named signer", "acceptor", "return s, RefusalOtherSigner", "", wrongValue),
		makeConsensusMutant("M3 trusted key", "acceptor", "!request.isSignedBy(trusted)", "false", "untrusted key"),
		makeConsensusMutant("M3 signed proposal", "tally", " && accepted.isSignedBy(t.proposer.TrustedKeys)", "", `"forged"`),
		makeMutant("M4 restart wait", "consensus/drain", "now >= d.pending[0].deadline", "true", "TestHolderWithOldMapStops", "two holders"),
		makePackageMutant("M4 only a stored map is drained", "node/acceptornode", "maps", "stored.Version < drained.Version", "false", "TestMapIsEnforcedBefore", "is drained"),
		makePackageMutant("M3 reply follows the write", "node/acceptornode", "maps", "return n.syncState(ctx)", "return nil", "TestVoteIsNotRevealed", "without a write"),
		makeConsensusMutant("M5 check before a commit", "proposer", "CheckTransition(base, proposal.Next, proposal.Drained)", "error(nil)", "without a joint"),
		makeConsensusMutant("M5 one step", "transition", "from.IsJoint() == to.IsJoint()", "false", "change the new set"),
		makeConsensusMutant("M5 one of both sets", "transition", "!slices.Equal(from.NextMembers, to.Members)", "false", "third set"),
		makeConsensusMutant("M6 joint version", "transition", "version := cell.Epoch", "version := cell.Epoch - 1", "earlier version"),
		makeConsensusMutant("M6 old members", "transition", "HasMajority(cell.Members,", "HasMajority(cell.NextMembers,", "old minority"),
		makeConsensusMutant("M6 same chain", "transition", " && !m.Contradicts(drained.Version, drained.Hash)", "", "other chain"),
		makeMutant("M7 version of the statement", "consensus/transition", "max(version, m.GetState(member).LostVersion)",
			"max(version, 0*m.GetState(member).LostVersion)", "TestRecoveryOutlastsLeases", "two holders"),
		makeConsensusMutant("M7 all survivors", "transition", "!m.GetState(member).IsLost() && !hasDrained(member)", "false", "without a survivor"),
		makeConsensusMutant("M7 new majority", "transition", " && HasMajority(cell.NextMembers, hasDrained)", "", "new minority"),
		makeMutant("M7 no peer reaches it", "controller/recovery", "len(running) > 0", "false", "TestRecoveryRefuses", "named as lost"),
		makeMutant("M7 all others vote", "controller/recovery", `lost", others)`, `lost", others[:0])`, "TestRecoveryRefuses", "too few acceptors"),
		makeMutant("M7 statement names a directory", "controller/recovery", "selectLost(members, stated)", "selectLost(members, v.m)", "TestRecoveryDoesNotDeclare", "running acceptor"),
		makeMutant("M9 first directories", "controller/recovery", "directories, err = recordFirst", "_, err = recordFirst", "TestRestoredRetiredSet", "two signed maps"),
		makePackageMutant("migration refuses earlier backups", "node/acceptornode", "announce", "len(confirming) > len(m.Acceptors)/2", "len(confirming) > 0", "TestBackupFromBefore", "expected not-enrolled"),
		makeMutant("migration needs all", "controller/recovery", `every acceptor", v.m.Acceptors)`, `every acceptor", nil)`, "TestMigrationNeedsEvery", "too few acceptors"),
		makeMutant("migration needs previous directories", "controller/recovery", "2*len(wiped) >= len(v.m.Acceptors)", "false", "TestWipedAcceptorsNeitherVote", "two signed maps"),
		makeMutant("margin of the drain", "controller/wave", "missingCount > 1", "missingCount > 2", "TestChangeWaitsForFourth", revivedMajority),
	})
}
