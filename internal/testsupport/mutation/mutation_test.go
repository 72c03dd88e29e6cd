package mutation

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRunnerClassifiesMutants(t *testing.T) {
	const directory = "internal/testsupport/mutation/testdata/sample"
	runner := &runner{root: testenv.FindModuleRoot(t)}
	for _, test := range []struct {
		name, old, replacement, tests, expectedOutput, expectedError string
	}{
		{"detected", "value < 10", "true", "TestUpperBound", "10 is in range", ""},
		{"survives", "value >= 0", "true", "TestUpperBound", "", errSurvived.Error()},
		{"no test matches", "value < 10", "true", "TestMissing", "", errSurvived.Error()},
		{"does not compile", "value < 10", "undefined", "TestUpperBound", "", "may not compile"},
		{"unrelated failure", "value < 10", "true", "TestUpperBound", "two holders", "without printing"},
		{"failing baseline", "value < 10", "true", "TestAlwaysFails", "", "fail without the mutant"},
		{"stale edit", "value < 11", "true", "TestUpperBound", "", "0 times"},
		{"ambiguous edit", "value", "other", "TestUpperBound", "", "4 times"},
	} {
		t.Run(test.name, func(t *testing.T) {
			overlay, err := runner.writeOverlay([]Edit{{directory + "/sample.go", test.old, test.replacement}}, t.TempDir())
			if err == nil {
				err = runner.checkDetected(t.Context(), Mutant{Package: directory, Tests: test.tests, ExpectedOutput: test.expectedOutput}, overlay)
			}
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("error is %v, expected %q", err, test.expectedError)
			}
		})
	}
}
