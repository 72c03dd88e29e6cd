package failover

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// What the test bed and the traces print for each kind of failure.
const (
	overlap        = "overlap"
	expiredEarly   = "expired although covered"
	notExpired     = "not expired"
	monitorPackage = "internal/engine/monitor"
)

// replace returns an edit of a file under internal/engine.
func replace(file, old, replacement string) mutation.Edit {
	return mutation.Edit{File: "internal/engine/" + file + ".go", Old: old, New: replacement}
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
	return mutation.Mutant{Name: name, Edits: edits, Package: "test/failover", Tests: "^" + test + "$", ExpectedOutput: expectedOutput}
}

var mutants = []mutation.Mutant{
	detectByTrace("F1 drift", "TestSlowHolderStopsBeforeFastMonitorReports", overlap,
		replace("liveness/tracker", "paxoslease.ComputeSupport(message.SentAt, ", "paxoslease.ComputeSupport(message.SentAt.Add(t.config.Timeout/50), ")),
	detectByTrace("F1 gap between monitors", "TestReportOfFormerMonitorFallsIntoLapse", overlap,
		replace("liveness/beacon", "b.gapEnd = b.sentAt.Add(b.sentTimeout)", "")),
	detectByTrace("F1 length of the gap", "TestReportOfFormerMonitorFallsIntoLapse", "the gap between monitors is",
		replace("liveness/beacon", "b.sentAt.Add(b.sentTimeout)", "b.sentAt.Add(b.sentTimeout - time.Millisecond)")),
	detectByTrace("F2 lapse", "TestBeaconReplyAloneResumesNoTerm", overlap,
		replace("liveness/transitions", "lastLapse: lastLapse}", "lastLapse: min(lastLapse, t.GetLease().lastLapse)}")),
	detectByTrace("F3 timeout", "TestSlowHolderStopsBeforeFastMonitorReports", overlap,
		replace("monitor/owner", "timeout)\n\to.dueAt = now.Add(timeout)", "timeout)\n\to.dueAt = now.Add(paxoslease.DivideByDrift(timeout))")),
	{
		Name: "F3 only acceptors report", Package: monitorPackage, Tests: "^TestServerCredentialSpeaksOnlyForItself$", ExpectedOutput: "has reports",
		Edits: []mutation.Edit{replace("wire/credential", "case header.FromAcceptor:", "case false:")},
	},
	detectByTrace("F4 plain request", "TestCoverageIsMaximumOfAllRequests", expiredEarly,
		replace("acceptor/coverage", "header.ComputeCoverage(maxLeaseDuration)", "header.ComputeCoverage(0 * maxLeaseDuration)")),
	detectByTrace("F4 across sessions", "TestCoverageOutlastsSession", expiredEarly,
		replace("acceptor/sessions", "inherited = s.coverage", "")),
	detectByTrace("F5 only beyond the coverage", "TestCoverageIsMaximumOfAllRequests", expiredEarly,
		disable("acceptor/coverage", "lapsedAt <= s.coverage.coveredUntil")),
	detectByTrace("F5 no tombstone", "TestEarlyExpiryEndsInstanceWithoutTombstone", notExpired,
		replace("acceptor/coverage", "expireEarly(now, s.groups[id])", "scheduleRelease(now, s.groups[id], wire.FlagExpired)")),
	detectByTrace("F6 coverage", "TestBeaconReplyAloneResumesNoTerm", overlap,
		force("liveness/coverage", "coveredUntil >= lease.lastLapse")),
	detectByTrace("F7 no new attachment", "TestDelayedRenewalsResumeNoTerm", overlap,
		replace("session/suspension", "return !b.isSuspended ||", "return true ||")),
	detectByTrace("F7 despite a postponed review", "TestDelayedRenewalResumesNoTermAmongMany", overlap,
		disable("session/budget", "g.postponed.reviewsSuspensions")),
	detectByTrace("R2 despite a postponed expiry", "TestLateRepliesReviveNoTermAmongMany", "revival", disable("session/budget", "g.renewer.hasOverdueGroups")),
	detectByTrace("F7 only without an early expiry", "TestDelayedMoveResumesNoTerm", overlap,
		force("acceptor/coverage", "c.expiredEarlyAt == 0")),
	detectByTrace("F7 only former supporters", "TestMoveToFurtherMembersResumesNoTerm", overlap,
		replace("session/suspension", "(b.HasFormerSupport(now, member) &&", "(true &&")),
	detectByTrace("F7 no single request", "TestSuspendedTermGivesRestartedMemberNoGeneration", "stale copy",
		disable("proposer/requests", "now >= v.claim.Deadline()")),
	detectByTrace("F7 a move creates no record", "TestSuspendedMoveCreatesNoRecord", "accepted the suspended term",
		disable("acceptor/vote", `request.Flags.Has(wire.FlagIfLive)`)),
	detectByTrace("F10 confirmation", "TestSuspendedHolderConfirmsNoLookup", "stale answer",
		replace("lookup/confirmer", "!term.IsValid(now)", "now >= term.Expiry()")),
	detectByTrace("F11 only during a lapse", "TestHolderThatOnlyTransmitsStopsBeforeItIsReported", overlap,
		replace("liveness/tracker", "return t.hasLapsed(now) &&", "return t.hasLapsed(now.Add(t.config.Timeout/2)) &&")),
	detectByTrace("F14 no timeout ends before an earlier one", "TestLateHolderStopsBeforeItIsReported", overlap,
		replace("liveness/timeout", "	a.end = now.Add(timeout)\n", "	a.end = 0\n")),
	detectByTrace("F14 gap between monitors", "TestLateHolderLeavesGapUntilLongestTimeout", overlap,
		replace("liveness/beacon", "b.sentAt.Add(b.sentTimeout)", "b.sentAt.Add(b.timeout.base)")),
	detectByTrace("F14 restarted monitor", "TestRestartedMonitorWaitsForLongestTimeout", overlap,
		replace("monitor/monitor", "max(o.dueAt, m.firstReportAt)", "o.dueAt")),
	detectByTrace("F15 only without a report", "TestReportedPauseResumesNoTerm", overlap,
		disable("liveness/tracker", "reportedLapse > lease.lastLapse")),
	detectByTrace("F15 only the same registration", "TestPauseThatMonitorHasForgottenResumesNoTerm", overlap,
		force("liveness/beacon", "header.Stamp == b.registration")),
	detectByTrace("F15 not after a flagged beacon", "TestRepliesFromBeforeIsolationResumeNoTerm", overlap,
		disable("liveness/beacon", "coverage == wire.CoverageIsolated")),
	detectByTrace("F12 only the latest request revokes", "TestCoverageIsMaximumOfAllRequests", expiredEarly,
		replace("acceptor/coverage", "wire.CoverageRevoking && isLatest", "wire.CoverageRevoking")),
	detectByTrace("F12 late reply", "TestLateReplyCoversNoLapseBeforeLaterRevocation", overlap,
		replace("liveness/coverage", "min(until, header.SentAt)", "min(until, t.revokedAt)")),
	detectByTrace("F12 the owner revokes", "TestRevokedCoverageSupportsNoTerm", overlap,
		replace("session/suspension", "g.coverage.Revoke(now)", "_ = g")),
}

func TestRemovingFailoverRuleFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, mutants)
}
