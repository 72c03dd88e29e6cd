package runbooks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// sourceMinToken puts a volume's tokens far above those that its destination would issue by itself.
const sourceMinToken = 8_000_000_000_000_000

var (
	errCrashed           = errors.New("the process has crashed")
	destinationLocations = []string{"p1/r0", "p1/r1"}
)

// movingVolume is two replicas of one volume. It fails the test if their terms overlap or a token falls.
type movingVolume struct {
	*fleet
	replicas [2]*movingReplica

	mutex  sync.Mutex
	lease  *volease.Lease
	holder *movingReplica
}

type movingReplica struct {
	host string
	// stored survives a crash. client is nil from a crash to the restart.
	stored volease.VolumeID
	client *volease.Client
	// stopCompeting returns once the replica neither holds nor requests the lease.
	stopCompeting func()
}

func (v *movingVolume) startCompeting(r *movingReplica) {
	if r.client == nil {
		r.client = v.openClient(r.host, "server.yaml", "p1/r0", nil)
	}
	ctx, cancel := context.WithCancel(v.t.Context())
	client := r.client
	id := r.stored
	var worker sync.WaitGroup
	worker.Go(func() {
		for {
			lease, err := client.Acquire(ctx, id)
			if err != nil {
				return
			}
			v.recordGrant(r, lease)
			select {
			case <-lease.Done():
			case <-ctx.Done():
				_ = lease.Release(context.WithoutCancel(ctx)) // It fails only after a crash.
			}
		}
	})
	r.stopCompeting = func() {
		cancel()
		worker.Wait()
	}
}

func (v *movingVolume) recordGrant(holder *movingReplica, lease *volease.Lease) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if previous := v.lease; previous != nil && (previous.IsValid() || lease.Token() <= previous.Token()) {
		v.t.Errorf("%s got token %d after token %d of %s, whose validity is %t",
			lease.VolumeID(), lease.Token(), previous.Token(), previous.VolumeID(), previous.IsValid())
	}
	v.lease = lease
	v.holder = holder
}

func (v *movingVolume) waitForHolder() (*movingReplica, *volease.Lease, error) {
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		v.mutex.Lock()
		holder := v.holder
		lease := v.lease
		v.mutex.Unlock()
		if lease.IsValid() {
			return holder, lease, nil
		}
	}
	return nil, nil, fmt.Errorf("no holder with the IDs %s and %s", v.replicas[0].stored, v.replicas[1].stored)
}

func (r *movingReplica) crash() error {
	err := r.client.Close()
	r.stopCompeting()
	r.client = nil
	return err
}

func (f *fleet) startMovingVolume(coordinator *volease.Client, name string) *movingVolume {
	id, err := coordinator.GenerateVolumeID(name, []string{"p0/r0", "p0/r1"})
	requireNoError(f.t, err)
	first, err := coordinator.Acquire(f.t.Context(), id, volease.WithMinToken(sourceMinToken))
	requireNoError(f.t, err)
	requireNoError(f.t, first.Release(f.t.Context()))
	v := &movingVolume{fleet: f, lease: first, replicas: [2]*movingReplica{{host: "s1", stored: id}, {host: "s2", stored: id}}}
	for _, r := range v.replicas {
		v.startCompeting(r)
	}
	return v
}

// runMove calls beforeAction before each store and each switch of a replica to its stored ID.
func (v *movingVolume) runMove(coordinator *volease.Client, id volease.VolumeID, beforeAction func() error) error {
	_, err := coordinator.MoveVolume(v.t.Context(), id, destinationLocations, func(_ context.Context, offered volease.VolumeID) error {
		for _, r := range v.replicas {
			if beforeAction() != nil || r.client == nil {
				return errCrashed
			}
			next, err := volease.AdvanceVolumeID(r.stored, offered)
			if err != nil {
				return err
			}
			r.stored = next
			if beforeAction() != nil || r.client == nil {
				return errCrashed
			}
			r.stopCompeting()
			v.startCompeting(r)
		}
		return nil
	})
	return err
}

// moveWithCrash crashes victims before the action with crashIndex, or only the coordinator if there are none.
func (v *movingVolume) moveWithCrash(coordinator *volease.Client, crashIndex int, victims []*movingReplica) error {
	source := v.replicas[0].stored
	actionCount := 0
	err := v.runMove(coordinator, source, func() error {
		actionCount++
		if actionCount <= crashIndex {
			return nil
		}
		err := errCrashed
		for _, r := range victims {
			err = errors.Join(err, r.crash())
		}
		return err
	})
	if !errors.Is(err, errCrashed) {
		return errors.Join(errors.New("the move did not stop at the crash"), err)
	}
	if len(victims) < len(v.replicas) {
		_, _, err = v.waitForHolder()
		if err != nil {
			return err
		}
	}
	for _, r := range victims {
		v.startCompeting(r)
	}
	for range 3 {
		_, lease, err := v.waitForHolder()
		if err != nil {
			return err
		}
		lease.StartRelease()
	}
	resumeIDs := []volease.VolumeID{source, v.replicas[0].stored, v.replicas[1].stored}
	return v.runMove(coordinator, resumeIDs[(crashIndex+len(victims))%3], func() error { return nil })
}

func TestMoveSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3, 3}, "servers=s1 s2 s3")
	coordinator := f.openClient("s3", "server.yaml", "p0/r0", nil)
	var volumes []*movingVolume
	var moves sync.WaitGroup
	const actionCount = 3 * 2 * 2 // offers, replicas, and a store and a switch
	for crashIndex := range actionCount {
		for _, victimRange := range [][2]int{{0, 0}, {0, 1}, {1, 2}, {0, 2}} {
			name := fmt.Sprintf("action-%d-victims-%d-%d", crashIndex, victimRange[0], victimRange[1])
			v := f.startMovingVolume(coordinator, name)
			volumes = append(volumes, v)
			moves.Go(func() {
				err := v.moveWithCrash(coordinator, crashIndex, v.replicas[victimRange[0]:victimRange[1]])
				if err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
	moves.Wait()

	unmoved := f.startMovingVolume(coordinator, "unmoved")
	leases := map[*movingVolume]*volease.Lease{}
	for _, v := range append(slices.Clone(volumes), unmoved) {
		_, lease, err := v.waitForHolder()
		requireNoError(t, err)
		leases[v] = lease
	}
	f.killAcceptors("p0r0", "p0r1", "p0r2")
	time.Sleep(2 * testTiming.LeaseDuration)
	for v, lease := range leases {
		if lease.IsValid() == (v == unmoved) {
			t.Errorf("after the loss of pod p0, the validity of %s is %t", lease.VolumeID(), lease.IsValid())
		}
	}
	for _, v := range volumes {
		holder, _, err := v.waitForHolder()
		requireNoError(t, err)
		requireNoError(t, holder.crash())
	}
	for _, v := range volumes {
		_, _, err := v.waitForHolder()
		requireNoError(t, err)
	}
}

func TestMoveWithoutHolderAndWithALostPod(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3, 3})
	client := f.openClient("s1", "server.yaml", "p0/r0", nil)
	source, err := client.GenerateVolumeID("idle", nil)
	requireNoError(t, err)
	before, err := client.Acquire(t.Context(), source, volease.WithMinToken(sourceMinToken))
	requireNoError(t, err)
	requireNoError(t, before.Release(t.Context()))
	destination, err := client.MoveVolume(t.Context(), source, destinationLocations, func(context.Context, volease.VolumeID) error { return nil })
	requireNoError(t, err)
	after, err := f.openClient("s2", "server.yaml", "p1/r0", nil).Acquire(t.Context(), destination)
	requireNoError(t, err)
	if after.Token() <= before.Token() {
		t.Errorf("token %d follows %d", after.Token(), before.Token())
	}
	requireNoError(t, after.Release(t.Context()))

	joint, err := client.Acquire(t.Context(), placement.Move{Source: source, Destination: destination}.GetCommitID())
	requireNoError(t, err)
	f.killAcceptors("p0r0", "p0r1", "p0r2")
	time.Sleep(testTiming.LeaseDuration)
	if joint.IsValid() || joint.Deadline() > client.Now() {
		t.Error("the joint lease outlasts its guard")
	}
	testenv.WaitUntil(t, commandTimeout, "the joint lease has expired", func() bool { return errors.Is(joint.Err(), volease.ErrExpired) })
	_, err = client.MoveVolume(t.Context(), destination, []string{"p0/r0"}, func(context.Context, volease.VolumeID) error { return errCrashed })
	if !errors.Is(err, volease.ErrUnavailable) {
		t.Errorf("a move to the lost pod returned %v, expected ErrUnavailable before the first offer", err)
	}
}
