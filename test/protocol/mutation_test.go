package protocol

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/mutation"
)

// What the test bed, the traces and the search print for each kind of failure.
const (
	overlap     = "overlap"
	revival     = "revival"
	staleAnswer = "stale answer"
	leaseLost   = "lease lost"
	timeout     = "is false after"
	anyFailure  = ""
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

func detectBySearch(name, test, expectedOutput string, edits ...mutation.Edit) mutation.Mutant {
	mutant := detectByTrace("search/"+name, test, expectedOutput, edits...)
	mutant.Package = "internal/paxoslease"
	return mutant
}

// The edits that both a trace and the search must detect.
var (
	allowOverwrite   = replace("paxoslease/record", "\t\tif r.Accepted.Owner != ballot.Owner {", "\t\tif false {")
	allowLowerBallot = disable("paxoslease/record", "ballot.Counter < r.Accepted.Counter")
	allowShortening  = replace("paxoslease/record", "max(r.Expiry, expiry)", "expiry")
	ignoreDrift      = replace("paxoslease/timing", "sentAt.Add(DivideByDrift(timeLeft))", "sentAt.Add(timeLeft)")
	acceptMinority   = replace("paxoslease/quorum", "return 2*bits.OnesCount16", "return 4*bits.OnesCount16")
	skipRestartWait  = replace("paxoslease/timing", "return maxLeaseDuration + maxLeaseDuration/100", "return 0")
	allowEqualToken  = replace("paxoslease/record", "return ballot.Counter > r.Promised.Counter", "return ballot.Counter >= r.Promised.Counter")
	releaseAnyBallot = replace("paxoslease/record", "ballot.Covers(r.Accepted)", "ballot.Owner == r.Accepted.Owner")
	ignoreDigest     = disable("paxoslease/group", "digest != g.Digest")
	coverAtOnce      = force("paxoslease/group", "g.Deadline > membership.horizon")
)

func TestRemovingRecordOrTimerRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R1 no overwrite", "TestProposeThatStalledAcrossCellRestartIsRefused", anyFailure, allowOverwrite),
		detectByTrace("R1 no overwrite by takeover", "TestTakeoverWithoutPrepareCannotDisplaceHolder", overlap, allowOverwrite),
		detectByTrace("R1 ballot never decreases", "TestDelayedRenewalAndReleaseOfEarlierTermAreHarmless", overlap, allowLowerBallot),
		detectByTrace("R1 expiry never moves earlier", "TestShortRenewalDoesNotShortenRecord", anyFailure, allowShortening),
		detectByTrace("R2 send time", "TestDeadlineCountsFromAnsweredTransmission", anyFailure,
			replace("proposer/holding", "v.term.AddAcceptance(v.cell.quorum, member, e.message.SentAt,", "v.term.AddAcceptance(v.cell.quorum, member, now,")),
		detectByTrace("R2 time left", "TestHolderCountsOnlyTimeThatAcceptorsHold", overlap,
			replace("acceptor/vote", "min(entry.Duration, e.record.Expiry.Sub(now))", "entry.Duration")),
		detectByTrace("R2 drift", "TestSlowHolderStopsBeforeFastAcceptorsExpire", overlap, ignoreDrift),
		detectByTrace("R2 majority", "TestMinorityCannotExtendLease", anyFailure, acceptMinority),
		detectByTrace("R2 no grant past deadline", "TestAcceptancesPastTheirDeadlineGrantNothing", "a reported a win",
			disable("paxoslease/term", "t.Deadline <= now"),
			disable("proposer/first_grant", "paxoslease.ComputeSupport(sentAt, hold) < now.Add(roundTrip*3/2)"),
			replace("proposer/first_grant", "e.retryAttempt(now, v)", "e.grant(now, v)")),
		detectByTrace("R2 expiry is final", "TestRepliesAfterDeadlineDoNotReviveTerm", revival,
			disable("paxoslease/term", "t.Phase != PhaseProposing && !t.IsHeld(now)"),
			replace("proposer/holding", "case !v.claim.IsValid(now):", "case false:")),
		detectByTrace("R2 compared at every use", "TestFirstCheckAfterSuspendFails", anyFailure, disable("proposer/claim", "now >= deadline")),
		detectByTrace("R3 restart wait", "TestRestartInBareMajorityGivesNoOverlap", overlap, skipRestartWait),
		detectByTrace("R3 drift", "TestRestartWaitRefusesEveryVoteButRecordsReleases", anyFailure,
			replace("paxoslease/timing", " + maxLeaseDuration/100", "")),
		detectByTrace("R3 maximum duration", "TestDurationAboveMaximumIsRefused", anyFailure, force("paxoslease/gate", "duration <= g.MaxLeaseDuration")),
		detectByTrace("R7 first grant", "TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds", "late takeover",
			replace("paxoslease/timing", "min(min(firstGrantBase, d.Lease/2)+3*roundTrip, d.Lease-d.RenewInterval, d.ComputeRenewal(0))", "d.Lease")),
		detectByTrace("R7 renewal", "TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds", "late takeover",
			replace("paxoslease/timing", "min(d.Lease, timeLeft+d.RenewInterval+extensionSlack)", "d.Lease")),
		detectByTrace("R7 growth", "TestNewTermGrowsToFullDurationAtOnce", anyFailure, disable("proposer/holding", "finished.duration < e.durations.Lease")),
		detectByTrace("R8 expiry", "TestReplayedRenewalsCannotPinLease", "pinned", replace("paxoslease/gate", "min(now, stamp.Clock)", "now")),
		detectByTrace("R8 incarnation", "TestReplayAcrossRestartCannotPinLease", "pinned", force("paxoslease/gate", "stamp.Incarnation == g.Incarnation")),
		detectByTrace("R8 refusal", "TestRequestForEarlierIncarnationIsRetriedAtOnce", "not refilled",
			replace("acceptor/vote", "e.refuse(entry, wire.RefusalStaleStamp, 0)", "")),
		detectByTrace("R8 retry at once", "TestRequestForEarlierIncarnationIsRetriedAtOnce", "not refilled",
			disable("proposer/vote", "refusal == wire.RefusalStaleStamp")),
	})
}

func TestRemovingAcquisitionOrReleaseRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R4 busy reply", "TestPrepareMeetsLiveRecordWithoutRaisingPromise", anyFailure,
			disable("paxoslease/record", "r.IsLive(now) && r.Accepted.Owner != ballot.Owner")),
		detectByTrace("R4 strictly higher", "TestTokenRisesAcrossOwners", "follows token", allowEqualToken),
		detectByTrace("R4 floor", "TestTokenRisesAcrossOwners", "follows token", replace("acceptor/store", "s.floor = max(s.floor, c.Promised.Counter)", "")),
		detectByTrace("R4 majority of promises", "TestProposeWaitsForMajorityOfPromises", anyFailure, disable("paxoslease/term", "!quorum.HasMajority(t.Promised)")),
		detectByTrace("R4 propose obeys promise", "TestProposeBelowPromiseIsRejected", anyFailure, disable("paxoslease/record", "!isRenewal && !r.allowsBallot(ballot)")),
		detectByTrace("R4 acceptance raises promise", "TestAcceptanceRaisesPromise", anyFailure,
			replace("paxoslease/record", "if ballot.Counter > r.Promised.Counter {", "if false {")),
		detectByTrace("R4 one attempt per volume", "TestSecondClaimLeavesLiveTermUntouched", anyFailure, disable("proposer/volume", "!wasFirst")),
		detectByTrace("R4 counters increase", "TestDelayedReleaseAcrossCellRestartIsHarmless", overlap,
			replace("proposer/engine", "max(e.counter, message.HighestCounter)", "message.HighestCounter")),
		detectByTrace("R4 old ballots are ignored", "TestAcceptancesOfGivenUpBallotAreIgnored", "a reported a win",
			disable("proposer/vote", "v.term.Counter != entry.Counter")),
		detectByTrace("R4 attempts give up", "TestProposerThatStopsReceivingDoesNotBlockRival", timeout,
			replace("proposer/attempt", "min(phaseTimeout+2*roundTrip+3*v.cell.getPacingInterval(now), e.durations.Lease/2)", "time.Hour + roundTrip")),
		detectByTrace("R5 renewal ignores promise", "TestHolderSurvivesRollingRestartWhileRivalPrepares", anyFailure,
			replace("paxoslease/record", "!isRenewal && !r.allowsBallot(ballot)", "!r.allowsBallot(ballot)")),
		detectByTrace("R6 term ends first", "TestLostReleaseIsRetransmittedUntilMajorityAcknowledges", "IsHeld() = true", replace("proposer/holding", "claim.Invalidate()", "")),
		detectByTrace("R6 completion by majority", "TestLostReleaseIsRetransmittedUntilMajorityAcknowledges", "IsReleaseComplete = true",
			replace("proposer/release", "if r.cell.quorum.HasMajority(r.acknowledged) {\n\t\tif r.ticket", "if true {\n\t\tif r.ticket")),
		detectByTrace("R6 counter at most the released", "TestRelayedTombstoneOfEarlierBallotIsHarmless", overlap, releaseAnyBallot),
		detectByTrace("R6 tombstone", "TestTombstoneBlocksDelayedRenewal", "restored", disable("paxoslease/record", "now < tombstone.Expiry")),
		detectByTrace("R6 tombstone per owner", "TestRivalsReleaseDoesNotBlockHolder", leaseLost,
			replace("paxoslease/record", "tombstone.Ballot.Covers(ballot)", "ballot.Counter <= tombstone.Ballot.Counter")),
		detectByTrace("R6 release after giving up", "TestProposerThatGivesUpReleasesItsBallot", timeout,
			replace("paxoslease/term", "t.Phase >= PhaseProposing", "t.Phase > PhaseProposing")),
		detectByTrace("R6 relay by proposer", "TestProposerRelaysMissedRelease", timeout, replace("acceptor/vote", "maxReportedTombstones = 4", "maxReportedTombstones = 0")),
		detectByTrace("R6 relay by holder", "TestHolderRelaysMissedRelease", leaseLost,
			replace("proposer/vote", "if v.contention != nil {", "if v.contention != nil && v.state != stateHolding {")),
		detectByTrace("R6 relay unchanged", "TestRelayedTombstoneOfEarlierBallotIsHarmless", overlap,
			replace("proposer/contention", "t.ballot.Covers(b.ballot) {", "t.ballot.Owner == b.ballot.Owner {\nt.ballot = b.ballot")),
		detectByTrace("R6 notice for the previous releaser", "TestReleaserTakesLeaseThatSuccessorReleasesAtOnce", timeout,
			disable("acceptor/notifier", "now < previous.expiry")),
		detectByTrace("R12 one first standby", "TestOnlyOneStandbyGoesFirst", anyFailure, replace("proposer/followers", "e.voucher.retract(v)", "")),
		detectByTrace("R6 repeated notice", "TestLostNoticeIsRepeated", timeout, replace("acceptor/notifier", "list.noticesLeft--", "list.noticesLeft = 0")),
	})
}

func TestRemovingLookupRuleFailsTrace(t *testing.T) {
	t.Parallel()
	ignoreClockSample := replace("proposer/subscription", "max(subscribedAt, e.message.Stamp.Clock)", "now")
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R9 holder confirms", "TestLookupThroughCutOffAcceptorAfterHandover", staleAnswer,
			replace("proposer/followers", "case v.isHeld(now):", "case true:"),
			replace("proposer/followers", "v.claim.Deadline().Sub(now)", "e.durations.Lease")),
		detectByTrace("R9 drift", "TestConfirmationDelayedPastDeadlineGivesUnknown", "expected unknown",
			replace("proposer/lookup_round", "paxoslease.ComputeSupport(e.message.SentAt, entry.Duration)", "e.message.SentAt.Add(entry.Duration)")),
		detectByTrace("R9 nonce", "TestLaterCallDoesNotShareEarlierConfirmation", staleAnswer, force("proposer/lookup", "l.waiters[count].firstNonce <= nonce")),
		detectByTrace("R9 watch", "TestLaterCallDoesNotShareEarlierConfirmation", staleAnswer, force("proposer/follow", "answer.AskedAt >= watch.startedAt")),
		detectByTrace("R11 retraction at release", "TestNewTermOfSameHolderIsNotConfirmedWithOldToken", staleAnswer, replace("proposer/vouch", "w.generation++", "")),
		detectByTrace("R11 retraction when invalid", "TestInvalidatedTermIsRetracted", "expected unknown", disable("proposer/vouch", "!a.claim.IsValid(now)")),
		detectByTrace("R11 retraction before expiry", "TestExpiringTermIsRetractedInTime", "past the deadline",
			replace("proposer/vouch", "e.retractShortTerms(now, challenge.Duration)", "e.retractShortTerms(now, 0)")),
		detectByTrace("R11 retraction of all", "TestManyRetractionsInOneRound", staleAnswer, disable("acceptor/relay", "entry.Flags&wire.FlagRetractAll != 0")),
		detectByTrace("R11 holder must vouch", "TestSilentHolderIsNotConfirmed", timeout, disable("proposer/relayed_term", "!report.HasVouched(uint32(term.slot))")),
		detectByTrace("R11 vouch of this round", "TestReplayedRelayTrafficGivesNoStaleAnswer", staleAnswer, disable("acceptor/relay", "ref.Round != r.round")),
		detectByTrace("R11 time of the subscribe", "TestDelayedRelayTrafficGivesNoStaleAnswer", staleAnswer,
			replace("proposer/subscription", "min(roundStart, max(subscribedAt, e.message.Stamp.Clock))", "now")),
		detectByTrace("R11 clock sample", "TestStoppedClockOfWatcherGivesNoStaleAnswer", staleAnswer, ignoreClockSample),
		detectByTrace("R11 clock sample during the round", "TestClockSampleDuringRoundGivesNoStaleAnswer", staleAnswer, force("acceptor/subscribers", "s.arrivedAt <= at")),
		detectByTrace("R11 report is new", "TestDuplicatedRelayTrafficGivesOneAnswerPerRound", anyFailure,
			disable("proposer/subscription", "entry.Counter < uint64(s.startedAt) || entry.Relay.Round < s.ref.Round")),
		detectByTrace("R11 no lost report", "TestReportAfterLostReportIsNotApplied", staleAnswer, disable("proposer/subscription", "entry.Relay.Round-s.ref.Round >= uint64(entry.Handle)")),
		detectByTrace("R11 report in time", "TestReportThatWaitedThroughPauseIsDiscarded", "expected unknown", disable("proposer/subscription", "now >= answer.ValidUntil")),
		detectByTrace("R11 log of skipped rounds", "TestReportCarriesRetractionsOfSkippedRounds", staleAnswer, replace("acceptor/feed", "for round := firstRound;", "for round := f.ref.Round;")),
		detectByTrace("R11 log is complete", "TestReusedSlotDoesNotConfirmEarlierHolder", staleAnswer,
			replace("acceptor/subscribers", "request.firstRound, s)", "max(request.firstRound+1, f.ref.Round)-1, s)")),
		detectByTrace("R11 slot is recent", "TestReusedSlotDoesNotConfirmEarlierHolder", staleAnswer,
			force("proposer/subscription", "ref.Round+wire.RelayLogRounds >= s.ref.Round")),
		detectByTrace("R11 every follower", "TestRetractionGoesOnlyToFollowersOfTerm", staleAnswer, replace("proposer/vouch", ".audience |=", ".audience =")),
		detectByTrace("R11 no lost upstream report", "TestRoundAfterLostUpstreamReportIsNotForwarded", staleAnswer, disable("acceptor/feed", "firstRound < f.oldestRound")),
		detectByTrace("R11 time of the upstream subscribe", "TestDelayedForwardingGivesNoStaleAnswer", staleAnswer,
			replace("acceptor/forwarding", "paxoslease.ComputeSupport(subscribedAt, waited)", "now"), ignoreClockSample),
		detectByTrace("R11 every part", "TestIncompleteReportIsNotApplied", staleAnswer, disable("wire/relay", "int(entry.Position) != a.partCount")),
		detectByTrace("R11 no missed retraction", "TestConfirmationOvertakenByRetractionIsNotRelayed", staleAnswer,
			disable("proposer/subscription", "!s.cannotMissRetraction(ref, result.AskedAt)")),
	})
}

func TestRemovingGroupRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R10 digest covers joins", "TestLostJoinDoesNotExtendTerm", overlap, ignoreDigest),
		detectByTrace("R10 digest covers leaves", "TestGroupDoesNotKeepDroppedTermAlive", anyFailure, replace("paxoslease/group", "g.Digest -= digest", "")),
		detectByTrace("R10 requests after the join", "TestRenewalFromBeforeJoinDoesNotCoverTerm", overlap, coverAtOnce),
		detectByTrace("R10 send time", "TestDeadlineCountsFromAnsweredTransmission", anyFailure, replace("proposer/group", "g.Add(g.cell.quorum, member, sentAt,", "g.Add(g.cell.quorum, member, now,")),
		detectByTrace("R10 time left", "TestGroupAcceptanceReportsTimeLeft", anyFailure, replace("acceptor/vote", "min(entry.Duration, g.Expiry.Sub(now))", "entry.Duration")),
		detectByTrace("R10 expiry is final", "TestRepliesAfterDeadlineDoNotReviveTerm", revival, replace("proposer/group", " || g.hasExpired(now) {", " {")),
		detectByTrace("R10 restart wait", "TestRestartWaitRefusesEveryVoteButRecordsReleases", anyFailure, disable("acceptor/vote", "!e.checkMayVote(now, entry)")),
		detectByTrace("R10 bounded extension", "TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds", "late takeover",
			replace("proposer/group", "Duration: e.durations.ComputeRenewal(deadline.Sub(now))", "Duration: e.durations.Lease")),
		detectByTrace("R10 keep-alive", "TestGroupDoesNotKeepHungVolumeAlive", timeout, force("proposer/group", "g.keepAliveCount == 0")),
		detectByTrace("R10 server keep-alive", "TestGroupStopsWithHungServer", timeout, disable("proposer/group", "e.keepAlive.hasLapsed(now, e.config.KeepAliveTimeout)")),
		detectByTrace("R10 mismatch dissolves", "TestRestartedAcceptorIsRefilledWithWholeGroup", anyFailure, disable("proposer/group", "wire.Refusal(entry.Value) == wire.RefusalMismatch")),
		detectByTrace("R10 groups in order", "TestReorderedJoinDoesNotMoveRecordBack", anyFailure, replace("acceptor/store", "current.key.id >= groupID", "current.key.id == groupID")),
		detectByTrace("R10 late join", "TestDelayedJoinCannotPinLease", "late takeover", disable("acceptor/store", "target.Expiry > stored.expiry")),
		detectByTrace("R10 replaced record is detached", "TestReplacedRecordLeavesGroup", anyFailure, disable("acceptor/store", "s.getBallot(c.slot) != ballot")),
	})
}

func TestRemovingSafetyRuleFailsSearch(t *testing.T) {
	t.Parallel()
	const (
		contest, takeovers   = "TestSearchOfContestWithRestart", "TestSearchOfTakeoversWithEqualCounters"
		secondAttempt, group = "TestSearchOfAttemptAfterReleasedTerm", "TestSearchOfGroup"
	)
	mutation.Run(t, []mutation.Mutant{
		detectBySearch("R1 no overwrite", contest, overlap, allowOverwrite),
		detectBySearch("R1 ballot never decreases", secondAttempt, overlap, allowLowerBallot),
		detectBySearch("R1 expiry never moves earlier", contest, overlap, allowShortening),
		detectBySearch("R2 drift", contest, overlap, ignoreDrift),
		detectBySearch("R2 majority", contest, anyFailure, acceptMinority),
		detectBySearch("R3 restart wait", contest, overlap, skipRestartWait),
		detectBySearch("R4 strictly higher", takeovers, "token order", allowEqualToken),
		detectBySearch("R6 counter at most the released", secondAttempt, overlap, releaseAnyBallot),
		detectBySearch("R10 digest", group, anyFailure, ignoreDigest),
		detectBySearch("R10 requests after the join", group, "a rival could win", coverAtOnce),
	})
}
