package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/observability/logging"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// DefaultPeerTimeout is the default of Config.PeerTimeout.
const DefaultPeerTimeout = time.Second

// Config describes one copy of a volume.
type Config struct {
	Client *volease.Client
	Volume volease.VolumeID
	// Directory holds the fence and the generation. It must exist, on the disk that has the data.
	// Open resolves it once, after filepath.Clean, and refuses a state file in it that is a symbolic link.
	Directory string
	Peer      Peer
	// Resynchronize makes the other copy's data equal to this one's, through its ApplyWrite with session.
	// Writes go on meanwhile, and are mirrored. It must return when ctx ends or the other copy stops answering.
	// It reads through ReadLocal, and must compare what the disks hold: a page cache can keep a write that failed.
	Resynchronize func(ctx context.Context, session Session) error
	// PeerTimeout is how long a write waits for the other copy before this one continues alone.
	// Peer.AdoptGeneration, which takes two fsync calls, gets twice as long.
	PeerTimeout time.Duration
	// Options are passed to each Acquire.
	Options []volease.AcquireOption
	// Logger receives the changes of role. Nil discards them. It is called from a separate goroutine, and loses
	// events while it blocks.
	Logger *slog.Logger
}

// Copy is one of the two copies of a volume. Its methods are safe for concurrent use, but only one call of
// Run or Promote may be in progress.
type Copy struct {
	config     Config
	lock       *os.File
	logHandler *logging.Handler
	fence      *Fence
	state      stateFile
	divergence divergence
	// term is the latest term of Run.
	term atomic.Pointer[Term]
}

// Open locks and loads config.Directory. If that is empty, the copy has no generation, and cannot become
// primary before Initialize or its resynchronization.
func Open(config Config) (*Copy, error) {
	if config.Client == nil || config.Peer == nil || config.Resynchronize == nil || config.PeerTimeout < 0 {
		return nil, errors.New("replica: Client, Peer and Resynchronize are required, and PeerTimeout must not be negative")
	}
	config.PeerTimeout = cmp.Or(config.PeerTimeout, DefaultPeerTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Directory != "" {
		config.Directory = filepath.Clean(config.Directory) // The lock must be on the directory that filepath.Join names.
	}
	lock, err := openDirectory(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("replica: %w", err)
	}
	c := &Copy{config: config, lock: lock}
	if err := c.loadDirectory(); err != nil {
		return nil, errors.Join(err, atomicfile.UnlockAndClose(lock))
	}
	c.logHandler = logging.NewHandler(config.Logger.Handler())
	c.config.Logger = slog.New(c.logHandler)
	return c, nil
}

func (c *Copy) loadDirectory() error {
	err := syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return fmt.Errorf("replica: lock %s, which another process may be using: %w", c.config.Directory, err)
	}
	if err := c.checkVolume(); err != nil {
		return err
	}
	c.fence, err = loadFence(c.lock, "fence.json")
	if err != nil {
		return err
	}
	c.state.directory, c.state.path = c.lock, "generation.json"
	c.state.current, err = loadValue[state](c.lock, c.state.path)
	c.divergence.resetBase(c.state.current)
	return err
}

// checkVolume binds a new directory to the volume, and refuses that of another.
func (c *Copy) checkVolume() error {
	const name = "volume.json"
	expected := c.config.Volume.String()
	switch stored, err := loadValue[string](c.lock, name); {
	case err != nil || stored == expected:
		return err
	case stored == "":
		return storeValue(c.lock, name, expected)
	default:
		return fmt.Errorf("replica: %s is a copy of %s, not of %s", c.config.Directory, stored, expected)
	}
}

// OpenFile is os.OpenFile for the file name in the directory that Open has locked, even if Config.Directory now names
// another. Open the data with it, or that may belong to another generation. A new file gets the mode 0600.
func (c *Copy) OpenFile(name string, flag int) (*os.File, error) {
	return atomicfile.OpenInDirectory(c.lock, name, flag)
}

// Close unlocks the directory. No call may be in progress.
func (c *Copy) Close() error {
	c.logHandler.Close()
	return atomicfile.UnlockAndClose(c.lock)
}

// Initialize stores the first generation. Call it on both copies when the volume is created, and never for
// a replacement disk.
func (c *Copy) Initialize() error {
	_, err := c.state.update(func(s *state) error {
		if s.HasGeneration {
			return fmt.Errorf("replica: %s already has generation %s", c.config.Directory, s.Generation)
		}
		s.HasGeneration = true
		return nil
	})
	return err
}
