package lookup

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// What the test bed and the traces print for each kind of failure.
const (
	staleAnswer = "stale answer"
	timeout     = "is false after"
)

// replace returns an edit of a file under internal/engine/lookup.
func replace(file, old, replacement string) mutation.Edit {
	return mutation.Edit{File: "internal/engine/lookup/" + file + ".go", Old: old, New: replacement}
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
	return mutation.Mutant{Name: name, Edits: edits, Package: "test/lookup", Tests: "^" + test + "$", ExpectedOutput: expectedOutput}
}

func TestRemovingLookupRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R9 holder checks its term", "TestTermThatApplicationInvalidatesIsNotConfirmed", "expected unknown",
			disable("confirmer", "!term.IsValid(now)"), replace("confirmer", "term.Deadline().Sub(receivedAt)", "DefaultTimeout")),
		detectByTrace("R9 time left counts from the question", "TestFirstStandbyConfirmsAtItsGrantWithoutFurtherRequest", timeout,
			replace("confirmer", "c.confirm(now, request.receivedAt,", "c.confirm(now, now,")),
		detectByTrace("R9 time left of a kept question", "TestDelayedConfirmationOfStandbyGivesNoAnswer", "expected unknown",
			replace("confirmer", "c.confirm(now, request.receivedAt,", "c.confirm(now, request.receivedAt.Add(-DefaultTimeout),")),
		detectByTrace("N4 own pause", "TestPauseOfReaderDoesNotThrottleIt", timeout, replace("client", "c.channel.ObserveResume(now)", "")),
		detectByTrace("no early question in a queue", "TestReaderWithQueuedRequestsWaitsForPush", "expected 0", disable("resolver_pass", "c.isStandby()")),
		detectByTrace("late calls locate first", "TestLocateOfLateCallPassesQueuedQuestions", timeout, disable("resolver_pass", "r.peers.hasTimelyAnswers()")),
		detectByTrace("pushes wait for a backlog", "TestWatchersDoNotDelayDrainToServerBehindBottleneck", timeout,
			disable("waits", "t.config.IsBacklogged(now, server)")),
		detectByTrace("R9 records are hints", "TestLookupDoesNotNameProposerThatNeverWon", staleAnswer,
			replace("resolver_pass", "r.addCandidate(now, q, reply)", `r.answerCalls(now, q, reply.Counter, Answer{Holder: "a", Token: reply.Ballot.Counter})`)),
		detectByTrace("R9 drift", "TestConfirmationDelayedPastDeadlineGivesUnknown", "expected unknown",
			replace("resolver", "paxoslease.ComputeSupport(message.SentAt, reply.Duration)", "paxoslease.ComputeSupport(message.SentAt.Add(reply.Duration), 0)")),
		detectByTrace("R9 nonce", "TestLaterCallDoesNotShareEarlierConfirmation", staleAnswer, force("resolver", "q.calls[count].nonce <= nonce")),
		detectByTrace("R9 watch", "TestLaterCallDoesNotShareEarlierConfirmation", staleAnswer, force("watches", "watch.nonce <= reply.Counter")),
		detectByTrace("R11 new watch", "TestReportOlderThanWatchDoesNotAnswerIt", staleAnswer, replace("watches", "v.unsubscribe() // A round", "// A round")),
		detectByTrace("R11 invalidation at release", "TestNewTermOfSameHolderIsNotConfirmedWithOldToken", staleAnswer, replace("registry", "r.invalidationSequence++", "")),
		detectByTrace("R11 invalidation when invalid", "TestTermThatApplicationInvalidatesIsNotConfirmed", "expected unknown",
			replace("registry", "short = append(short, registered)", "")),
		detectByTrace("R11 time left", "TestExpiringTermIsInvalidatedInTime", "past the deadline", replace("registry", "< request.Duration", "< 0")),
		detectByTrace("R11 invalidation of all", "TestManyInvalidationsInOneRound", staleAnswer, disable("relay/round", "heartbeat.Flags.Has(wire.FlagAllTerms)")),
		detectByTrace("R11 holder must answer", "TestSilentHolderIsNotConfirmed", timeout, force("subscription", "!absent.Has(uint32(term.slot))")),
		detectByTrace("R11 heartbeat of this round", "TestReplayedRelayTrafficGivesNoStaleAnswer", staleAnswer,
			disable("relay/round", "heartbeat.Relay.Round != c.getOpenRound()")),
		detectByTrace("R11 stopped local clock", "TestClockOfWatcherThatStopsBeforeRoundGivesNoStaleAnswer", staleAnswer,
			replace("relay/clock", "min(forwards, backwards)", "max(forwards, backwards)")),
		detectByTrace("R11 stopped remote clock", "TestStoppedClocksGiveNoStaleAnswer", staleAnswer,
			replace("relay/clock", "min(forwards, backwards)", "max(forwards, backwards)")),
		detectByTrace("R11 report in time", "TestReportThatWaitedThroughPauseIsDiscarded", "expected unknown", disable("subscription", "now >= answer.ValidUntil")),
		detectByTrace("R11 whole log", "TestIncompleteReportIsNotApplied", staleAnswer, disable("subscription", "report.Counter > s.position")),
		detectByTrace("R11 gap in the log", "TestTermFromBeforeFirstFetchIsConfirmedAgain", staleAnswer, replace("subscription", "case hasGap:", "case false:")),
		detectByTrace("R11 overtaken confirmation", "TestConfirmationOvertakenByInvalidationIsNotRelayed", staleAnswer, force("subscription", "askedAt > s.advancedAt")),
		detectByTrace("R11 reused slot", "TestReusedSlotDoesNotConfirmEarlierHolder", staleAnswer,
			force("subscription", "ref.Round+relay.SlotRetentionRounds >= s.ref.Round")),
		detectByTrace("R11 freed slot", "TestReusedSlotDoesNotConfirmDeadHolder", staleAnswer, replace("relay/round", "c.invalidateSlot(s) //", "//")),
		detectByTrace("R11 every watcher", "TestInvalidationGoesOnlyToWatchersOfTerm", staleAnswer, replace("registry", ".audience |=", ".audience =")),
		detectByTrace("R11 time of a mirrored round", "TestDelayedForwardingGivesNoStaleAnswer", staleAnswer,
			replace("relay/mirror", "m.remoteClock.FindRoundStart(message)", "now"), replace("relay/clock", "min(forwards, backwards)", "max(forwards, backwards)")),
	})
}
