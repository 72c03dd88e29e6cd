package inventory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// fakeAcceptors enforce newest from adoptedAt on, and before that the preceding version. They have no records, except that the members of heldCell hold every key.
type fakeAcceptors struct {
	AcceptorClient
	newest    *placement.Map
	adoptedAt time.Time
	heldCell  placement.Cell
}

func (a fakeAcceptors) GetStatus(_ context.Context, member placement.Acceptor) (control.Status, error) {
	status := control.Status{ID: member.ID, State: control.StateReady, MapVersion: a.newest.Version}
	if time.Now().Before(a.adoptedAt) {
		status.MapVersion--
	}
	return status, nil
}

func (a fakeAcceptors) ProbeStatus(ctx context.Context, member placement.Acceptor) (control.Status, error) {
	return a.GetStatus(ctx, member)
}

func (a fakeAcceptors) GetMap(context.Context, string, uint64) (control.SignedMap, error) {
	return control.SignedMap{Map: a.newest}, nil
}

func (fakeAcceptors) ListLiveKeys(context.Context, placement.Acceptor) (control.LiveKeys, error) {
	return nil, nil
}

func (a fakeAcceptors) SelectIdleKeys(_ context.Context, member placement.Acceptor, keys []placement.VolumeKey) ([]placement.VolumeKey, error) {
	if a.heldCell.HasMember(member.ID) {
		return nil, nil
	}
	return keys, nil
}

func (fakeAcceptors) DeleteVolumes(context.Context, placement.Acceptor, []placement.VolumeKey) error {
	return nil
}

func (fakeAcceptors) CancelDeletions(context.Context, placement.Acceptor, []placement.VolumeKey) error {
	return nil
}

func TestCheckWaitsForMembersThatLackNewMap(t *testing.T) {
	for delay, expected := range map[time.Duration]State{2 * time.Second: StateFree, time.Hour: StateNoMajority} {
		synctest.Test(t, func(t *testing.T) {
			file := newFile(t)
			id := createVolume(t, file, "disk")
			joint, err := file.Map.DeriveNext(func(next *placement.Map) {
				for index := range next.Cells {
					next.Cells[index].NextMembers = slices.Clone(next.Cells[index].Members[:3])
				}
			})
			requireNoError(t, err)
			cluster := Cluster{fakeAcceptors{newest: joint, adoptedAt: time.Now().Add(delay)}, joint}
			if report, err := cluster.CheckVolumes(t.Context(), file.Path, nil); err != nil || !slices.Equal(report.Findings, []Finding{{id, expected}}) {
				t.Errorf("with a delay of %v, the findings are %v and the error is %v, expected %v", delay, report.Findings, err, expected)
			}
		})
	}
}

func TestDeletionWithOldMapAsksCurrentCellOfMovedVolume(t *testing.T) {
	file := newFile(t)
	id := createVolume(t, file, "disk")
	ref, err := file.Map.Resolve(id)
	requireNoError(t, err)
	target := file.Map.Homes[1].FirstCell
	moved, err := file.Map.DeriveNext(func(next *placement.Map) {
		next.ConvertLegacy(placement.Signer{1})
		next.Forwarding.Volumes = []placement.ForwardedVolume{{Key: ref.Key, HomeCell: ref.Cell, Cell: target, Target: target}}
	})
	requireNoError(t, err)
	cluster := Cluster{fakeAcceptors{newest: moved, heldCell: moved.Cells[target]}, file.Map}
	deletion, err := cluster.DeleteVolumes(t.Context(), file.Path, []placement.VolumeID{id})
	if err != nil || !slices.Equal(deletion.Refused, []Finding{{id, StateInUse}}) {
		t.Errorf("DeleteVolumes = %+v, %v; expected a refusal with StateInUse", deletion, err)
	}
}

// observedAcceptors call onDeletion when they learn of a deletion.
type observedAcceptors struct {
	fakeAcceptors
	onDeletion func()
}

func (a observedAcceptors) DeleteVolumes(context.Context, placement.Acceptor, []placement.VolumeKey) error {
	a.onDeletion()
	return nil
}

func TestDeletionHoldsLockWhileAcceptorsLearnOfIt(t *testing.T) {
	file := newFile(t)
	id := createVolume(t, file, "disk")
	waitErrs := make(chan error, len(file.Map.Acceptors))
	cluster := Cluster{observedAcceptors{fakeAcceptors{newest: file.Map}, func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		waitErrs <- file.WaitForWriters(ctx)
	}}, file.Map}
	_, err := cluster.DeleteVolumes(t.Context(), file.Path, []placement.VolumeID{id})
	requireNoError(t, err)
	if err := <-waitErrs; !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("WaitForWriters returned %v during the deletion, expected a timeout", err)
	}
	requireNoError(t, file.WaitForWriters(t.Context()))
	requireIDs(t, file)
}

// scriptedAcceptors hold the keys for which isHeld is true. A call of hungMember fails after onTimeout.
type scriptedAcceptors struct {
	observedAcceptors
	isHeld     func(placement.VolumeKey) bool
	hungMember placement.MemberID
	onTimeout  func()
}

func (a scriptedAcceptors) ProbeStatus(ctx context.Context, member placement.Acceptor) (control.Status, error) {
	if member.ID == a.hungMember {
		a.onTimeout()
		return control.Status{}, context.DeadlineExceeded
	}
	return a.GetStatus(ctx, member)
}

func (a scriptedAcceptors) SelectIdleKeys(_ context.Context, _ placement.Acceptor, keys []placement.VolumeKey) ([]placement.VolumeKey, error) {
	return slices.DeleteFunc(slices.Clone(keys), a.isHeld), nil
}

// Bug 980.
func TestDeletionKeepsVolumeThatIsAcquiredDuringCall(t *testing.T) {
	for _, phase := range []string{"timeout", "deletion"} {
		synctest.Test(t, func(t *testing.T) {
			file := newFile(t)
			acquired, idle := createVolume(t, file, "acquired"), createVolume(t, file, "idle")
			var isAcquired atomic.Bool
			timeoutCount := 0
			cluster := Cluster{scriptedAcceptors{
				observedAcceptors: observedAcceptors{fakeAcceptors{newest: file.Map}, func() { isAcquired.Store(true) }},
				isHeld: func(key placement.VolumeKey) bool {
					return isAcquired.Load() && key == placement.GetVolumeKey(acquired)
				},
				hungMember: file.Map.Acceptors[0].ID,
				onTimeout: func() {
					timeoutCount++
					time.Sleep(3 * time.Second)
					isAcquired.Store(phase == "timeout")
				},
			}, file.Map}
			deletion, err := cluster.DeleteVolumes(t.Context(), file.Path, []placement.VolumeID{acquired, idle})
			if err != nil || deletion.RemovedCount != 1 || !slices.Equal(deletion.Refused, []Finding{{acquired, StateInUse}}) || timeoutCount != 1 {
				t.Errorf("phase %s: DeleteVolumes = %+v, %v after %d timeouts; expected one removal, one refusal and one timeout", phase, deletion, err, timeoutCount)
			}
			requireIDs(t, file, acquired)
		})
	}
}

// recordingAcceptors keep the members that have a deletion which no later call has canceled.
type recordingAcceptors struct {
	scriptedAcceptors
	pendingDeletions *sync.Map
}

func (a recordingAcceptors) DeleteVolumes(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) error {
	for _, key := range keys {
		a.pendingDeletions.Store(fmt.Sprint(member.Name, " for the key ", key), true)
	}
	return a.scriptedAcceptors.DeleteVolumes(ctx, member, keys)
}

func (a recordingAcceptors) CancelDeletions(_ context.Context, member placement.Acceptor, keys []placement.VolumeKey) error {
	for _, key := range keys {
		a.pendingDeletions.Delete(fmt.Sprint(member.Name, " for the key ", key))
	}
	return nil
}

// requireKeptVolume fails if an acceptor is left with the deletion of a volume that the call keeps, and reports whether it was sent.
// A server acquires the volume once isAcquired returns true.
func requireKeptVolume(t *testing.T, isAcquired func(hasTemporaryFile, isSent bool) bool) bool {
	t.Helper()
	file := newFile(t)
	id := createVolume(t, file, "disk")
	countFiles := func() int {
		entries, _ := os.ReadDir(filepath.Dir(file.Path)) // After an error, the volume is not refused.
		return len(entries)
	}
	initialFileCount := countFiles()
	var isSent atomic.Bool
	var pendingDeletions sync.Map
	cluster := Cluster{recordingAcceptors{scriptedAcceptors{
		observedAcceptors: observedAcceptors{fakeAcceptors{newest: file.Map}, func() { isSent.Store(true) }},
		isHeld:            func(placement.VolumeKey) bool { return isAcquired(countFiles() > initialFileCount, isSent.Load()) },
	}, &pendingDeletions}, file.Map}
	deletion, err := cluster.DeleteVolumes(t.Context(), file.Path, []placement.VolumeID{id})
	if err != nil || !slices.Equal(deletion.Refused, []Finding{{id, StateInUse}}) {
		t.Fatalf("DeleteVolumes = %+v, %v; expected a refusal with StateInUse", deletion, err)
	}
	for name := range pendingDeletions.Range {
		t.Errorf("acceptor %s has a pending deletion of the kept volume", name)
	}
	return isSent.Load()
}

// Bug 988.
func TestVolumeAcquiredDuringRewriteKeepsGeneration(t *testing.T) {
	if requireKeptVolume(t, func(hasTemporaryFile, _ bool) bool { return hasTemporaryFile }) {
		t.Error("the acceptors have learned of the deletion of the kept volume")
	}
}

func TestVolumeAcquiredWhileDeletionIsSentKeepsGeneration(t *testing.T) {
	requireKeptVolume(t, func(_, isSent bool) bool { return isSent })
}

// Bug 1004. The first round sends both deletions and refuses one volume. The second round refuses the other before it sends anything.
func TestVolumeAcquiredInSecondRoundKeepsGeneration(t *testing.T) {
	file := newFile(t)
	first, second := createVolume(t, file, "first"), createVolume(t, file, "second")
	var isSent atomic.Bool
	var pendingDeletions sync.Map
	var laterVoteCount atomic.Int64
	volume, err := file.Map.Locate(second)
	requireNoError(t, err)
	memberCount := int64(len(file.Map.Cells[volume.Cell].Members))
	cluster := Cluster{recordingAcceptors{scriptedAcceptors{
		observedAcceptors: observedAcceptors{fakeAcceptors{newest: file.Map}, func() { isSent.Store(true) }},
		isHeld: func(key placement.VolumeKey) bool {
			return isSent.Load() && (key == placement.GetVolumeKey(first) || laterVoteCount.Add(1) > memberCount)
		},
	}, &pendingDeletions}, file.Map}
	deletion, err := cluster.DeleteVolumes(t.Context(), file.Path, []placement.VolumeID{first, second})
	if err != nil || !slices.Equal(deletion.Refused, []Finding{{first, StateInUse}, {second, StateInUse}}) {
		t.Fatalf("DeleteVolumes = %+v, %v; expected two refusals with StateInUse", deletion, err)
	}
	for description := range pendingDeletions.Range {
		t.Errorf("a deletion is pending at acceptor %s", description)
	}
}

// Bug 986.
func TestNameThatIsAnIDKeepsInventoryReadable(t *testing.T) {
	file := newFile(t)
	parent := createVolume(t, file, "parent")
	requireNoError(t, os.WriteFile(file.Path, []byte("parent,"+parent.String()+"\n"), fileMode))
	requireIDs(t, file, parent, createVolume(t, file, parent.String()), createVolume(t, file, parent.String()+" clone"))
}
