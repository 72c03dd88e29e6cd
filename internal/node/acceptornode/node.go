package acceptornode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// batchWindow is about as long as the burst of renewals that one tick of a pod sends. It adds
	// at most that much to an exchange in a burst, and nothing to an isolated handover (journal/decisions/transport.md).
	batchWindow = time.Millisecond
)

var errNoMap = errors.New("the acceptor has no map")

// Node is a running acceptor. Its methods are safe for concurrent use.
type Node struct {
	config      Config
	logger      *slog.Logger
	id          placement.MemberID
	incarnation uint64
	keyring     atomic.Pointer[keyring.Keyring]

	directory *stateDirectory
	loop      *transport.Loop
	listener  net.Listener
	handler   *control.Handler
	server    *http.Server

	// bulkTaskMutex is held during runBulkTask.
	bulkTaskMutex sync.Mutex

	// voter belongs to the loop goroutine.
	voter voter
	maps  mapState
	// pendingHint is the hint with the highest version that has not been followed, or nil.
	pendingHint atomic.Pointer[mapHint]
	// hintWake is signalled after every store of a hint in pendingHint.
	hintWake chan struct{}
	// forkedPeers maps the ID of each acceptor in control.Status.ForkedPeers to its name.
	forkedPeers     sync.Map
	inventoryChecks inventoryChecks
	// censusSlot is full during GetCensus and scanVolumes.
	censusSlot chan struct{}

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeError error
}

// Start locks the state directory, binds the address and begins the restart wait.
func Start(config Config) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.Platform.Clock == nil {
		config.Platform.Clock = clock.NewAcceptorClock()
	}
	if config.Platform.RunWrite == nil {
		config.Platform.RunWrite = func(write func() error) error { return write() }
	}
	if config.Platform.ReadWallClock == nil {
		config.Platform.ReadWallClock = time.Now
	}
	n := &Node{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		incarnation: max(1, rand.Uint64()), hintWake: make(chan struct{}, 1),
		censusSlot: make(chan struct{}, 1), maps: mapState{updateSlot: make(chan struct{}, 1)},
	}
	n.keyring.Store(config.Keyring)
	var err error
	if n.directory, err = lockStateDirectory(config); err != nil {
		return nil, err
	}
	stored, err := n.directory.loadState(n.newClient(), n.logger)
	if err == nil {
		err = n.bindAddress()
	}
	if err != nil {
		return nil, errors.Join(err, n.directory.unlock())
	}
	if err := n.loop.CheckReceiveBuffers(transport.MinAcceptorBufferSize); err != nil {
		n.logger.Warn("the kernel may drop bursts of renewals", "error", err)
	}
	n.id = placement.ComputeMemberID(config.Name, n.Address())
	// C5: from here on, no earlier process with this identity can still vote.
	n.voter = voter{node: n, startedAt: config.Platform.Clock.Now()}
	n.maps.view.Store(&mapView{})
	n.handler = control.NewHandler(backend{n})
	n.server = n.handler.NewServer(n.logger)
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.goroutines.Go(func() { n.cancel(n.loop.Run(&n.voter)) })

	if err := n.enforceInitialState(stored); err != nil {
		return nil, errors.Join(err, n.listener.Close(), n.Close())
	}
	n.logger.Info("acceptor started", "name", config.Name, "address", n.Address(), "stored_version", getVersion(stored.Current.Map), "directory_id", stored.DirectoryID)
	n.goroutines.Go(func() { n.cancel(control.Serve(n.server, n.listener)) })
	n.goroutines.Go(n.runMapRefresh)
	n.goroutines.Go(n.runAnnouncements)
	n.goroutines.Go(n.confirmUpgradedDirectory)
	if config.KeyringFile != "" {
		n.goroutines.Go(n.watchKeyring)
	}
	return n, nil
}

// bindAddress binds the UDP ports and the TCP port of the base address.
func (n *Node) bindAddress() error {
	var loopError error // transport.Listen has already retried it.
	err := transport.RetryBind(n.config.Address, func() (err error) {
		n.loop, loopError = transport.Listen(transport.Config{
			Address: n.config.Address, Clock: n.config.Platform.Clock, Filter: n.config.Platform.Filter, BatchWindow: batchWindow,
		})
		if loopError != nil {
			return nil
		}
		if n.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(n.loop.Address())); err != nil {
			return errors.Join(err, n.loop.Close())
		}
		return nil
	})
	return cmp.Or(loopError, err)
}

// Address returns the bound base address.
func (n *Node) Address() netip.AddrPort { return n.loop.Address() }

// GetMap returns the newest map that the acceptor knows, or nil.
func (n *Node) GetMap() *placement.Map { return n.maps.getView().Current.Map }

// Survey asks every acceptor of the cluster for its status and its census.
func (n *Node) Survey(ctx context.Context) (control.Survey, error) {
	m := n.GetMap()
	if m == nil {
		return control.Survey{}, errNoMap
	}
	return n.newClient().SurveyFleet(ctx, m)
}

// GetRecord asks member for its record of volume.
func (n *Node) GetRecord(ctx context.Context, member placement.Acceptor, volume placement.VolumeID) (control.Record, error) {
	return n.newClient().GetRecord(ctx, member, volume)
}

// newClient returns a client with the acceptor's current credentials.
func (n *Node) newClient() control.Client {
	return control.Client{Keyring: n.keyring.Load(), PublicKey: n.config.PublicKey, DialContext: n.config.Platform.DialContext}
}

// Done is closed when the node has failed or is closing. Close returns the failure.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Close stops the acceptor, which loses all its records. It may be called more than once.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.cancel(nil)
		n.closeError = errors.Join(n.server.Close(), n.loop.Close())
		n.goroutines.Wait()
		n.maps.updateSlot <- struct{}{} // No request may write after the directory is unlocked.
		n.closeError = errors.Join(n.closeError, n.directory.unlock())
		if cause := context.Cause(n.ctx); !errors.Is(cause, context.Canceled) {
			n.closeError = errors.Join(fmt.Errorf("acceptor failed: %w", cause), n.closeError)
		}
	})
	return n.closeError
}

// runOnLoop runs task on the loop goroutine and waits for it. If it returns an error, task
// may still run later.
func (n *Node) runOnLoop(ctx context.Context, task func(now clock.Instant)) error {
	done := make(chan struct{})
	err := n.loop.Submit(transport.ClassRenewal, func(now clock.Instant) {
		task(now)
		close(done)
	})
	if err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the event loop: %w", ctx.Err())
	}
}

func (n *Node) watchKeyring() {
	keyring.WatchFile(n.ctx, n.config.KeyringFile, func(keys *keyring.Keyring) {
		if keys.ClusterID != n.config.Keyring.ClusterID || !keys.IsMember() {
			n.logger.Error("keyring not reloaded: it is not a member's or belongs to another cluster", "path", n.config.KeyringFile)
			return
		}
		// The status reports the keyring, so the engine gets it in the same task.
		err := n.runOnLoop(n.ctx, func(clock.Instant) {
			n.keyring.Store(keys)
			n.voter.setKeyring(keys)
		})
		if err == nil {
			n.logger.Debug("keyring loaded", "primary_key_id", keys.PrimaryID, "key_count", len(keys.Keys))
		}
	}, func(err error) { n.logger.Error("keyring not reloaded", "error", err) })
}
