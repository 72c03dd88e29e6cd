package launcher

import (
	"testing"

	"github.com/jinhae-cloud/volease/bench/history"
)

func TestNicenessSteps(t *testing.T) {
	for _, test := range []struct{ serverCount, vmProcessCount, cpuCount, serverStep, vmStep int }{
		{320, 8, 32, 19, 3}, {320, 8, 16, 19, 19}, {4000, 100, 32, 19, 19}, {48, 4, 32, 3, 0}, {40, 0, 2, 2, 0}, {0, 4, 32, 0, 0},
	} {
		expected := [history.RoleCount]int{history.RoleServer: test.serverStep, history.RoleVM: test.vmStep}
		if actual := computeNicenessSteps(test.serverCount, test.vmProcessCount, test.cpuCount); actual != expected {
			t.Errorf("%+v: computeNicenessSteps = %v, expected %v", test, actual, expected)
		}
	}
}
