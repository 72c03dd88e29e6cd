package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	placementFileName = "placement.json"
	placementFormat   = 1
)

type placementFile struct {
	Format int    `json:"format"`
	Volume string `json:"volume"`
	rpc.Placement
	// needsChecksum is set for the file of an earlier release.
	needsChecksum bool
}

// placementState is a copy's record of the servers that should have a copy. Only the primary changes it, and the
// copies then exchange it. Safety does not depend on it: package replica decides which copies are current.
type placementState struct {
	// updateSlot serializes the updates, and is held while they wait for the disk.
	updateSlot *semaphore.Weighted
	// path is empty if the placement comes from the command line.
	path, volume string

	mutex   sync.Mutex
	current rpc.Placement
	// confirmedServers are known to have stored current.
	confirmedServers []string
}

func (p *placementState) get() rpc.Placement {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *placementState) set(placement rpc.Placement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current, p.confirmedServers = placement, nil
}

func (p *placementState) isConfirmed(server string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.confirmedServers, server)
}

func (p *placementState) confirm(server string, placement rpc.Placement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if placement.Version == p.current.Version && !slices.Contains(p.confirmedServers, server) {
		p.confirmedServers = append(p.confirmedServers, server)
	}
}

func readPlacementFile(directory string) (file placementFile, err error) {
	path := filepath.Join(directory, placementFileName)
	encoded, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(encoded, &file)); err != nil {
		return file, fmt.Errorf("load %s: %w", path, err)
	}
	if file.Format != placementFormat {
		return file, fmt.Errorf("%s has format %d, expected %d", path, file.Format, placementFormat)
	}
	return file, nil
}

// load reads the placement of volume in directory, or stores initial if there is none.
func (p *placementState) load(directory, volume string, initial rpc.Placement) error {
	p.path, p.volume = filepath.Join(directory, placementFileName), volume
	file, err := readPlacementFile(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return p.store(initial)
	}
	p.set(file.Placement)
	if err == nil && file.needsChecksum {
		return p.store(file.Placement)
	}
	return err
}

func (p *placementState) store(placement rpc.Placement) error {
	directory := filepath.Dir(p.path)
	if err := createDirectory(directory); err != nil {
		return err
	}
	file, err := os.OpenFile(p.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(placementFile{Format: placementFormat, Volume: p.volume, Placement: placement}), file.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(file.Name(), p.path), syncDirectory(directory)); err != nil {
		return err
	}
	p.set(placement)
	return nil
}

func isNewer(a, b rpc.Placement) bool {
	return a.Version.Compare(b.Version) > 0
}

func withoutServer(servers []string, address string) []string {
	return slices.DeleteFunc(slices.Clone(servers), func(server string) bool { return server == address })
}

func (c *volumeCopy) listPeers(placement rpc.Placement) []string {
	return withoutServer(placement.Servers, c.server.address)
}

// setRank lets `volease rebalance` return the volume to the first server of placement. A removed copy comes last.
func (c *volumeCopy) setRank(placement rpc.Placement) {
	c.local.SetRank(slices.Index(append(slices.Clip(placement.Servers), c.server.address), c.server.address))
}

// updatePlacement applies what change makes of the placement if that is newer, and returns the resulting placement.
// An empty copy also takes other servers for the same version, as from the correction of a failed command.
func (c *volumeCopy) updatePlacement(ctx context.Context, change func(rpc.Placement) rpc.Placement) (rpc.Placement, error) {
	if c.placement.path == "" {
		return rpc.Placement{}, fmt.Errorf("%w: the command serve takes its peers from --peer; restart each copy with the new ones", rpc.ErrInvalidRequest)
	}
	if err := c.placement.updateSlot.Acquire(ctx, 1); err != nil {
		return rpc.Placement{}, err
	}
	defer c.placement.updateSlot.Release(1)
	current := c.placement.get()
	next := change(current)
	isCorrection := next.Version == current.Version && !slices.Equal(next.Servers, current.Servers) && c.isEmpty()
	if !isNewer(next, current) && !isCorrection {
		return current, nil
	}
	if count := len(next.Servers); count == 0 || count > 1+replica.MaxPeerCount {
		return current, fmt.Errorf("%w: the volume would have %d copies, expected 1 to %d", rpc.ErrInvalidRequest, count, 1+replica.MaxPeerCount)
	}
	if peers := c.listPeers(next); len(peers) > replica.MaxPeerCount { // A removed copy could not be opened with that file.
		return current, fmt.Errorf("this copy would have the peers %v, expected at most %d", peers, replica.MaxPeerCount)
	}
	if err := c.placement.store(next); err != nil {
		return current, err
	}
	c.setRank(next)
	return next, c.local.SetPeers(c.listPeers(next)...)
}

// isUnanswered reports whether err, from exchangePlacement, means that the server is unreachable or that its disk hangs.
func isUnanswered(err error) bool {
	return errors.Is(err, rpc.ErrNoResponse) || errors.Is(err, context.DeadlineExceeded)
}

// exchangePlacement leaves this copy and the one on server with the newer of their placements. It creates that copy if
// there is none, so a server that has lost its disk gets its copies back.
func (c *volumeCopy) exchangePlacement(ctx context.Context, server string) error {
	if c.placement.path == "" {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, c.server.diskTimeout+2*c.server.peerTimeout) // A server whose disk hangs still sends heartbeats.
	defer cancel()
	result, err := c.callPeer(callContext, c.server.getHeartbeatTimeout(), server, "start-copy", rpc.Message{Placement: c.placement.get()})
	if err == nil {
		_, err = c.updatePlacement(ctx, func(rpc.Placement) rpc.Placement { return result.Placement })
		c.placement.confirm(server, result.Placement)
	}
	return err
}
