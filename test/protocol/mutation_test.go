package protocol

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// What the test bed and the traces print for each kind of failure.
const (
	overlap    = "overlap"
	revival    = "revival"
	leaseLost  = "lease lost"
	timeout    = "is false after"
	anyFailure = ""
)

// replace returns an edit of a file under internal/.
func replace(file, old, replacement string) mutation.Edit {
	return mutation.Edit{File: "internal/" + file + ".go", Old: old, New: replacement}
}

// disable returns an edit that makes a condition false, and keeps its variables in use.
func disable(file, condition string) mutation.Edit {
	return replace(file, condition, "(false && ("+condition+"))")
}

// force returns an edit that makes a condition true.
func force(file, condition string) mutation.Edit {
	return replace(file, condition, "(true || ("+condition+"))")
}

func detectByTrace(name, test, expectedOutput string, edits ...mutation.Edit) mutation.Mutant {
	return mutation.Mutant{Name: name, Edits: edits, Package: "test/protocol", Tests: "^" + test + "$", ExpectedOutput: expectedOutput}
}

func TestRemovingRecordOrTimerRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R1 no overwrite", "TestProposeThatStalledAcrossCellRestartIsRefused", anyFailure,
			disable("engine/paxoslease/record", "r.Accepted.Owner != ballot.Owner")),
		detectByTrace("R1 no overwrite by takeover", "TestOutdatedPromisesCannotDisplaceHolder", overlap,
			disable("engine/paxoslease/record", "r.Accepted.Owner != ballot.Owner")),
		detectByTrace("R1 ballot never decreases", "TestDelayedRenewalDoesNotLowerBallot", overlap,
			disable("engine/paxoslease/record", "ballot.Counter < r.Accepted.Counter")),
		detectByTrace("R1 expiry never moves earlier", "TestShortRenewalDoesNotShortenRecord", anyFailure,
			replace("engine/paxoslease/record", "max(r.Expiry, expiry)", "expiry")),
		detectByTrace("R2 send time", "TestDeadlineCountsFromAnsweredTransmission", anyFailure,
			replace("engine/proposer/answers", "HandleReply(now, sender, &message.Header,", "HandleReply(now, sender, &wire.Header{SentAt: now},")),
		detectByTrace("R2 time left", "TestGroupAcceptanceReportsTimeLeft", anyFailure,
			replace("engine/acceptor/vote", "min(request.Duration, g.Expiry.Sub(now))", "request.Duration")),
		detectByTrace("R2 time left after a suspend", "TestRenewalAfterStoppedClockCountsOnlyTimeThatAcceptorsHold", overlap,
			replace("engine/acceptor/vote", "min(request.Duration, g.Expiry.Sub(now))", "request.Duration")),
		detectByTrace("R2 drift", "TestSlowHolderStopsBeforeFastAcceptorsExpire", overlap,
			replace("engine/paxoslease/timing", "sentAt.Add(DivideByDrift(timeLeft))", "sentAt.Add(timeLeft)")),
		detectByTrace("R2 majority", "TestMinorityCannotExtendLease", anyFailure,
			replace("engine/paxoslease/quorum", "return 2*bits.OnesCount16", "return 4*bits.OnesCount16")),
		detectByTrace("R2 no grant past deadline", "TestAcceptancesPastTheirDeadlineGrantNothing", "a reported a win",
			replace("engine/session/renewer", "b.SupportedUntil().Sub(now) >= b.group.firstGrant/2", "b.SupportedUntil() != 0")),
		detectByTrace("R2 expiry is final", "TestRepliesAfterDeadlineDoNotReviveTerm", revival,
			replace("engine/proposer/proposer", "p.renewer.ExpireDue(now)", "")),
		detectByTrace("R2 compared at every use", "TestFirstCheckAfterSuspendFails", anyFailure,
			disable("engine/session/deadline", "now >= deadline"),
			replace("engine/session/deadline", "now < deadline", "deadline != 0")),
		detectByTrace("R3 restart wait", "TestRestartInBareMajorityGivesNoOverlap", overlap,
			replace("engine/paxoslease/timing", "return maxLeaseDuration + maxLeaseDuration/100", "return 0")),
		detectByTrace("R3 drift", "TestRestartWaitRefusesEveryVoteButRecordsReleases", anyFailure,
			replace("engine/paxoslease/timing", "maxLeaseDuration + maxLeaseDuration/100", "maxLeaseDuration")),
		detectByTrace("R3 maximum duration", "TestDurationAboveMaximumIsRefused", anyFailure,
			force("engine/paxoslease/gate", "duration <= g.MaxLeaseDuration")),
		detectByTrace("R7 first grant", "TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds", "late takeover",
			replace("engine/session/renewer", "request.Duration = b.computeProposeDuration(now)", "request.Duration = r.table.Durations().Lease")),
		detectByTrace("R7 renewal", "TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds", "late takeover",
			replace("engine/paxoslease/timing", "min(d.Lease, timeLeft+max(d.RenewInterval, d.DefaultInterval)+timing.ExtensionSlack)", "d.Lease")),
		detectByTrace("R8 expiry", "TestReplayedRenewalsCannotPinLease", "pinned",
			replace("engine/paxoslease/gate", "min(now, stamp.Clock)", "now")),
		detectByTrace("R8 incarnation", "TestStampOfOtherIncarnationIsRefused", anyFailure,
			force("engine/paxoslease/gate", "stamp.Incarnation == g.Incarnation")),
		detectByTrace("R8 retry at once", "TestRequestForEarlierIncarnationIsRetriedAtOnce", "not refilled",
			replace("engine/session/renewer", "r.sendRound(now, g, r.earlyQueue, members)", "")),
	})
}

func TestRemovingAcquisitionOrReleaseRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R4 strictly higher", "TestAcceptanceRaisesPromise", anyFailure,
			replace("engine/paxoslease/record", "return ballot.Counter > r.Promised.Counter", "return ballot.Counter >= r.Promised.Counter")),
		detectByTrace("R4 floor", "TestFreedRecordKeepsItsPromise", anyFailure,
			replace("engine/acceptor/store", "s.raiseFloor(c.Promised.Counter)", "")),
		detectByTrace("R4 propose obeys promise", "TestAcceptanceRaisesPromise", anyFailure,
			disable("engine/paxoslease/record", "!isRenewal && !r.allowsBallot(ballot)")),
		detectByTrace("R4 acceptance raises promise", "TestAcceptanceRaisesPromise", anyFailure,
			disable("engine/paxoslease/record", "ballot.Counter >= r.Promised.Counter")),
		detectByTrace("R4 one attempt per volume", "TestSecondClaimLeavesLiveTermUntouched", anyFailure,
			disable("engine/proposer/claims", "v.claim != claim")),
		detectByTrace("R4 counters increase", "TestDelayedReleaseAcrossCellRestartIsHarmless", overlap,
			replace("engine/proposer/answers", "max(p.counters.highest, message.HighestCounter)", "message.HighestCounter")),
		detectByTrace("R4 old ballots are ignored", "TestAcceptancesOfGivenUpBallotAreIgnored", "a reported a win",
			force("engine/proposer/answers", "a.Counter == v.counter"),
			disable("engine/session/renewer", "answer.Group != g.id")),
		detectByTrace("R5 renewal ignores promise", "TestRenewalRefillsAcceptorWithHigherFloor", anyFailure,
			replace("engine/paxoslease/record", "!isRenewal && !r.allowsBallot(ballot)", "!r.allowsBallot(ballot)")),
		detectByTrace("R6 term ends first", "TestLostReleaseIsRetransmittedUntilMajorityAcknowledges", "IsHeld() = true",
			replace("engine/proposer/transitions", "claim.Invalidate()", "")),
		detectByTrace("R6 completion by majority", "TestLostReleaseIsRetransmittedUntilMajorityAcknowledges", "IsReleaseComplete = true",
			force("engine/proposer/release", "v.cell.Quorum.HasMajority(v.release.acknowledged)")),
		detectByTrace("R6 counter at most the released", "TestRelayedTombstoneOfEarlierBallotIsHarmless", overlap,
			replace("engine/paxoslease/record", "ballot.Covers(r.Accepted)", "ballot.Owner == r.Accepted.Owner")),
		detectByTrace("R6 tombstone", "TestTombstoneBlocksDelayedRenewal", "restored",
			disable("engine/paxoslease/record", "now < tombstone.Expiry")),
		detectByTrace("R6 tombstone per owner", "TestRivalsReleaseDoesNotBlockHolder", leaseLost,
			replace("engine/paxoslease/record", "tombstone.Ballot.Covers(ballot)", "ballot.Counter <= tombstone.Ballot.Counter")),
		detectByTrace("R6 release after giving up", "TestProposerThatGivesUpReleasesItsBallot", timeout,
			replace("engine/proposer/transitions", "p.releaser.begin(now, v, releasedBallot{}, nil)", "")),
	})
}

func TestRemovingGroupRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R10 only attached members count", "TestLostJoinDoesNotExtendTerm", overlap,
			disable("engine/paxoslease/group", "!attached.Has(member)")),
		detectByTrace("R10 attachment ends with the instance", "TestExpiredGroupInstanceDoesNotSupportItsTerms", anyFailure,
			replace("engine/session/group", "b.Attached()&^members", "b.Attached()")),
		detectByTrace("R10 expiry never moves earlier", "TestShortRenewalDoesNotShortenGroup", anyFailure,
			replace("engine/paxoslease/group", "max(g.Expiry, expiry)", "expiry")),
		detectByTrace("R10 groups in order", "TestReorderedJoinDoesNotMoveRecordBack", overlap,
			force("engine/paxoslease/group", "target >= g")),
		detectByTrace("R10 dropped term ends its group", "TestGroupDoesNotKeepDroppedTermAlive", anyFailure,
			replace("engine/session/renewer", "b.group.hasUnreleasedRecord = true", "")),
		detectByTrace("R10 keep-alive", "TestGroupDoesNotKeepHungVolumeAlive", timeout,
			disable("engine/session/group", "g.monitoredCount > 0")),
		detectByTrace("R10 server keep-alive", "TestGroupStopsWithHungServer", timeout,
			force("engine/proposer/transitions", "p.config.KeepAliveTimeout <= 0")),
		detectByTrace("R10 repair", "TestRestartedAcceptorIsRefilledWithWholeGroup", anyFailure,
			force("engine/session/rounds", "!g.isIncompleteAt(1<<member)")),
	})
}
