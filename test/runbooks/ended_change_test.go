package runbooks

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// checkCommandFails returns an error if volease exits with code 0.
func (f *fleet) checkCommandFails(arguments ...string) error {
	process := f.startVolease(arguments...)
	if process.WaitForExit(commandTimeout) == 0 {
		return fmt.Errorf("volease %q exited with code 0, expected a failure; output:\n%s", arguments, process.GetOutput())
	}
	return nil
}

// The resumed run commits the new member sets of p0, and then waits for p1r0 before it adds the homes of p1.
func TestAbortFailsAfterMemberSetsOfUnfinishedChangeAreCommitted(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.prepareChange("p0r5 p0r6 p0r7 p1r0 p1r1 p1r2", "p0r0 p0r1 p0r2")
	f.commitJointVersion()
	f.killAcceptors("p1r0")
	change := f.startVolease("map", "apply")
	change.WaitForOutput("prepare:", commandTimeout)
	change.Kill()
	<-change.Exited()
	testenv.ExpectFailure(t, 430, f.checkCommandFails("map", "abort"))
}

func TestResumeFailsAfterAbortOfMoveToNewPod(t *testing.T) {
	t.Parallel()
	for _, isNewPodDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isNewPodDown=", isNewPodDown), func(t *testing.T) {
			t.Parallel()
			f := deployFleet(t, []int{3})
			f.prepareChange("p1r0 p1r1 p1r2", "p0r0 p0r1 p0r2")
			f.commitJointVersion()
			if isNewPodDown {
				f.killAcceptors("p1r0", "p1r1", "p1r2")
			}
			f.runVolease(0, "The change is aborted", "map", "abort")
			f.runVolease(1, "keep its old members running", "map", "apply", "--resume")
		})
	}
}

// The change adds no acceptor, so its abort neither retires one nor keeps an announced one.
func TestResumeFailsAfterAbortOfRetirement(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3, 3})
	f.removeAcceptors("p0r0", "p0r1", "p0r2")
	f.commitJointVersion()
	f.runVolease(0, "The change is aborted", "map", "abort")
	testenv.ExpectFailure(t, 439, f.checkCommandFails("map", "apply", "--resume"))
}
