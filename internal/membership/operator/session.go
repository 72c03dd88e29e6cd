package operator

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// errWaiting starts the message of a condition that time can resolve.
var errWaiting = errors.New("waiting")

// session is one call of an Operator's method, and its controller.Environment.
type session struct {
	Operator
	ctx    context.Context
	cancel context.CancelFunc
	client control.Client
	// isCommand is false in Run.
	isCommand bool
	// controller is nil until a map is known.
	controller *controller.Controller
	// status is that of the last step.
	status controller.Status
	result Result
	// changeVersion is the version at which the holders were first examined for the change in progress, or 0.
	changeVersion uint64

	// calls counts the calls in flight.
	calls sync.WaitGroup
	// failures maps the ID of each acceptor whose last call has failed to the error.
	failures sync.Map
}

func (o Operator) newSession(ctx context.Context) *session {
	if o.TrustedKeys == nil {
		o.TrustedKeys = placement.DerivePublicKey(o.SigningKey)
	}
	s := &session{Operator: o, client: control.Client{Keyring: o.Keyring, PublicKey: o.TrustedKeys, DialContext: o.DialContext}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

func (s *session) close() {
	s.cancel()
	s.calls.Wait()
}

// runCommand calls command, and then finds out which acceptors lack the resulting map.
func (o Operator) runCommand(ctx context.Context, command func(*session) error) (Result, error) {
	s := o.newSession(ctx)
	defer s.close()
	s.isCommand = true
	err := command(s)
	if s.result.Map = s.getMap(); err == nil {
		s.result.Lagging, err = s.controller.ListLagging()
	}
	return s.result, err
}

func (s *session) getMap() *placement.Map {
	if s.controller == nil {
		return nil
	}
	return s.controller.GetMap().Map
}

// step runs one step of the controller, and reports it if it succeeds.
func (s *session) step() (err error) {
	if s.status, err = s.controller.Step(); err == nil {
		s.reportPass(nil)
	}
	if s.status.IsConverged {
		s.changeVersion = 0
	}
	return err
}

func (s *session) reportPass(err error) {
	if s.OnPass != nil && s.ctx.Err() == nil {
		s.OnPass(Pass{Map: s.getMap(), Step: s.status, Err: err})
	}
}

// stepUntil runs steps until isDone accepts one.
func (s *session) stepUntil(isDone func(controller.Status) bool) error {
	for lastStatus := "waiting"; ; lastStatus = s.status.String() {
		if err := s.retry(s.step); err != nil && s.ctx.Err() != nil {
			return fmt.Errorf("%w; last step: %s", err, lastStatus)
		} else if err != nil || isDone(s.status) {
			return err
		}
		if s.status.Action == "" {
			_ = s.Sleep(retryInterval) // The next step fails too.
		}
	}
}

// retry attempts operation until it succeeds, fails in a way that waiting cannot change, or the context ends.
func (s *session) retry(operation func() error) error {
	var lastErr error
	for s.ctx.Err() == nil {
		err := s.attempt(operation)
		if err != nil && errors.Is(err, context.Cause(s.ctx)) {
			break
		}
		if !IsTemporary(err) {
			return err
		}
		lastErr = err
		_ = s.Sleep(retryInterval) // The loop's condition covers its error.
	}
	err := fmt.Errorf("stopped: %w", context.Cause(s.ctx))
	for _, cause := range []error{lastErr, s.findFirstFailure()} {
		if cause != nil {
			err = fmt.Errorf("%w; %w", err, cause)
		}
	}
	return err
}

// IsTemporary reports whether a method waits for the cause of err, the error of a Pass, to end.
func IsTemporary(err error) bool {
	return errors.Is(err, consensus.ErrNoQuorum) || errors.Is(err, consensus.ErrPreempted) || errors.Is(err, errWaiting) || errors.Is(err, ErrLegacyServers)
}

func (s *session) findFirstFailure() error {
	if m := s.getMap(); m != nil {
		for _, acceptor := range m.Acceptors {
			if err, found := s.failures.Load(acceptor.ID); found {
				return fmt.Errorf("%s: %w", acceptor.Name, err.(error))
			}
		}
	}
	return nil
}

// attempt calls operation, and reports a failure. All acceptors of the controller's map may have been retired, so
// it calls operation again if another source has a newer map.
func (s *session) attempt(operation func() error) (err error) {
	if s.KeyringFile != "" {
		s.client.Keyring = keyring.Reload(s.KeyringFile, s.client.Keyring)
	}
	if s.controller == nil {
		err = s.createController()
	}
	if err == nil {
		err = operation()
	}
	if known := s.getMap(); err != nil && known != nil {
		if s.refreshMap() == nil && s.getMap() != known {
			err = operation()
		}
	}
	if err != nil {
		s.reportPass(err)
	}
	return err
}

func (s *session) createController() error {
	first, fileErr := s.client.LoadNewestMapFile(s.MapFile, s.LegacyMapFile)
	if first.Map == nil {
		var err error
		if first, err = s.client.FetchSignedMap(s.ctx, s.Seeds, 0); err != nil {
			return fmt.Errorf("%w; %w", fileErr, err)
		}
	}
	// A host that cannot store a version must not get one chosen.
	if err := cmp.Or(s.StoreMap(first), checkWritable(s.MapFile)); err != nil {
		return err
	}
	s.createTopologyRecord(first.Map)
	var seed [32]byte
	cryptorand.Read(seed[:])
	s.changeVersion = 0
	s.controller = controller.New(controller.Config{
		Environment: s, SigningKey: s.SigningKey, TrustedKeys: s.TrustedKeys, Random: rand.New(rand.NewChaCha8(seed)),
		Map: first, ReplaceAfter: s.ReplaceAfter, ReadmitsAtOnce: s.isCommand, RecoversMajority: s.RecoversMajority,
	})
	return nil
}

// refreshMap gives the controller the newest map of the files, the seeds and a sample of the acceptors.
func (s *session) refreshMap() error {
	if stored, _ := s.client.LoadNewestMapFile(s.MapFile, s.LegacyMapFile); stored.Map != nil {
		if err := s.controller.AdoptMap(stored); err != nil {
			return err
		}
	}
	newest, _ := s.client.FetchNewestMap(s.ctx, s.controller.GetMap(), s.Seeds) // The operation reports unresponsive acceptors.
	return s.controller.AdoptMap(newest)
}
