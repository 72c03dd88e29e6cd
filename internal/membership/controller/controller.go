// Package controller decides which version of the cluster map to commit next: it enrols acceptors, replaces unresponsive
// ones, and moves the cells towards the declared topology. docs/design/membership.md describes the policy.
//
// Safety rests on package consensus alone, apart from the statements that [Controller.Start],
// [Controller.Recover] and [Config.RecoversMajority] document. Any number of controllers may run, pause, and start from a map of any age.
//
// The package has no sockets, goroutines, clock reads or global randomness.
package controller

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// DefaultReplaceAfter is the default of Config.ReplaceAfter.
	DefaultReplaceAfter = 10 * time.Minute
	// A preempted commit is attempted maxAttemptCount times. The limit of the random delay grows by retryDelayStep each time.
	maxAttemptCount = 12
	retryDelayStep  = 100 * time.Millisecond
)

var (
	// ErrNotStarted means that the map enrols no acceptor, because Start has not succeeded.
	ErrNotStarted = errors.New("the cluster has not been started")
	// ErrNotMigrated means that the map has one of the formats 1 to 3, because Start has not succeeded.
	ErrNotMigrated = errors.New("the cluster has not been migrated")
)

// Config configures a Controller. SigningKey, TrustedKeys and Random are those of consensus.Proposer.
type Config struct {
	Environment Environment
	SigningKey  ed25519.PrivateKey
	TrustedKeys placement.ClusterPublicKey
	Random      *rand.Rand
	// Map is the newest map that the caller has.
	Map placement.SignedMap
	// ReplaceAfter is how long an acceptor has failed before its exclusion, and has worked before its readmission.
	ReplaceAfter time.Duration
	// ReadmitsAtOnce is for an operator's command, which should not wait for ReplaceAfter.
	ReadmitsAtOnce bool
	// RecoversMajority lets a majority of the acceptors enrol with new directories when the enrolled ones are too few. It states
	// that Map is the newest version and that no other controller runs (M7). Only benchmarks, which have no operator, set it.
	RecoversMajority bool
}

// Controller changes the map of one cluster. Its timers only delay actions, so it needs no storage. It is not safe for concurrent use.
type Controller struct {
	config   Config
	proposer consensus.Proposer
	memory   memory
	// responsiveCount is the number of reports in the last observation.
	responsiveCount int
}

// memory is what the policy keeps between steps.
type memory struct {
	replaceAfter   time.Duration
	readmitsAtOnce bool
	// liveness describes the listed acceptors at observedAt.
	liveness   map[placement.MemberID]liveness
	observedAt clock.Instant
	// jointDeadlines has, by epoch, when the joint cells time out.
	jointDeadlines map[uint64]clock.Instant
	// retryTimes has when each join that has timed out may begin again.
	retryTimes map[join]clock.Instant
	// blocked has the last observation of each cell while it was joint.
	blocked map[placement.CellID]blockedProcesses
	// plan and exclusionRefusals cache the planner's results for planBase.
	plan, planBase    *placement.Map
	exclusionRefusals map[placement.MemberID]string
}

// New returns a controller. It performs no I/O.
func New(config Config) *Controller {
	return &Controller{
		config: config,
		proposer: consensus.Proposer{
			Environment: config.Environment, SigningKey: config.SigningKey, TrustedKeys: config.TrustedKeys, Random: config.Random, Current: config.Map,
		},
		memory: memory{
			replaceAfter: cmp.Or(config.ReplaceAfter, DefaultReplaceAfter), readmitsAtOnce: config.ReadmitsAtOnce,
			retryTimes: map[join]clock.Instant{}, blocked: map[placement.CellID]blockedProcesses{},
		},
	}
}

// GetMap returns the newest map that the controller knows.
func (c *Controller) GetMap() placement.SignedMap { return c.proposer.Current }

// AdoptMap gives the controller a verified map from another source than the listed acceptors.
func (c *Controller) AdoptMap(offered placement.SignedMap) error { return c.proposer.AdoptMap(offered) }

// retryPreempted calls attempt until it returns something other than consensus.ErrPreempted.
func (c *Controller) retryPreempted(attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := attempt(); !errors.Is(err, consensus.ErrPreempted) || attemptCount == maxAttemptCount {
			return err
		}
		if err := c.config.Environment.Sleep(time.Duration(c.config.Random.Int64N(int64(attemptCount) * int64(retryDelayStep)))); err != nil {
			return err
		}
	}
}

// commit runs one ballot, and sends the chosen version to its acceptors and to those that it removes. It does not
// wait for those that the last observation has found unresponsive.
func (c *Controller) commit(proposal consensus.Proposal) error {
	base, next := c.GetMap().Map, proposal.Next
	if err := c.proposer.Commit(proposal); err != nil {
		return err
	}
	_, err := c.proposer.Publish(slices.Concat(next.Acceptors, next.ListAbsentAcceptors(base.Acceptors)), max(c.responsiveCount, len(next.Acceptors)/2+1))
	return err
}

// ListLagging sends the map to its acceptors, and returns those that have confirmed neither it nor a later one.
func (c *Controller) ListLagging() ([]placement.Acceptor, error) {
	acceptors := slices.Clone(c.GetMap().Map.Acceptors)
	refusals, err := c.proposer.Publish(acceptors, len(acceptors))
	return slices.DeleteFunc(acceptors, func(acceptor placement.Acceptor) bool {
		refusal, hasReplied := refusals[acceptor.ID]
		return hasReplied && (refusal == "" || refusal == consensus.RefusalLaterMap)
	}), err
}

// observe returns a view of the newest map that a responsive acceptor has, and sends that map to those that lack it.
func (c *Controller) observe() (*view, error) {
	for {
		m := c.GetMap().Map
		observation, err := c.config.Environment.Observe(m)
		if err != nil {
			return nil, err
		}
		c.responsiveCount = len(observation.Reports)
		v, id := &view{Observation: observation, m: m}, consensus.ComputeMapID(m)
		differing := v.selectAcceptors(func(member placement.MemberID) bool { return v.isResponsive(member) && v.Reports[member].Current != id })
		if len(differing) == 0 {
			return v, nil
		}
		if v.refusals, err = c.proposer.Publish(differing, len(differing)); err != nil || c.GetMap().Map == m {
			return v, err
		}
	}
}
