package launcher

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/history"
)

func TestNicenessSteps(t *testing.T) {
	for _, test := range []struct{ serverCount, vmProcessCount, serverStep, vmStep int }{
		{320, 8, 19, 3}, {4000, 100, 19, 3}, {48, 4, 3, 0}, {32, 64, 6, 6}, {40, 0, 2, 0}, {0, 4, 0, 0},
	} {
		expected := [history.RoleCount]int{history.RoleServer: test.serverStep, history.RoleVM: test.vmStep}
		if actual := computeNicenessSteps(test.serverCount, test.vmProcessCount); actual != expected {
			t.Errorf("computeNicenessSteps(%d, %d) = %v, expected %v", test.serverCount, test.vmProcessCount, actual, expected)
		}
	}
}
