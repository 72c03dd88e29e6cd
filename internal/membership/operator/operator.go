// Package operator runs package controller against real acceptors. Every method may be interrupted at any point and
// called again, on any host that has the signing key, and concurrently with any other.
package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// passInterval is the pause of Run after a pass that has committed nothing, and retryInterval that of the other methods.
	passInterval  = time.Second
	retryInterval = 200 * time.Millisecond
)

// ErrSuperseded means that another topology was declared before the map matched the one of Apply.
var ErrSuperseded = errors.New("another command has declared a different topology")

// Operator holds what a change of the map needs. Its methods wait for acceptors until their context ends.
type Operator struct {
	SigningKey ed25519.PrivateKey
	Keyring    *keyring.Keyring
	// MapFile has the newest version that this host knows. It may be of any age, or missing if one of Seeds answers.
	MapFile string

	// The remaining fields are optional.

	Seeds []string
	// LegacyMapFile is the file store of an earlier release. It is only read.
	LegacyMapFile string
	// MarkerFile permits the first start (M9).
	MarkerFile string
	// TrustedKeys verifies maps. The default is the public key of SigningKey.
	TrustedKeys placement.ClusterPublicKey
	// Keyring is reloaded from KeyringFile before each pass. Run also reloads SigningKey from SigningKeyFile.
	KeyringFile, SigningKeyFile string
	// ReplaceAfter and RecoversMajority are those of controller.Config.
	ReplaceAfter     time.Duration
	RecoversMajority bool
	// IsEphemeral permits a MarkerFile on a file system that cannot detect copies.
	IsEphemeral bool
	// AllowsRevert lets Apply undo changes that were applied on other hosts.
	AllowsRevert bool
	// DialContext replaces the host's network. UDP ports are then not probed, because the probes would bypass it.
	DialContext control.DialFunc
	// OnMap receives each version that is learned, or committed and not yet sent.
	OnMap  func(*placement.Map)
	OnPass func(Pass)
}

// Pass is the outcome of one step, or of one failed attempt of a command.
type Pass struct {
	// Map is nil until one is known.
	Map  *placement.Map
	Step controller.Status
	Err  error
}

// Result is the state in which a method has left the cluster.
type Result struct {
	Map *placement.Map
	// IsChanged reports whether the method has proposed a version or waited for one.
	IsChanged bool
	// Lagging lists the acceptors that have not confirmed Map. They fetch it from their peers when they return.
	Lagging []placement.Acceptor
	// Retired lists the acceptors that have left the map during Apply.
	Retired []placement.Acceptor
	// LostCellCount counts the cells that Recover has left without a majority.
	LostCellCount int
}

// Run enrols acceptors, replaces failed ones and completes changes until ctx ends.
func (o Operator) Run(ctx context.Context) {
	s := o.newSession(ctx)
	defer s.close()
	for ctx.Err() == nil {
		if key, err := keyring.LoadSigningKey(o.SigningKeyFile); err == nil && !key.Equal(s.SigningKey) {
			s.SigningKey, s.controller = key, nil
		}
		if err := s.attempt(s.step); err != nil || s.status.Action == "" {
			_ = s.Sleep(passInterval) // The loop's condition covers its error.
		}
	}
}

// Apply declares topology, and returns once the map matches it.
func (o Operator) Apply(ctx context.Context, topology placement.Topology) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		entries, err := s.declareTopology(topology)
		if err != nil {
			return err
		}
		declared := s.getMap()
		isSuperseded := func() bool { return !slices.Equal(listTopologyEntries(s.getMap()), entries) }
		if err := s.stepUntil(func(status controller.Status) bool { return status.MatchesTopology || isSuperseded() }); err != nil {
			return fmt.Errorf("%w; the topology stays declared, so a controller continues the change, and applying the previous topology reverts it", err)
		}
		m := s.getMap()
		if isSuperseded() {
			return fmt.Errorf("%w, as of version %d", ErrSuperseded, m.Version)
		}
		s.result.Retired, s.result.IsChanged = m.ListAbsentAcceptors(declared.Acceptors), s.result.IsChanged || m != declared
		return nil
	})
}

// MoveVolumes declares that volumes, which are results of Map.Resolve, are to be near replicaLocations. It returns once they are.
func (o Operator) MoveVolumes(ctx context.Context, volumes []placement.VolumeRef, replicaLocations []string) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		if err := s.retry(func() error { return s.controller.DeclareMoves(volumes, replicaLocations) }); err != nil {
			return err
		}
		declared := s.getMap()
		isMoving := func(ref placement.VolumeRef) bool { return s.getMap().FindCell(ref) != s.getMap().FindTarget(ref) }
		isRedirected := func(ref placement.VolumeRef) bool { return s.getMap().FindTarget(ref) != declared.FindTarget(ref) }
		isDone := func(controller.Status) bool {
			return !slices.ContainsFunc(volumes, isMoving) || slices.ContainsFunc(volumes, isRedirected)
		}
		if isDone(s.status) {
			return nil
		}
		s.result.IsChanged = true
		if err := s.stepUntil(isDone); err != nil {
			return fmt.Errorf("%w; the move stays declared, so a controller continues it, and a move to the previous locations reverts it", err)
		}
		if slices.ContainsFunc(volumes, isRedirected) {
			return fmt.Errorf("another command has given some of the volumes a different destination, as of version %d", s.getMap().Version)
		}
		return nil
	})
}

// SetServersDenied adds the servers called names to the deny list, or removes them.
func (o Operator) SetServersDenied(ctx context.Context, names []string, isDenied bool) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		return s.retry(func() error { return s.controller.SetServersDenied(names, isDenied) })
	})
}

// ReplaceSigningKey makes SigningKey the signer of the map. TrustedKeys verifies the previous signer's versions.
func (o Operator) ReplaceSigningKey(ctx context.Context) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		startedAt := time.Now()
		return s.retry(func() error {
			// A holder that does not trust the new key must fetch the last change of its cells now. No lease outlasts this wait.
			observed, err := s.observeNewest()
			if err != nil {
				return err
			}
			if observed.hasOutdatedHolder() && time.Since(startedAt) < observed.m.Timing.LeaseDuration {
				return fmt.Errorf("%w for holders to fetch version %d", errWaiting, observed.m.Version)
			}
			return s.controller.UseSigningKey()
		})
	})
}
