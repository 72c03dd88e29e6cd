package runbooks

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const moveSection = "Moving volumes"

func TestVolumeOutlivesThePodThatItsReplicasLeft(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3, 3})
	server := f.openClient("s1", "server.yaml", "p1/r0", nil)
	migrated, err := server.GenerateVolumeID("migrated", []string{"p0/r0", "p0/r1"})
	requireNoError(t, err)
	local, err := server.GenerateVolumeID("local", []string{"p1/r0", "p1/r1"})
	requireNoError(t, err)
	arguments := []string{"volume", "move", migrated.String(), "--replica", "p1/r0", "--replica", "p1/r1"}
	f.runVolease(2, "--replica", arguments[:3]...)
	f.runVolease(2, "p7/r0", append(arguments[:3:3], "--replica", "p7/r0")...)
	f.runVolease(0, "Moved 1 volumes to home p1; 0 were already there", arguments...)
	f.runVolease(0, "Moved 0 volumes to home p1; 1 were already there", arguments...)
	f.killAcceptors("p0r0", "p0r1", "p0r2")

	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = server.Acquire(ctx, local)
	requireNoError(t, err)
	_, err = server.TryAcquire(ctx, migrated)
	requireNoError(t, err)
}

// The pods share no acceptor, so a client with the map from before the move gets no reply from the cell that it knows.
func TestVolumesMoveUnderLoadAndOutliveTheirPod(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5, 5})
	f.runScript(`cp -a hosts/s1 hosts/s3; cp -a hosts/s1 hosts/s4; cp -a hosts/v1 hosts/v2
		for host in s3 s4; do rm hosts/$host/credential.yaml; volease key server $host --out hosts/$host/credential.yaml; done
		for host in s3 s4 v2; do sed -i 's/^map_file:.*/map_file: old.map/' hosts/$host/*.yaml; volease map export hosts/$host/old.map; done`)
	l := f.startLoad("p0/r0", "p0/r1", "p0/r2")
	var list strings.Builder
	for _, id := range l.volumes {
		fmt.Fprintln(&list, id)
	}
	f.writeFile(list.String(), "moved.csv")
	f.runVolease(0, "Added", "volume", "import", "moved.csv")
	unheld, err := l.reader.GenerateVolumeID("unheld", []string{"p0/r0"})
	requireNoError(t, err)
	f.writeFile(list.String()+unheld.String(), "moved.csv")
	keptID := l.volumes[len(l.volumes)-1]
	kept := l.getLease(keptID)

	interrupted := f.startVolease("volume", "move", keptID.String(), "--replica", "p1/r0", "--replica", "p1/r1")
	interrupted.WaitForOutput("version", commandTimeout)
	interrupted.Kill()
	moved := make(chan struct{})
	go func() {
		defer close(moved)
		if code, output := f.tryBlock(moveSection, 0); code != 0 {
			t.Errorf("the move exited with code %d:\n%s", code, output)
		}
	}()
	testenv.WaitUntil(t, commandTimeout, "the move has ended", func() bool {
		f.requireNoFalseVacancy(l)
		select {
		case <-moved:
			return true
		case <-time.After(500 * time.Millisecond):
			return false
		}
	})
	l.requireNoLeaseLost()
	l.runWithoutHandovers(f.requireHealthy) // A volume of the inventory has no primary during its handover.
	f.runVolease(0, "p1r0", "explain", keptID.String())

	f.killAcceptors("p0r0", "p0r1", "p0r2", "p0r3", "p0r4")
	ctx, cancel := context.WithTimeout(t.Context(), grantLimit)
	defer cancel()
	if holder, err := f.openClient("v2", "lookup.yaml", "p1/r0", nil).Lookup(ctx, keptID); err != nil || holder.Token < kept.Token() ||
		(holder.Token > kept.Token() && (testenv.JudgesTiming || kept.IsHeld())) {
		t.Errorf("a new client finds the token %d with the error %v, expected %d", holder.Token, err, kept.Token())
	}
	if _, err := f.openClient("s3", "server.yaml", "p1/r0", nil).TryAcquire(ctx, keptID); !errors.Is(err, volease.ErrHeld) {
		t.Errorf("a new server's TryAcquire of a held volume returns %v, expected ErrHeld", err)
	}
	_, err = f.openClient("s4", "server.yaml", "p1/r0", nil).Acquire(ctx, unheld)
	requireNoError(t, err)
	l.requireNoLeaseLost()
}

// requireNoFalseVacancy permits only the volumes that change hands to be listed without a primary.
func (f *fleet) requireNoFalseVacancy(l *load) {
	f.t.Helper()
	process := f.startVolease("volume", "list", "--without-primary")
	code := process.WaitForExit(commandTimeout)
	if !strings.Contains(process.GetOutput(), "vl1.") && code != 0 {
		f.t.Errorf("volume list exited with code %d:\n%s", code, process.GetOutput())
	}
	for _, id := range l.volumes[handoverVolumeCount:] {
		if _, rest, isListed := strings.Cut(process.GetOutput(), id.String()); isListed && (testenv.JudgesTiming || l.countExpiries() == 0) {
			f.t.Errorf("a held volume is listed without a primary: %.40q", rest)
			return
		}
	}
}
