package inventory

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// Deletion is the result of Cluster.DeleteVolumes.
type Deletion struct {
	// RemovedCount counts the deleted volumes that the inventory had, and UnlistedCount the others.
	RemovedCount, UnlistedCount int
	// Refused has the volumes that were not deleted, with StateInUse or StateNoMajority.
	Refused []Finding
	// AcceptorErr is the failure of some acceptor, or nil. That acceptor may keep the state of the deleted volumes.
	AcceptorErr error
	// NonVoterErr says why some member did not vote, or is nil. It may explain StateNoMajority.
	NonVoterErr error
}

// releaseDelay is the time that a member gets for a release that a majority has already acknowledged.
const releaseDelay = time.Second

// DeleteVolumes deletes those of ids for which a voting majority has answered, and no voter knows a holder or a standby. It frees their
// state at the acceptors before it removes them from the inventory at path, so an interrupted call can be repeated. It overwrites ids.
func (c *Cluster) DeleteVolumes(ctx context.Context, path string, ids []placement.VolumeID) (Deletion, error) {
	d := &deleter{ids: ids, slowProbes: map[placement.MemberID]control.Result[control.Status]{}}
	d.cluster = Cluster{cachedProbeClient{c.Client, d.slowProbes}, c.Map}
	err := d.deleteVolumes(ctx, path)
	c.Map = d.cluster.Map
	return d.result, err
}

// cachedProbeClient returns the result in probes instead of probing an acceptor again.
type cachedProbeClient struct {
	AcceptorClient
	probes map[placement.MemberID]control.Result[control.Status]
}

func (c cachedProbeClient) ProbeStatus(ctx context.Context, member placement.Acceptor) (control.Status, error) {
	if result, isCached := c.probes[member.ID]; isCached {
		return result.Value, result.Err
	}
	return c.AcceptorClient.ProbeStatus(ctx, member)
}

// deleter is one call of Cluster.DeleteVolumes. A server can acquire a volume at any time, so a new vote directly precedes each change.
type deleter struct {
	cluster Cluster
	// slowProbes has the acceptors that have failed or do not answer on UDP, so that each costs at most one timeout.
	slowProbes map[placement.MemberID]control.Result[control.Status]
	// ids has the volumes that every vote has found idle, and volumes has one element for each.
	ids     []placement.VolumeID
	volumes []*indexedVolume
	result  Deletion
}

func (d *deleter) deleteVolumes(ctx context.Context, path string) error {
	// The first vote precedes the lock, so that other commands wait neither for a release nor for a hung acceptor.
	if err := d.selectIdleVolumes(ctx, true); err != nil || len(d.ids) == 0 {
		return err
	}
	file := File{path, d.cluster.Map}
	if errors.Is(file.checkExists(), ErrNoInventory) {
		d.sendDeletions(ctx)
		d.result.UnlistedCount = len(d.ids)
		return ctx.Err()
	}
	unlock, err := file.lock(ctx) // It covers the calls too, so that WaitForWriters outlasts a deletion that an acceptor reports.
	if err != nil {
		return err
	}
	defer unlock()
	for len(d.ids) > 0 {
		idleCount := len(d.ids)
		replacement, removedCount, err := File{path, d.cluster.Map}.prepareRemoval(ctx, d.volumes)
		if err != nil {
			return err
		}
		// The acceptors free a generation after one restart wait, so the deletion follows the slow rewrite.
		if err = d.selectIdleVolumes(ctx, false); err == nil && len(d.ids) == idleCount {
			d.sendDeletions(ctx)
			err = d.confirmDeletions(ctx)
		}
		if err == nil && len(d.ids) == idleCount {
			d.result.RemovedCount, d.result.UnlistedCount = removedCount, idleCount-removedCount
			return replacement.Commit()
		}
		if replacement.Discard(); err != nil {
			return err
		}
	}
	return nil
}

// selectIdleVolumes moves the volumes that are not idle from ids to result.Refused. It needs every voter's consent, because a server
// that is cut off from a majority still runs. It repeats a vote in which one acceptor's timeout has outdated the other answers.
func (d *deleter) selectIdleVolumes(ctx context.Context, awaitsRelease bool) error {
	index, results, err := d.cluster.collectIdleVotes(ctx, d.ids)
	if err != nil {
		return err
	}
	m := d.cluster.Map
	voters := listVoters(m, results)
	d.ids = index.ids
	if d.recordSlowProbes(results) {
		return d.selectIdleVolumes(ctx, awaitsRelease)
	}
	if awaitsRelease && index.hasDissentingMinority(m, voters) {
		time.Sleep(releaseDelay)
		return d.selectIdleVolumes(ctx, false)
	}
	d.ids, d.volumes, d.result.NonVoterErr = index.ids[:0], nil, cmp.Or(d.result.NonVoterErr, findNonVoter(m, results))
	for position, volume := range index.volumes {
		switch id := index.ids[position]; {
		case !hasQuorum(&m.Cells[volume.Cell], voters[volume.Cell]):
			d.result.Refused = append(d.result.Refused, Finding{id, StateNoMajority})
		case volume.evidence != voters[volume.Cell]:
			d.result.Refused = append(d.result.Refused, Finding{id, StateInUse})
		default:
			d.ids, d.volumes = append(d.ids, id), append(d.volumes, volume)
		}
	}
	return nil
}

// recordSlowProbes reports whether results have added an acceptor to slowProbes.
func (d *deleter) recordSlowProbes(results []control.Result[answer[[]placement.VolumeKey]]) bool {
	previousCount := len(d.slowProbes)
	for index, result := range results {
		if status := result.Value.status; result.Err != nil || status.State == control.StateUDPUnreachable {
			d.slowProbes[d.cluster.Map.Acceptors[index].ID] = control.Result[control.Status]{Value: status, Err: result.Err}
		}
	}
	return len(d.slowProbes) > previousCount
}

func (d *deleter) sendDeletions(ctx context.Context) {
	d.result.AcceptorErr = d.sendToMembers(ctx, d.volumes, d.cluster.Client.DeleteVolumes)
}

// confirmDeletions is the vote after sendDeletions. If it refuses a volume, it cancels all deletions, because the next
// round can refuse any of the others, and its rewrite can outlast a restart wait.
func (d *deleter) confirmDeletions(ctx context.Context) error {
	sentIDs := slices.Clone(d.ids)
	if err := d.selectIdleVolumes(ctx, false); err != nil || len(d.ids) == len(sentIDs) {
		return err
	}
	sent, err := newVolumeIndex(d.cluster.Map, sentIDs)
	if err == nil {
		_ = d.sendToMembers(ctx, sent.volumes, d.cluster.Client.CancelDeletions) // A member that fails forgets the generation, as after a restart.
	}
	return err
}

// sendToMembers calls send with the keys of volumes for each of their members, and returns the first failure.
func (d *deleter) sendToMembers(ctx context.Context, volumes []*indexedVolume, send func(context.Context, placement.Acceptor, []placement.VolumeKey) error) error {
	c := &d.cluster
	results := control.CallEach(c.Map.Acceptors, func(member placement.Acceptor) (struct{}, error) {
		return struct{}{}, c.sendKeys(member, volumes, func(keys []placement.VolumeKey) error {
			if err := d.slowProbes[member.ID].Err; err != nil {
				return err
			}
			return send(ctx, member, keys)
		})
	})
	for index, result := range results {
		if errors.Is(result.Err, context.DeadlineExceeded) {
			d.slowProbes[c.Map.Acceptors[index].ID] = control.Result[control.Status]{Err: result.Err}
		}
	}
	return findFailure(c.Map, results)
}

// collectIdleVotes sets the evidence of each volume to the voters that know neither a holder nor a standby.
func (c *Cluster) collectIdleVotes(ctx context.Context, ids []placement.VolumeID) (volumeIndex, []control.Result[answer[[]placement.VolumeKey]], error) {
	m := c.Map
	volumes, err := newVolumeIndex(m, ids)
	if err != nil {
		return volumes, nil, err
	}
	results, err := callAcceptors(ctx, c, func(member placement.Acceptor) (idleKeys []placement.VolumeKey, err error) {
		err = c.sendKeys(member, volumes.volumes, func(keys []placement.VolumeKey) error {
			selected, err := c.Client.SelectIdleKeys(ctx, member, keys)
			idleKeys = append(idleKeys, selected...)
			return err
		})
		return idleKeys, err
	})
	if err == nil && c.Map != m {
		return c.collectIdleVotes(ctx, volumes.ids) // The newer map may have moved volumes.
	}
	for _, result := range results {
		for _, key := range result.Value.value {
			if volume := volumes.findSlot(key); volume.isUsed {
				volume.evidence |= result.Value.votes[volume.Cell]
			}
		}
	}
	return volumes, results, err
}

// sendKeys calls send with batches of the keys of those volumes whose cells have member.
func (c *Cluster) sendKeys(member placement.Acceptor, volumes []*indexedVolume, send func([]placement.VolumeKey) error) error {
	var keys []placement.VolumeKey
	for _, volume := range volumes {
		if c.Map.Cells[volume.Cell].HasMember(member.ID) {
			keys = append(keys, volume.Key)
		}
	}
	for batch := range slices.Chunk(keys, control.MaxRequestKeyCount) {
		if err := send(batch); err != nil {
			return err
		}
	}
	return nil
}

func (v volumeIndex) hasDissentingMinority(m *placement.Map, voters []memberSet) bool {
	return slices.ContainsFunc(v.volumes, func(volume *indexedVolume) bool {
		return volume.evidence != voters[volume.Cell] && hasQuorum(&m.Cells[volume.Cell], volume.evidence)
	})
}

// prepareRemoval writes a replacement for the file that lacks volumes. The caller must hold the lock.
func (f File) prepareRemoval(ctx context.Context, volumes []*indexedVolume) (replacement atomicfile.Replacement, removedCount int, err error) {
	isRemovedByKey := make(map[placement.VolumeKey]bool, len(volumes))
	for _, volume := range volumes {
		isRemovedByKey[volume.Key] = false
	}
	replacement, err = f.prepareRewrite(ctx, func(stored entry) (isKept bool, err error) {
		id, err := stored.resolveID(f.Map)
		isRemoved, isDeleted := isRemovedByKey[placement.GetVolumeKey(id)]
		if isDeleted && !isRemoved {
			isRemovedByKey[placement.GetVolumeKey(id)] = true
			removedCount++
		}
		return !isDeleted, err
	}, func(*listReader, io.Writer) error { return nil })
	return replacement, removedCount, err
}
