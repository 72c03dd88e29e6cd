package failover

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// detectByChecker returns the mutant with the given name, which must make check of volease-bench fail in scenarios/failover/races.yaml.
func detectByChecker(name, check string, moreEdits ...mutation.Edit) mutation.Mutant {
	index := slices.IndexFunc(mutants, func(mutant mutation.Mutant) bool { return mutant.Name == name })
	return mutation.Mutant{
		Name: name, Edits: slices.Concat(mutants[index].Edits, moreEdits),
		Package: "bench/sim", Tests: "^TestFailoverScenarios$/^races$", ExpectedOutput: check + " at ",
	}
}

func TestRemovingFailoverRuleFailsChecker(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByChecker("F1 drift", "no_overlap"),
		detectByChecker("F2 lapse", "no_overlap"),
		detectByChecker("F3 timeout", "no_overlap"),
		detectByChecker("F4 plain request", "no_overlap"),
		detectByChecker("F5 only beyond the coverage", "no_overlap"),
		detectByChecker("F6 coverage", "stops_first"),
		detectByChecker("F10 confirmation", "lookup_not_stale", replace("lookup/confirmer", "term.Deadline().Sub(receivedAt)", "term.Expiry().Sub(receivedAt)")),
		detectByChecker("F11 only during a lapse", "no_overlap"),
		detectByChecker("F12 the owner revokes", "no_overlap"),
	})
}
