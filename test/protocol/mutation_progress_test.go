package protocol

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

func detectByChannelTest(name, test, expectedOutput string, edits ...mutation.Edit) mutation.Mutant {
	mutant := detectByTrace(name, test, expectedOutput, edits...)
	mutant.Package = "internal/engine/channel"
	return mutant
}

// These rules only serve P4, P5 and P7, so their mutants cost a lease or time, never an overlap.
func TestRemovingWaiterRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("S1 withdrawal is final", "TestDelayedPrepareDoesNotUndoWithdrawal", "waiters",
			disable("engine/acceptor/prepare", "c.IsReleased(ballot, now)")),
		detectByTrace("S1 prepare expires", "TestDelayedPrepareDoesNotUndoWithdrawal", "waiters",
			disable("engine/acceptor/prepare", "!isCurrent")),
		detectByTrace("S1 withdrawal is ordered", "TestDelayedWithdrawalDoesNotRemoveLaterStandby", anyFailure,
			force("engine/acceptor/waiters", "w.counter <= counter")),
		detectByTrace("S1 resynchronization", "TestWaitersAreResynchronizedAfterAcceptorRestarts", "waiters",
			replace("engine/session/session", "return isNew", "return isNew && wasNew"),
			replace("engine/session/session", "isNew :=", "wasNew := s.id == 0\nisNew :=")),
		detectByTrace("S1 sessions in order", "TestRepliesOfEarlierSessionAreIgnored", "replays",
			force("engine/session/session", "header.SentAt >= s.repliedSentAt")),
		detectByTrace("S1 session ends", "TestUnacknowledgedWithdrawalEndsSession", "waiters",
			replace("engine/proposer/release", "s.End()", "_ = s")),
		detectByTrace("S2 promise is pushed", "TestExpiryPushesOnePromisePerMemberToFirstWaiter", timeout,
			disable("engine/acceptor/promiser", "candidate.id != requester")),
		detectByTrace("S2 promise is revoked", "TestAcceptanceRevokesPromise", "revoked",
			replace("engine/proposer/answers", "p.handleRevocation(a)", "")),
		detectByTrace("S3 target", "TestTransferPrefersNamedStandby", timeout,
			disable("engine/acceptor/vacancy", "ordered.node == v.target")),
		detectByTrace("S3 rank", "TestOnlyOneStandbyGoesFirst", anyFailure,
			replace("engine/acceptor/vacancy", "ordered.rank = w.rank", "")),
		detectByTrace("S3 order of arrival", "TestCandidatesOfEqualRankTakeTurns", "order of arrival",
			replace("engine/acceptor/vacancy", "cmp.Compare(a.counter, b.counter)", "0")),
		detectByTrace("S3 last holder", "TestLastHolderGoesLastWhateverItsRank", timeout,
			replace("engine/acceptor/promiser", "v.lastTerm = ballot", "")),
		detectByTrace("S3 last holder after an outage", "TestLastHolderYieldsToStandbyAfterMajorityRestart", "wrong order",
			disable("engine/proposer/ended_terms", "!p.hasVotingMajority(v.cell)")),
		detectByTrace("S3 earlier holder", "TestEarlierHolderWithoutClaimKeepsItsRank", "wrong order",
			force("engine/proposer/ended_terms", "!p.hasVotingMajority(v.cell)")),
		detectByTrace("S3 silent session", "TestReleaseSkipsStandbyThatIsSilentForAnotherVolume", timeout,
			disable("engine/acceptor/vacancy", "!isLive")),
		detectByTrace("S4 promises accumulate", "TestPromisesAccumulateBehindCrashedWaiters", anyFailure,
			replace("engine/acceptor/promiser", "p.timers.SetNoLaterThan(&v.timer, max(min(promiseAt, p.findReportReview(now, c, v)), v.computeEarliestReview(offeredAt)))", "")),
		detectByTrace("S4 first waiter goes alone", "TestSecondStandbyLeavesFirstItsRoundTrips", "proposes",
			disable("engine/acceptor/promiser", "now < promiseAt")),
		detectByTrace("S5 majority of promises", "TestProposeWaitsForMajorityOfPromises", "proposed",
			disable("engine/proposer/transitions", "!v.cell.Quorum.HasMajority(v.promised)")),
		detectByTrace("S5 silent majority", "TestProposerGivesUpWhenMajorityIsSilent", timeout,
			replace("engine/proposer/volume", "v.cell.FindSilentMembers()", "0")),
		detectByTrace("S5 retransmissions add little time", "TestRetransmittedProposesAddAtMostQuarterOfFirstGrant", "lasts beyond",
			replace("engine/session/renewer", "firstGrant*5/4", "firstGrant*5")),
		detectByTrace("R7 missed release ends its group", "TestGroupDoesNotKeepReleasedTermAlive", timeout,
			replace("engine/proposer/release", "g.Retire()", "_ = g")),
		detectByChannelTest("N5 end of a delay", "TestTimelyAnswerEndsLongLossTimeout", anyFailure,
			disable("engine/channel/loss", "!peer.isLate")),
		detectByTrace("S6 forwarding by a candidate", "TestProposerRelaysMissedRelease", timeout,
			disable("engine/proposer/requests", "v.tombstones != nil")),
		detectByTrace("S6 forwarding by the holder", "TestHolderRelaysMissedRelease", leaseLost,
			replace("engine/proposer/requests", "v.tombstones != nil", "v.tombstones != nil && v.state != stateHolding")),
		detectByTrace("S7 contested first grant", "TestFirstGrantIsShortOnlyWithFurtherCandidate", "first grant",
			force("engine/paxoslease/timing", "!isContested")),
		detectByTrace("S7 first grant of a large server", "TestContestedTermsOfLargeServerSurviveStallInTakeover", "terms have expired",
			force("engine/proposer/transitions", "p.claimCount <= maxClaimsForShortFirstGrant")),
		detectByTrace("S7 steps", "TestNewTermGrowsToFullDurationInSteps", timeout,
			replace("engine/session/rounds", "spareTime/4", "4*spareTime")),
		detectByTrace("S7 first step at once", "TestGrantThatMetAnotherRecordIsRenewedAtOnce", "left",
			disable("engine/session/renewer", "b.deadline.Get().Sub(blockedUntil) < g.firstGrant/2")),
		detectByTrace("S8 standby report", "TestHasStandbyFollowsWaiters", timeout,
			disable("engine/proposer/volume", "hasStandby != v.claim.HasStandby()")),
		detectByTrace("S8 standby confirms", "TestTransferToStandbyWhoseWithdrawalWasLostKeepsLease", "Transfer",
			replace("engine/acceptor/standby_checks", "c.questions = append(c.questions, question)",
				"c.questions = append(c.questions, question); c.handleConfirmation(question.standby, c.firstID+uint32(len(c.questions))-1)")),
		detectByTrace("S8 standby reaches a majority", "TestStandbyWithoutMajorityDoesNotConfirm", "Transfer",
			disable("engine/proposer/confirmations", "!pinged.Quorum.HasMajority(c.findVotingMembers(pinged, asked))")),
	})
}

func TestRemovingTryRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("S8 try does not register", "TestTryIsAnsweredAtOnceWithoutRegistering", timeout,
			disable("engine/acceptor/engine", "request.Flags.Has(wire.FlagTry)")),
		detectByTrace("S8 try registers", "TestTryOfLastHolderWinsAgainstRetryingStandbys", "no try",
			replace("engine/proposer/answers", "p.registerTry(now, a)", "")),
		detectByTrace("S8 try fails at a new term", "TestTryFailsAtOnceAfterHolderHasWithdrawnPrepare", timeout,
			replace("engine/acceptor/prepare", "case c.IsLive(now) &&", "case c.IsLive(now) && len(c.Tombstones) == 0 &&")),
		detectByTrace("S8 registered try withdraws", "TestCancelledTryWithdrawsItsWaiter", "waiters",
			disable("engine/proposer/transitions", "v.claim.isRegistered")),
		detectByTrace("S8 try is no standby", "TestRegisteredTryFailsWhenStandbyWins", "is a standby",
			replace("engine/acceptor/vote", "e.promiser.refuseTries(c)", "")),
	})
}

func TestRemovingBatchingRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R12 reserves push nothing", "TestReserveTakesNoPartInHandoverAndThenGetsTerm", "the reserve",
			disable("engine/proposer/requests", "!v.getActiveMembers().Has(member)")),
		detectByTrace("R12 only in a burst", "TestReserveTakesPartWithoutBurst", timeout,
			replace("engine/acceptor/promiser", "If(!isBurst || p.store.hasExpiredEarly(c))", "If(false)")),
		detectByTrace("R12 propose is deferred", "TestReserveTakesNoPartInHandoverAndThenGetsTerm", "the reserve",
			replace("engine/proposer/proposer", "stateProposing, channel.PriorityDeferred", "stateProposing, channel.PriorityLow")),
		detectByTrace("R12 reserves promise", "TestReserveReplacesActiveMemberThatDoesNotPromise", timeout,
			replace("engine/proposer/transitions", "v.needsReserves || v.promised != 0", "v.needsReserves || false")),
		detectByTrace("R12 reserves accept", "TestReserveReplacesActiveMemberThatDoesNotAccept", timeout,
			replace("engine/proposer/transitions", "p.requester.useReserves(v)", "")),
		detectByTrace("R12 active members change", "TestSilentMemberLeavesActiveMajority", timeout,
			replace("engine/session/table", "t.config.OnActiveChanged(now, changes)", "")),
		detectByTrace("R6 group release", "TestGroupReleaseHandsOverDrainedTerms", timeout,
			replace("engine/session/renewer", "r.releases.begin(now, g)", "_ = now")),
		detectByTrace("R6 group release spares held terms", "TestGroupReleaseSparesTermsThatHaveNotEnded", overlap,
			replace("engine/session/renewer", "len(g.ballots) == 0 && !g.isEnding()", "!g.isEnding()")),
		detectByTrace("R6 group release spares abandoned terms", "TestGroupReleaseSparesTermsThatHaveNotEnded", overlap,
			replace("engine/session/renewer", "len(g.ballots) == 0 && !g.isEnding() && !g.hadDetachment", "len(g.ballots) == 0")),
		detectByTrace("R6 group release spares detached terms", "TestGroupReleaseSparesTermWhoseDetachmentIsLost", overlap,
			replace("engine/session/detachment", "g.hadDetachment = true", "")),
		detectByTrace("R7 lost detachment ends its group", "TestLostDetachmentDoesNotDelayTakeover", anyFailure,
			replace("engine/session/detachment", "g.Retire()", "_ = g")),
		detectByChannelTest("N3 deferred handles wait", "TestDeferredHandlesWaitForAnotherDatagramOrFillOne", anyFailure,
			force("engine/channel/channel", "l.priority != PriorityDeferred")),
	})
}

func TestRemovingChannelRuleFailsTest(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByChannelTest("N1 loss makes pending", "TestLostHandleIsEncodedFromCurrentState", anyFailure,
			replace("engine/channel/loss", "peer.pending[lost.sendQueue].add(lost.handle)", "_ = lost")),
		detectByChannelTest("N2 complete reply", "TestOnlyCompleteReplyAcknowledgesRequest", anyFailure,
			force("engine/channel/peer", "r.received == r.expected")),
		detectByChannelTest("N3 one in flight", "TestOnlyFullDatagramsJoinOneInFlight", anyFailure,
			disable("engine/channel/send", "peer.hasSentPacket(priority)")),
		detectByChannelTest("N4 window", "TestWindowAdmitsHeartbeatsAndThenPeersByPriority", anyFailure,
			replace("engine/channel/window", "|| w.used < w.size", "|| w != nil")),
		detectByChannelTest("N5 probe budget", "TestSilentPeersShareOneProbeBudgetOutsideWindow", "probes",
			replace("engine/channel/window", "l.probeBudget.spend(now, tokenCount)", "l.probeBudget.spend(now, 0)")),
		detectByChannelTest("N6 repeat budget", "TestRepeatsShareOneBudget", "repeats",
			force("engine/channel/window", "l.repeatBudget.take(now)")),
		detectByChannelTest("N6 early repeat", "TestIdleNodeRepeatsSmallRequest", anyFailure,
			disable("engine/channel/send", "batch.Len() <= maxRepeatedSize")),
	})
}

func TestRemovingLastHolderRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("S3 token of the last term", "TestLastHolderYieldsAtMemberThatMissedItsTerm", "wrong order",
			replace("engine/proposer/requests", "v.endedTerm.token", "1")),
		detectByTrace("S3 last term in a try", "TestTryOfLastHolderYieldsAfterMajorityRestart", "wrong order",
			disable("engine/acceptor/prepare", "e.promiser.hasPrecedingWaiter(now, c, e.sender)")),
		detectByTrace("S3 successor is reported", "TestReleaserKeepsItsRankIfMemberMissedRelease", "wrong order",
			replace("engine/proposer/answers", "p.observeSuccessor(a)", "")),
		detectByTrace("S3 repeated release names no term", "TestReleaserKeepsItsRankIfMemberMissedRelease", "wrong order",
			replace("engine/proposer/ended_terms", "release.flags, release.target = 0, 0", "")),
		detectByTrace("S3 releaser keeps its token", "TestReleaserYieldsIfCellRestartsDuringHandover", "wrong order",
			force("engine/proposer/ended_terms", "v.claim == nil")),
		detectByTrace("S3 successor before the prepare", "TestReleaserKeepsItsRankIfItsPrepareFollowsHandover", "wrong order",
			disable("engine/acceptor/prepare", "c.Accepted.Counter > request.Value")),
		detectByTrace("S4 last holder after a restart wait", "TestLastHolderYieldsToSlowStandbyAfterRestartWait", "wrong order",
			disable("engine/acceptor/promiser", "candidate.tier == tierLastHolder")),
		detectByTrace("S5 turn after a restart wait", "TestStandbyKeepsAttemptWhileRestartedMembersAreSlow", "wrong order",
			disable("engine/proposer/volume", "v.cell.HasRecoveringMember()")),
	})
}
