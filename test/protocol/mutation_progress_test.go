package protocol

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/mutation"
)

// These rules only serve P4, P5 and P7, so their mutants cost a lease or time, never an overlap.
func TestRemovingContentionRuleFailsTrace(t *testing.T) {
	t.Parallel()
	const outdatedPromise = "TestRivalWithOutdatedPromiseDoesNotBlockHolder"
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("first grant outlasts records", "TestTakeoverOutlastsRecordOfCrashedHolder", leaseLost,
			replace("proposer/contention", "last = max(last, freeAt)", "_ = freeAt")),
		detectByTrace("renewal precedes grant", "TestFirstGrantOutlastsRecordOfCrashedHolder", leaseLost, force("proposer/first_grant", "e.isFirstRenewalSafe(now, v, roundTrip)")),
		detectByTrace("promises before a higher ballot", outdatedPromise, "proposed", disable("proposer/attempt", "b.ballot.Counter >= v.term.Counter")),
		detectByTrace("promises before a restart wait", outdatedPromise, "proposed", disable("proposer/attempt", "p.acceptor.votesFrom > v.round.startedAt")),
		detectByTrace("contested grant is renewed", "TestContestedGrantIsRenewedAtOnce", "left", force("proposer/holding", "v.failureCount == 0")),
		detectByTrace("contested takeover prepares", "TestRejectedStandbyDoesNotSkipPrepare", "proposed", replace("proposer/standby", " || v.wasRejected", "")),
		detectByTrace("no poll at the expiry", "TestTakeoversAfterExpiryFollowRank", leaseLost, disable("proposer/standby", "pollAt > freeAt.Add(-2*imminentExpiry)")),
		detectByTrace("slower members are asked", "TestFirstGrantOutlastsRecordOfCrashedHolder", timeout,
			replace("proposer/attempt", "e.resendVoteRequests(now, v, v.round.skipped&timely)", "refused |= v.round.skipped & timely")),
		detectByTrace("unanswered prepare keeps its counter", "TestDeafProposerDoesNotPreemptSlowRival", "raised the promise", force("proposer/attempt", "!v.isPrepareUnanswered")),
		detectByTrace("preempted propose is repeated", "TestPreemptedProposeNeedsNoNewPrepare", timeout, disable("proposer/retry", "!v.round.isRepeated")),
		detectByTrace("propose outbids prepares", "TestPreemptedProposeIsRepeatedAboveRivalsPrepares", leaseLost,
			disable("proposer/retry", "!v.round.isRepeated"), disable("proposer/attempt", "v.wasRejected")),
		detectByTrace("random counter step", "TestRejectedCandidatesChooseDifferentCounters", "expected two", force("proposer/retry", "!v.wasRejected")),
		detectByTrace("turn covers an attempt", "TestSecondStandbyLeavesFirstItsRoundTrips", "prepares", replace("proposer/standby", "3*v.cell.estimateRoundTrip(now)", "0")),
		detectByTrace("urgent handover", "TestHandoverRetransmitsOftenEnoughForLoss", "transmissions", disable("proposer/attempt", "c.releaseSeenAt != 0")),
		detectByTrace("handover is not paced", "TestHandoverIsNotPacedAfterRiseInDelay", timeout, replace("proposer/vote", "isUrgent := v.isUrgent(now)", "isUrgent := false")),
		detectByTrace("retransmissions allow for the round trip", "TestRenewalOnSlowLinkSurvivesNineLossesInLastSecond", leaseLost,
			replace("proposer/holding", "deadline.Sub(now)-c.getRoundTrip()", "deadline.Sub(now)")),
		detectByTrace("renewal at a record's expiry", "TestHolderRenewsAsSoonAsRivalsRecordExpires", leaseLost, disable("proposer/attempt", "v.state == stateHolding && freeAt > now")),
		detectByTrace("late notice prepares", "TestStandbyPreparesAfterAcceptorsNotice", "proposed",
			replace("proposer/standby", "entry.Position; !e.message.FromAcceptor", "entry.Position; true")),
		detectByTrace("only a majority extends", "TestMinorityDoesNotProlongItsRecords", "expected 1",
			replace("proposer/first_grant", "e.evaluateAttempt(now, v)", "v.round = round{startedAt: now}; e.transmitAttempt(now, v)")),
		detectByTrace("sample names the term", "TestSampleTellsNewTermOfSameHolderApart", timeout, force("proposer/sampling", "entry.Ballot.Counter == v.registeredToken")),
		detectByTrace("rival finishes first", "TestCandidateLetsRivalFinishItsPropose", "proposed", replace("proposer/attempt", "v.findRivalsDeadline(now);", "now;")),
		detectByTrace("age of a busy reply", "TestDelayedBusyRepliesDoNotPostponeTakeover", timeout,
			replace("proposer/contention", "min(now.Sub(e.message.SentAt), maxRoundTrip)", "now.Sub(e.message.SentAt)")),
		detectByTrace("handover asks silent members", "TestHandoverKeepsAskingSilentMemberThatItNeeds", timeout,
			disable("proposer/attempt", "v.state == stateAttempting && v.isUrgent(now)")),
		detectByTrace("other ports", "TestRenewalAvoidsDeadFlow", leaseLost, disable("proposer/vote", "sendCount%3 == 0")),
		detectByTrace("overtaken replies", "TestReplayedRepliesDoNot(Slow|Postpone)Retransmission", anyFailure, force("proposer/peer", "header.SentAt >= p.acceptor.answeredUntil")),
		detectByTrace("registration outlasts a late prepare", "TestDelayedPrepareDoesNotUnregisterStandby", timeout, force("acceptor/notifier", "w.counter <= counter")),
		detectByTrace("only a term ends a yield", "TestFailedAttemptDoesNotEndYield", timeout, force("proposer/standby", "entry.Flags&wire.FlagTerm != 0")),
		detectByTrace("standbys are inherited", "TestSuccessorNotifiesStandbyThatOnlyItsPredecessorKnew", timeout, force("proposer/inheritance", "inherited == nil")),
		detectByTrace("probe ignores earlier answers", "TestTransferToCrashedStandbyKeepsLease", "Transfer", disable("proposer/transfer", "e.message.SentAt < p.sentAt")),
	})
}

func TestRemovingRotationOrBulkRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R13 a majority remains", "TestTickRenewsAtMajorityAndKeepsEveryRecordLive", anyFailure,
			replace("proposer/rotation", "return c.heldCount > 0 &&", "return false &&")),
		detectByTrace("R13 no skip twice", "TestTickRenewsAtMajorityAndKeepsEveryRecordLive", anyFailure, force("proposer/rotation", "!m.wasSkipped")),
		detectByTrace("R14 only granted terms join", "TestYoungGroupDoesNotKeepHalfWonVolumeAlive", anyFailure, force("proposer/bulk", "v.state == stateHolding")),
	})
}
