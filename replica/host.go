package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/observability/logging"
)

// The defaults of HostConfig.
const (
	DefaultHostPeerTimeout       = 400 * time.Millisecond
	DefaultDiskTimeout           = 3 * time.Second
	DefaultMaxResynchronizations = 8
)

// maxCounterSyncCount limits the threads that wait for a slow disk when the state of all copies changes at once.
const maxCounterSyncCount = 1024

// HostConfig describes what the copies of one server share.
type HostConfig struct {
	Client *volease.Client
	// StateFile is the path of the file in which all copies store their state, with one commit for concurrent changes.
	// Its directory must exist. OpenCopy moves a copy's state there, and the copy then needs that file. If StateFile is
	// empty, each copy stores its state in its own directory, with one sync per change and copy.
	StateFile string
	// Call passes message to Host.HandleCall on server, and returns the result. Both are opaque, and below 64 KiB.
	// It must not cache results, and must return when ctx ends.
	Call func(ctx context.Context, server string, message []byte) ([]byte, error)
	// PeerTimeout is how long a write waits for another copy, without ReportProgress, before the primary continues
	// without that copy. It does not expire during the local write, nor for DiskTimeout while the server finishes other
	// slow calls. A call that stores state gets twice as long.
	PeerTimeout time.Duration
	// DiskTimeout is how long a disk access of the primary may take before it hands the volume to a standby. It keeps
	// the term if there is none. The timeout doubles with each such handover until a write is faster than DiskTimeout.
	DiskTimeout time.Duration
	// MaxResynchronizations limits the concurrent calls of CopyConfig.Resynchronize.
	MaxResynchronizations int
	// Logger receives the changes of role. Nil discards them. It is called from a separate goroutine, and loses
	// events while it blocks.
	Logger *slog.Logger
}

// Host has the copies of one server. They share a state file, a failure detector for each peer server, and a limit on
// resynchronizations. Its methods are safe for concurrent use.
type Host struct {
	config             HostConfig
	transport          transport
	checkpointInterval time.Duration
	// log is nil without a StateFile.
	log        *stateLog
	logHandler *logging.Handler
	logger     *slog.Logger
	// incarnation tells the peers that the process has restarted.
	incarnation            string
	resynchronizationSlots *semaphore.Weighted
	handoverSlots          *semaphore.Weighted
	counterSyncSlots       *semaphore.Weighted
	ctx                    context.Context
	stopPings              context.CancelFunc
	pings                  sync.WaitGroup

	mutex     sync.Mutex
	copies    map[string]*Copy
	detectors map[string]*detector
}

// OpenHost locks and loads config.StateFile, if that is set.
func OpenHost(config HostConfig) (*Host, error) {
	if config.Client == nil || config.Call == nil {
		return nil, errors.New("replica: HostConfig.Client and HostConfig.Call are required")
	}
	return openHost(config, callTransport(config.Call), hostCheckpointInterval)
}

func openHost(config HostConfig, transport transport, checkpointInterval time.Duration) (_ *Host, err error) {
	if config.PeerTimeout < 0 || config.DiskTimeout < 0 || config.MaxResynchronizations < 0 {
		return nil, fmt.Errorf("replica: PeerTimeout %s, DiskTimeout %s and MaxResynchronizations %d must not be negative",
			config.PeerTimeout, config.DiskTimeout, config.MaxResynchronizations)
	}
	config.PeerTimeout = cmp.Or(config.PeerTimeout, DefaultHostPeerTimeout)
	config.DiskTimeout = cmp.Or(config.DiskTimeout, DefaultDiskTimeout)
	h := &Host{
		config: config, transport: transport, checkpointInterval: checkpointInterval, handoverSlots: semaphore.NewWeighted(maxHandoverCount),
		counterSyncSlots: semaphore.NewWeighted(maxCounterSyncCount),
		incarnation:      rand.Text(), copies: map[string]*Copy{}, detectors: map[string]*detector{},
	}
	if config.StateFile != "" {
		if h.log, err = openStateLog(config.StateFile); err != nil {
			return nil, err
		}
	}
	h.resynchronizationSlots = semaphore.NewWeighted(int64(cmp.Or(config.MaxResynchronizations, DefaultMaxResynchronizations)))
	h.logHandler = logging.NewHandler(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler())
	h.logger = slog.New(h.logHandler)
	h.ctx, h.stopPings = context.WithCancel(context.Background())
	if h.log != nil {
		context.AfterFunc(h.log.ctx, h.failCopies)
	}
	return h, nil
}

// failCopies follows the failure of the state file. An idle copy would otherwise count as current, although it can store no token.
func (h *Host) failCopies() {
	for _, c := range h.listCopies() {
		go c.state.fail(context.Cause(h.log.ctx)) // An update in progress may wait for the copy's own disk.
	}
}

// Close closes the copies that are still open, and unlocks the state file. No call of Run or Promote may be in progress.
func (h *Host) Close() (err error) {
	for _, c := range h.listCopies() {
		err = errors.Join(err, c.closeFiles())
	}
	h.mutex.Lock() // getDetector must start no goroutine during Wait.
	h.stopPings()
	h.mutex.Unlock()
	h.pings.Wait()
	h.logHandler.Close()
	if h.log != nil {
		err = errors.Join(err, h.log.close())
	}
	return err
}

func (h *Host) addCopy(c *Copy) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if other := h.copies[c.volume]; other != nil {
		return fmt.Errorf("replica: the host already has a copy of %s, in %s", c.volume, other.directory.path)
	}
	if h.log != nil && h.log.ctx.Err() != nil {
		return context.Cause(h.log.ctx)
	}
	h.copies[c.volume] = c
	return nil
}

func (h *Host) removeCopy(c *Copy) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.copies[c.volume] == c {
		delete(h.copies, c.volume)
	}
}

func (h *Host) findCopy(volume string) *Copy {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.copies[volume]
}

func (h *Host) listCopies() []*Copy {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.copies))
}

// getDetector starts the detector for server if there is none.
func (h *Host) getDetector(server string) *detector {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	d := h.detectors[server]
	if d == nil {
		d = newDetector()
		h.detectors[server] = d
		if h.transport.canPing() && h.ctx.Err() == nil {
			h.pings.Go(func() { h.pingServer(server, d) })
		}
	}
	return d
}

// removeUnusedDetector reports whether it has removed the detector for server.
func (h *Host) removeUnusedDetector(server string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range h.copies {
		if slices.Contains(c.state.getSnapshot().Servers, server) {
			return false
		}
	}
	h.detectors[server].recordProgress() // No link may wait for it.
	delete(h.detectors, server)
	return true
}

func (h *Host) getRetryInterval() time.Duration { return h.config.PeerTimeout / 10 }
