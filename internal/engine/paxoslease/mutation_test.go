//go:build long

package paxoslease

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// replaceText returns an edit of a file of this package.
func replaceText(file, old, replacement string) mutation.Edit {
	return mutation.Edit{File: "internal/engine/paxoslease/" + file + ".go", Old: old, New: replacement}
}

// disableCondition returns an edit that makes condition false, and keeps its variables in use.
func disableCondition(file, condition string) mutation.Edit {
	return replaceText(file, condition, "(false && ("+condition+"))")
}

// newMutant returns a mutant for which the test TestSearchOf<search> must report violation.
func newMutant(name, search, violation string, edit mutation.Edit) mutation.Mutant {
	return mutation.Mutant{
		Name:           name,
		Edits:          []mutation.Edit{edit},
		Package:        "internal/engine/paxoslease",
		Tests:          "^TestSearchOf" + search + "$",
		ExpectedOutput: violation + ", after:",
	}
}

func TestRemovingSafetyRuleFailsSearch(t *testing.T) {
	mutation.Run(t, append(listStateMachineMutants(), listEngineRuleMutants()...))
}

func listStateMachineMutants() []mutation.Mutant {
	return []mutation.Mutant{
		newMutant("R1 no overwrite", "CellWithRenewals", violationOverlap,
			replaceText("record", "\t\tif r.Accepted.Owner != ballot.Owner {", "\t\tif false {")),
		newMutant("R1 ballot never decreases", "MemberWithTickets", violationSupport,
			disableCondition("record", "ballot.Counter < r.Accepted.Counter")),
		newMutant("R1 expiry never moves earlier", "MemberWithMove", violationSupport,
			replaceText("record", "max(r.Expiry, expiry)", "expiry")),
		newMutant("R2 drift", "CellWithRenewals", violationOverlap,
			replaceText("timing", "sentAt.Add(DivideByDrift(timeLeft))", "sentAt.Add(timeLeft)")),
		newMutant("R2 majority", "CellWithRestart", violationOverlap,
			replaceText("quorum", "return 2*bits.OnesCount16", "return 4*bits.OnesCount16")),
		newMutant("R3 restart wait", "CellWithRestart", violationOverlap,
			replaceText("timing", "return maxLeaseDuration + maxLeaseDuration/100", "return 0")),
		newMutant("R4 strictly higher", "CellWithEqualCountersAndRestart", violationTokenOrder,
			replaceText("record", "return ballot.Counter > r.Promised.Counter", "return ballot.Counter >= r.Promised.Counter")),
		newMutant("R4 propose obeys promise", "CellWithRenewals", violationTokenOrder,
			disableCondition("record", "!isRenewal && !r.allowsBallot(ballot)")),
		newMutant("R5 renewal replaces promise of equal counter", "CellWithEqualCountersAndRestart", violationTokenOrder,
			replaceText("record", "if ballot.Counter >= r.Promised.Counter {", "if ballot.Counter > r.Promised.Counter {")),
		newMutant("R6 counter at most the released", "MemberWithTickets", violationSupport,
			replaceText("record", "ballot.Covers(r.Accepted)", "ballot.Owner == r.Accepted.Owner")),
		newMutant("R6 same owner", "MemberWithTwoWaiters", violationSupport,
			replaceText("record", "ballot.Covers(r.Accepted)", "ballot.Counter >= r.Accepted.Counter")),
		newMutant("R10 no move to lower group", "MemberWithMove", violationSupport,
			replaceText("group", "return target >= g", "return true")),
		newMutant("R10 expired instance is not renewed", "MemberWithMove", violationSupport,
			disableCondition("group", "now >= g.Expiry")),
		newMutant("R10 instance expiry never moves earlier", "MemberWithMove", violationSupport,
			replaceText("group", "max(g.Expiry, expiry)", "expiry")),
		newMutant("R10 support is for one instance", "MemberWithRestart", violationSupport,
			disableCondition("group", "instance != s.instances[member]")),
		newMutant("R10 new instance discards support", "MemberWithSessionEnd", violationSupport,
			replaceText("group", "s.until[member] = 0", "")),
		newMutant("R10 only attached members count", "MemberWithMove", violationSupport,
			disableCondition("group", "!attached.Has(member)")),
	}
}

// listEngineRuleMutants edits the rules that the model restates. They show that an engine needs each rule.
func listEngineRuleMutants() []mutation.Mutant {
	const (
		acceptor = "model_acceptor_test"
		owner    = "model_owner_test"
	)
	return []mutation.Mutant{
		newMutant("R2 send time", "MemberWithTickets", violationSupport,
			replaceText(owner, "r.sentAt", "s.readOwnerClock()")),
		newMutant("R2 time left", "MemberWithTickets", violationSupport,
			replaceText(acceptor, "instance.Expiry.Sub(now)", "leaseDuration")),
		newMutant("R2 expiry is final", "CellWithRenewals", violationTokenOrder,
			disableCondition("model_test", "c.phase == phaseHolding")),
		newMutant("R6 term ends before any release", "MemberWithTickets", violationSupport,
			replaceText(owner, "\tc.endBallot()\n", "")),
		newMutant("R6 ballot is above every ticket", "MemberWithTickets", violationSupport,
			replaceText("model_test", "c.usedCounter = e.counter", "c.isReleaseSent[e.counter] = c.phase == phaseWaiting")),
		newMutant("R10 time left is the instance's", "MemberWithMove", violationSupport,
			replaceText(acceptor, "return result", "result.hold = a.getExpiry(record).Sub(now); return result")),
		newMutant("R10 instance numbers increase", "MemberWithMove", violationSupport,
			replaceText(acceptor, "a.lastInstance++", "a.lastInstance = 1")),
		newMutant("R10 move keeps expiry", "MemberWithMove", violationSupport,
			replaceText(acceptor, "updated.Expiry = a.getExpiry(record)", "")),
		newMutant("R10 release of earlier ballot does not detach", "MemberWithTickets", violationSupport,
			replaceText(acceptor, "r.Accepted.Counter == 0", "true")),
		newMutant("R10 records outlive their session", "MemberWithSessionEnd", violationSupport,
			replaceText(acceptor, "record.ended = a.getInstance(record)", "record.detach()")),
		newMutant("R10 reply of another session is ignored", "MemberWithRestart", violationSupport,
			disableCondition(owner, "r.session != s.owners[r.owner].sessions[member]")),
		newMutant("R10 session change resets instances", "MemberWithRestart", violationSupport,
			replaceText(owner, "m.setInstance(s, owner, group, int(acceptor), 0)", "_ = group")),
		newMutant("R10 new instance clears attachments", "MemberWithMove", violationSupport,
			replaceText(owner, "s.candidates[index].attached.Remove(member)", "")),
		newMutant("R10 move clears attachments", "MemberWithMove", violationSupport,
			replaceText(owner, "c.attached = 0", "")),
		newMutant("R10 attachment is for one ballot", "MemberWithTickets", violationSupport,
			replaceText(owner, "r.ballot == newBallotSet(uint8(index), c.counter)", "r.ballot != 0")),
		newMutant("R10 attachment is for one group", "MemberWithMove", violationSupport,
			replaceText(owner, " && c.group == group", "")),
	}
}
