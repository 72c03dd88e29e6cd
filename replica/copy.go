package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// MaxPeerCount allows three copies of a volume, and a fourth that is added before one of them is removed.
const MaxPeerCount = 3

// ErrNoGeneration means that a copy is empty or restored, and has not been resynchronized.
var ErrNoGeneration = errors.New("replica: the copy has no generation")

var errClosed = errors.New("replica: the copy is closed")

// CopyConfig describes one copy of a volume.
type CopyConfig struct {
	Volume volease.VolumeID
	// Directory holds the copy's ID and write counter. It must exist, on the disk that has the data.
	// It is resolved once, after filepath.Clean. A state file in it must not be a symbolic link.
	Directory string
	// IsCopied states that Directory was copied. It has an effect only if a release without Copy.ConfirmMove has last opened
	// it, because the copy detects that by itself otherwise.
	IsCopied bool
	// Peers names the servers of the other copies, as HostConfig.Call expects them. Copy.SetPeers changes them.
	Peers []string
	// Resynchronize makes extents of the copy on session.Server equal to this one's, through its ApplyWrite with session.
	// The extents are sorted, and can reach beyond the end of the volume. Writes go on meanwhile, and are mirrored. It must
	// return when ctx ends. It reads through ReadLocal. If it compares before it copies, it must compare what the disks
	// hold: a page cache can keep a write that failed.
	Resynchronize func(ctx context.Context, session Session, extents []Extent) error
	// CheckData, if set, is called before the copy answers another, and before it changes its state as the primary. An error
	// fails that step and ends the term, so that a copy whose data is gone makes no other stale. It must be fast.
	CheckData func() error
	// RemoveCopy, if set, serves `volease evict --remove-copies` on the primary. It returns nil once the server with the
	// volease.Config.Name name has no copy in the replica set; see SetPeers and Term.WaitForPeers. ctx ends with the term.
	RemoveCopy func(ctx context.Context, term *Term, name string) error
	// Options are passed to each Acquire. A copy serves an operator's handovers with Term.Transfer, unless they have
	// volease.WithHandover.
	Options []volease.AcquireOption
}

// Copy is one copy of a volume. Its methods are safe for concurrent use, but only one call of
// Run or Promote may be in progress.
type Copy struct {
	host     *Host
	ownsHost bool
	config   CopyConfig
	// volume is the text of config.Volume.
	volume string
	// id is the key of the stored state. ID differs from it in a copied directory.
	id         CopyID
	logger     *slog.Logger
	closeFiles func() error

	directory directory
	fence     *Fence
	state     durableState
	counter   *counterFile

	recentWrites  recentWrites
	appliedWrites appliedWrites
	servedBlocks  servedBlocks
	pairAnswer    pairAnswer
	version       atomic.Pointer[dataVersion]
	// hasDeferredRebuild is resynchronization.MayBeComplete of the last announcement.
	hasDeferredRebuild atomic.Bool
	// peers changes only within an update of the state.
	peers atomic.Pointer[[]string]
	// rank is nil before SetRank.
	rank atomic.Pointer[int]
	// sessionSlot is held while a request for a session waits for the disk. Later ones wait only as long as their callers.
	sessionSlot *semaphore.Weighted
	// term is the latest term of Run.
	term atomic.Pointer[Term]
	// staleGeneration is the last generation for which the lease was refused.
	staleGeneration atomic.Pointer[volease.Generation]
	// slowDiskCount is the number of handovers after the disk timeout since the last fast write.
	slowDiskCount atomic.Int32
	// changes is notified when the peers, a session or the replica set change.
	changes notifier
	// newSessions is notified when a primary has opened a session with this copy.
	newSessions notifier
}

// OpenCopy locks and loads config.Directory. If that is empty, the copy gets a new ID and has no generation, so it
// cannot become primary before it is initialized or resynchronized. Concurrent calls share their commits.
func (h *Host) OpenCopy(config CopyConfig) (*Copy, error) {
	if config.Resynchronize == nil {
		return nil, errors.New("replica: CopyConfig.Resynchronize is required")
	}
	if err := validatePeers(config.Peers); err != nil {
		return nil, err
	}
	config.Peers = slices.Clone(config.Peers)
	if config.CheckData == nil {
		config.CheckData = func() error { return nil }
	}
	if config.Directory != "" {
		config.Directory = filepath.Clean(config.Directory) // The lock must be on the directory that filepath.Join names.
	}
	opened, err := openDirectory(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("replica: %w", err)
	}
	c := &Copy{host: h, config: config, volume: config.Volume.String(), directory: opened, sessionSlot: semaphore.NewWeighted(1)}
	c.logger, c.closeFiles = h.logger.With("volume", c.volume), sync.OnceValue(c.releaseDirectory)
	c.setVersion(newDataVersion())
	if err := c.loadDirectory(); err != nil {
		return nil, errors.Join(err, atomicfile.UnlockAndClose(opened.File))
	}
	if err = cmp.Or(c.checkOrigin(), c.SetPeers(config.Peers...)); err == nil {
		err = h.addCopy(c)
	}
	if err != nil {
		return nil, errors.Join(err, c.closeFiles())
	}
	return c, nil
}

// ID returns the ID under which replica sets list this copy.
func (c *Copy) ID() CopyID { return c.state.getSnapshot().getMemberID() }

// OpenFile is os.OpenFile for the file name in the directory that the copy has locked, even if its path now names
// another. Open the data with it, or that may belong to another generation. A new file gets the mode 0600.
func (c *Copy) OpenFile(name string, flag int) (*os.File, error) {
	return atomicfile.OpenInDirectory(c.directory.File, name, flag)
}

// GetGeneration returns the stored generation, or ErrNoGeneration. A term that has ended cannot change it afterwards (G4).
func (c *Copy) GetGeneration(context.Context) (volease.Generation, error) {
	switch stored, err := c.state.update(func(*state) error { return nil }); {
	case err != nil && !errors.Is(err, errClosed):
		return stored.Generation, err
	case !stored.HasGeneration:
		return stored.Generation, ErrNoGeneration
	default:
		return stored.Generation, nil
	}
}

// InitializeSet stores the first generation. Call it once on each first copy of a new volume, with the IDs of all of
// them, while their data is equal. Without IDs, this is the only first copy. Never call it for a copy that is added later.
func (c *Copy) InitializeSet(members ...CopyID) error {
	members = sortMembers(members, []CopyID{c.ID()})
	if len(members) > MaxPeerCount+1 || members[0] == "" {
		return fmt.Errorf("replica: members %q has an empty ID, or more than %d IDs", members, MaxPeerCount+1)
	}
	return c.initializeState(replicaSet{HasGeneration: true, Members: members}, checkpointList{{ID: string(members[0]), Copies: members}})
}

// Initialize is InitializeSet for first copies that do not know each other's IDs. There must be one other first copy for
// each peer, or at least one if there are no peers yet. The first primary needs an answer from every peer, and
// resynchronizes the whole volume.
func (c *Copy) Initialize() error {
	anonymous := anonymousMembers{Count: max(1, len(c.getPeers()))}
	return c.initializeState(replicaSet{HasGeneration: true, Members: []CopyID{c.ID()}, Anonymous: anonymous}, nil)
}

func (c *Copy) initializeState(set replicaSet, checkpoints checkpointList) error {
	_, err := c.state.update(func(s *state) error {
		if s.HasGeneration {
			return fmt.Errorf("replica: %s already has generation %s", c.directory.path, s.Generation)
		}
		s.replicaSet, s.Checkpoints = set, checkpoints
		return c.checkNotRebuilding(*s)
	})
	return err
}

// SetPeers replaces CopyConfig.Peers, to add, remove or replace copies. Call it on every copy that stays, because any
// of them can become primary. The primary keeps a removed copy current until the copies on all of servers are.
// Term.WaitForPeers tells when it may be deleted.
func (c *Copy) SetPeers(servers ...string) error {
	if err := validatePeers(servers); err != nil {
		return err
	}
	servers = slices.Clone(servers)
	err := c.state.change(func(s *state) {
		c.peers.Store(&servers)
		removed := slices.DeleteFunc(slices.Clone(s.Servers), c.hasPeer)
		if slices.Contains(slices.Concat(removed, servers), pairServer) { // The directory has moved between Open and a Host.
			removed = nil
		}
		s.Servers = slices.Concat(removed[max(0, len(removed)-MaxPeerCount):], servers)
	})
	for _, server := range c.state.getSnapshot().Servers {
		c.host.getDetector(server)
	}
	c.changes.notifyAll()
	return err
}

func validatePeers(servers []string) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(servers)))
	if len(servers) > MaxPeerCount || len(distinct) < len(servers) || slices.Contains(servers, "") {
		return fmt.Errorf("replica: the peers %q must be at most %d distinct names that are not empty", servers, MaxPeerCount)
	}
	return nil
}

func (c *Copy) getPeers() []string { return *c.peers.Load() }

func (c *Copy) hasPeer(server string) bool { return slices.Contains(c.getPeers(), server) }

// Close waits for the calls of ApplyWrite in progress, and unlocks the directory. Run and Promote must have returned.
func (c *Copy) Close() error {
	if c.ownsHost {
		return c.host.Close()
	}
	return c.closeFiles()
}

// Delete is Close for a copy that has been removed, or whose volume has been deleted. It also deletes the copy's ID and
// state, so that the directory counts as empty. The caller removes the directory.
func (c *Copy) Delete() error {
	c.refuseCalls()
	unlinkState := func(descriptor int) error { return unix.Unlinkat(descriptor, stateFileName, 0) }
	err := errors.Join(atomicfile.CallWithDescriptor(c.directory.File, unlinkState), c.directory.Sync())
	if err == nil && c.host.log != nil {
		err = c.host.log.writeKeys(nil, commitAtOnce, formatStateKey(c.id), formatTokenKey(c.id))
	}
	return errors.Join(err, c.Close())
}

// refuseCalls waits for the writes and updates in progress, and makes later ones fail.
func (c *Copy) refuseCalls() {
	c.host.removeCopy(c)
	_ = c.fence.endSession(func() error {
		c.fence.storeToken = func(uint64) error { return errClosed }
		c.state.close()
		return nil
	})
}

func (c *Copy) releaseDirectory() error {
	c.refuseCalls()
	return errors.Join(c.counter.file.Close(), atomicfile.UnlockAndClose(c.directory.File))
}
