package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// volumeCopy is one copy of a volume.
type volumeCopy struct {
	server    *server
	volume    volease.VolumeID
	directory string
	// ctx ends when the copy stops. Its cause is the copy's failure, if it has one.
	ctx  context.Context
	stop context.CancelCauseFunc

	// openMutex is held for reading during each use of local and data, which are open if isOpen is set.
	openMutex sync.RWMutex
	isOpen    bool
	local     *replica.Copy
	data      *datafile.File

	placement placementState
	term      atomic.Pointer[latestTerm]
	// writeMutex gives all copies the same order of writes. A store for deep queues would lock ranges. It guards session.
	writeMutex countingMutex
	// localWriteDuration is the time.Duration of the last local write of a client.
	localWriteDuration atomic.Int64
	// session is the latest one of the VM host.
	session replica.Session
	// isDamaged is set from the discovery of a damaged sector until a scrub has repaired all of them.
	isDamaged  atomic.Bool
	hasStarted atomic.Bool
	// checkMutex is held during a periodic check of the files.
	checkMutex sync.Mutex
	// These fields belong to scrubCopies.
	scrubbedAt       time.Time
	failedScrubCount int
}

// latestTerm has no term and the token 0 before the first term.
type latestTerm struct {
	term      *replica.Term
	token     uint64
	startTime time.Time
	// replaced is closed when the next term has begun.
	replaced chan struct{}
}

// newCopy returns a copy that is not open yet, and stops with ctx.
func (s *server) newCopy(ctx context.Context, volume volease.VolumeID, directory string) *volumeCopy {
	c := &volumeCopy{server: s, volume: volume, directory: directory}
	c.placement.updateSlot = semaphore.NewWeighted(1)
	c.term.Store(&latestTerm{replaced: make(chan struct{})})
	c.ctx, c.stop = context.WithCancelCause(ctx)
	return c
}

// openFiles refuses a copy that has lost data but kept its generation. The caller holds openMutex, or is its only user.
func (c *volumeCopy) openFiles() (err error) {
	var data atomic.Pointer[datafile.File] // Peers can call the copy as soon as it is on the host.
	config := replica.CopyConfig{
		Volume: c.volume, Directory: c.directory, Peers: c.listPeers(c.placement.get()), Resynchronize: c.resynchronizePeer,
		IsCopied: datafile.IsCopied(c.directory),
		CheckData: func() error {
			if file := data.Load(); file != nil {
				return file.Check()
			}
			return errors.New("the data file is not loaded")
		},
	}
	if c.server.removeCopyAt != nil {
		config.RemoveCopy = c.evictCopy
	}
	if c.local, err = c.server.host.OpenCopy(config); err != nil {
		return err
	}
	if c.data, err = datafile.Open(c.local.OpenFile, c.fail); err != nil {
		return errors.Join(err, c.local.Close())
	}
	if err = c.data.Load(); err == nil {
		err = c.local.ConfirmMove() // Load accepts a copied data file only after the operator's statement that it is the latest.
	} else if !c.hasGeneration() {
		err = c.local.MarkDamaged(replica.Extent{Size: math.MaxInt64}) // An interrupted rebuild begins again.
	}
	if err != nil {
		return errors.Join(err, c.local.Close(), c.data.Close())
	}
	c.setRank(c.placement.get())
	data.Store(c.data)
	c.isOpen = true
	return nil
}

func (c *volumeCopy) isEmpty() bool { return c.local.GetStatus().Role == replica.RoleEmpty }

func (c *volumeCopy) hasGeneration() bool {
	_, err := c.local.GetGeneration(c.ctx)
	return !errors.Is(err, replica.ErrNoGeneration)
}

// closeFiles stops the copy, waits for its calls, and passes its replica.Copy to closeLocal.
func (c *volumeCopy) closeFiles(closeLocal func(*replica.Copy) error) error {
	c.stop(nil)
	c.openMutex.Lock()
	defer c.openMutex.Unlock()
	if !c.isOpen {
		return nil
	}
	c.isOpen = false
	return errors.Join(closeLocal(c.local), c.data.Close())
}

// runWhileOpen keeps the copy's files open during run, or fails if they are not open. It never waits for the copy's disk.
func (c *volumeCopy) runWhileOpen(run func() error) error {
	if c.openMutex.TryRLock() {
		defer c.openMutex.RUnlock()
		if c.isOpen {
			return run()
		}
	}
	if cause := context.Cause(c.ctx); cause != nil {
		return fmt.Errorf("the copy has stopped: %w", cause)
	}
	return errors.New("the copy is not open yet")
}

// compete runs terms until the copy stops, and returns the cause.
func (c *volumeCopy) compete() error {
	c.stop(c.runWhileOpen(func() error { return c.local.Run(c.ctx, c.serveTerm) }))
	return context.Cause(c.ctx)
}

func (c *volumeCopy) serveTerm(ctx context.Context, term *replica.Term) error {
	close(c.term.Swap(&latestTerm{term, term.Lease().Token(), time.Now(), make(chan struct{})}).replaced)
	<-ctx.Done()
	if isCleanStop := errors.Is(context.Cause(c.ctx), context.Canceled); isCleanStop {
		_ = transferTerm(context.WithoutCancel(ctx), term, "") // Without a current standby, Run releases the lease.
	}
	return nil
}

// fail stops the copy, and ends its term before it returns.
func (c *volumeCopy) fail(cause error) {
	c.stop(cause) // This precedes the release, or the copy would compete again.
	if term := c.getHeldTerm(); term != nil {
		term.Lease().MarkFailed()
		term.Lease().StartRelease()
	}
}

// getHeldTerm returns nil unless the copy is primary. The term may be suspended.
func (c *volumeCopy) getHeldTerm() *replica.Term {
	if term := c.term.Load().term; term != nil && term.Lease().IsHeld() {
		return term
	}
	return nil
}

// callPeer calls a method of the copy on the server at address.
func (c *volumeCopy) callPeer(ctx context.Context, timeout time.Duration, address, method string, argument rpc.Message) (rpc.Message, error) {
	argument.Volume = c.volume.String()
	return c.server.transport.CallWithTimeout(ctx, timeout, address, method, argument)
}
