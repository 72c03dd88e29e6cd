package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// ReadSelectors returns the ID, or else the name, of each listed volume.
func (l List) ReadSelectors(ctx context.Context) (selectors []string, err error) {
	// Any row can be a name, so only the leading rows together tell whether the first one is a title or a header.
	input := bufio.NewReaderSize(l.Reader, maxRowSize)
	leadingRows, _ := input.Peek(maxRowSize) // A shorter list is no error.
	preview := newListReader(List{l.Name, bytes.NewReader(leadingRows)}, requireID)
	_ = preview.readEntries(ctx, func(entry) error { return io.EOF }) // The second pass reports the errors.
	checkFirstRow := requireID
	if preview.header == nil {
		checkFirstRow = func([]string) error { return nil }
	}
	err = List{l.Name, input}.readEntries(ctx, checkFirstRow, func(listed entry) error {
		selector := cmp.Or(listed.idText, listed.name)
		if selector == "" {
			return listed.newError("expected the ID or the name of a volume")
		}
		if selectors = append(selectors, selector); len(selectors) > MaxVolumeCount {
			return listed.newError("the list exceeds the limit of %d volumes", MaxVolumeCount)
		}
		return nil
	})
	return selectors, err
}

// ResolveSelectors returns the ID for each of selectors, which is any ID of the cluster, or the name of a volume in f.
func (f File) ResolveSelectors(ctx context.Context, selectors []string) ([]placement.VolumeID, error) {
	idsByName := map[string]string{}
	for _, selector := range selectors {
		if !hasID(selector) {
			idsByName[string(normalizeName([]byte(selector)))] = ""
		}
	}
	if len(idsByName) > 0 {
		if err := f.findNames(ctx, idsByName); err != nil {
			return nil, err
		}
	}
	ids := make([]placement.VolumeID, len(selectors))
	for index, selector := range selectors {
		if idText := idsByName[string(normalizeName([]byte(selector)))]; idText != "" {
			selector = idText
		} else if !strings.HasPrefix(selector, placement.VolumeIDPrefix) {
			return nil, InputError{fmt.Errorf("%s has no volume with the name %.80q", f.Path, selector)}
		}
		var err error
		if ids[index], err = placement.ParseVolumeID(selector); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// findNames sets the value of each normalized name in idsByName that f has.
func (f File) findNames(ctx context.Context, idsByName map[string]string) error {
	var name []byte
	return f.readEntries(ctx, func(stored entry) error {
		name = normalizeName(placement.AppendVolumeName(name[:0], stored.idText))
		if previous, isSelected := idsByName[string(name)]; previous != "" {
			return stored.newError("volume %q already has an ID on an earlier line", name)
		} else if isSelected {
			idsByName[string(name)] = stored.idText
		}
		return nil
	})
}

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
	volumes, results, err := c.collectIdleVotes(ctx, ids)
	if err == nil && volumes.hasDissentingMinority(c.Map, listVoters(c.Map, results)) {
		time.Sleep(releaseDelay)
		volumes, results, err = c.collectIdleVotes(ctx, volumes.ids)
	}
	if err != nil {
		return Deletion{}, err
	}
	deleted, refused := volumes.selectIdleVolumes(c.Map, listVoters(c.Map, results))
	failures := map[placement.MemberID]error{} // A second call would wait for the same timeout.
	for index, result := range results {
		failures[c.Map.Acceptors[index].ID] = result.Err
	}
	file := File{path, c.Map}
	hasRows := len(deleted) > 0 && !errors.Is(file.checkExists(), ErrNoInventory)
	if hasRows {
		unlock, err := file.lock(ctx) // It covers the calls too, so that WaitForWriters outlasts a deletion that an acceptor reports.
		if err != nil {
			return Deletion{}, err
		}
		defer unlock()
	}
	acknowledgements := control.CallEach(c.Map.Acceptors, func(member placement.Acceptor) (struct{}, error) {
		return struct{}{}, c.sendKeys(member, deleted, func(keys []placement.VolumeKey) error {
			if err := failures[member.ID]; err != nil {
				return err
			}
			return c.Client.DeleteVolumes(ctx, member, keys)
		})
	})
	removedCount, err := 0, ctx.Err()
	if hasRows {
		removedCount, err = file.removeVolumes(ctx, deleted)
	}
	return Deletion{removedCount, len(deleted) - removedCount, refused, findFailure(c.Map, acknowledgements), findNonVoter(c.Map, results)}, err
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

// selectIdleVolumes needs every voter's consent, because a server that is cut off from a majority still runs.
func (v volumeIndex) selectIdleVolumes(m *placement.Map, voters []memberSet) (idle []*indexedVolume, others []Finding) {
	for index, volume := range v.volumes {
		switch {
		case !hasQuorum(&m.Cells[volume.Cell], voters[volume.Cell]):
			others = append(others, Finding{v.ids[index], StateNoMajority})
		case volume.evidence != voters[volume.Cell]:
			others = append(others, Finding{v.ids[index], StateInUse})
		default:
			idle = append(idle, volume)
		}
	}
	return idle, others
}

// removeVolumes needs the lock.
func (f File) removeVolumes(ctx context.Context, volumes []*indexedVolume) (removedCount int, err error) {
	isRemovedByKey := make(map[placement.VolumeKey]bool, len(volumes))
	for _, volume := range volumes {
		isRemovedByKey[volume.Key] = false
	}
	err = f.rewrite(ctx, func(stored entry) (isKept bool, err error) {
		id, err := stored.resolveID(f.Map)
		isRemoved, isDeleted := isRemovedByKey[placement.GetVolumeKey(id)]
		if isDeleted && !isRemoved {
			isRemovedByKey[placement.GetVolumeKey(id)] = true
			removedCount++
		}
		return !isDeleted, err
	}, func(*listReader, io.Writer) error { return nil })
	return removedCount, err
}
