package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// DeclareTopology commits topology, unless the map declares it already. Step then moves the cells.
func (c *Controller) DeclareTopology(topology placement.Topology) error {
	return c.CommitChange(func(m *placement.Map) (*placement.Map, error) { return m.DeriveDeclared(topology) })
}

// SetServersDenied adds the servers called names to the deny list, or removes them.
func (c *Controller) SetServersDenied(names []string, isDenied bool) error {
	return c.CommitChange(func(m *placement.Map) (*placement.Map, error) {
		return m.DeriveNext(func(next *placement.Map) {
			if isDenied {
				next.DeniedServers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.DeniedServers, names))))
			} else {
				next.DeniedServers = slices.DeleteFunc(next.DeniedServers, func(name string) bool { return slices.Contains(names, name) })
			}
		})
	})
}

// CommitChange returns nil once the newest version has the content that derive gives it.
func (c *Controller) CommitChange(derive func(*placement.Map) (*placement.Map, error)) error {
	if checkStarted(c.GetMap().Map) != nil {
		if _, err := c.observe(); err != nil {
			return err
		}
	}
	return c.retryPreempted(func() error {
		m := c.GetMap().Map
		if err := checkStarted(m); err != nil {
			return err
		}
		next, err := derive(m)
		if err != nil {
			// The refusal does not count if m is outdated.
			if confirmErr := c.confirmNewest(); errors.Is(confirmErr, consensus.ErrPreempted) {
				return confirmErr
			}
			return err
		}
		return c.commitUnlessUnchanged(next)
	})
}

func (c *Controller) confirmNewest() error {
	return c.proposer.ConfirmNewest(consensus.GetMajorityQuorum(c.GetMap().Map))
}

// commitUnlessUnchanged skips a version without changes only if every voter answers. One that does not may have accepted the
// proposal of a killed command, which could otherwise take effect after this command has succeeded.
func (c *Controller) commitUnlessUnchanged(next *placement.Map) error {
	if m := c.GetMap().Map; m.HasSameContent(next) {
		voters := consensus.GetMajorityQuorum(m).Voters
		if err := c.proposer.ConfirmNewest(consensus.Quorum{Voters: voters, Size: len(voters)}); !errors.Is(err, consensus.ErrNoQuorum) {
			return err
		}
	}
	return c.commit(consensus.Proposal{Next: next})
}

func checkStarted(m *placement.Map) error {
	switch {
	case m.IsLegacy():
		return ErrNotMigrated
	case len(consensus.GetMajorityQuorum(m).Voters) == 0:
		return ErrNotStarted
	}
	return nil
}

// UseSigningKey makes the controller's key the map's signer. It needs no previous private key, and refuses if an acceptor
// that answers does not trust the new one.
func (c *Controller) UseSigningKey() error {
	// The previous key can still sign the version that replaces it (M3), but not the one after that.
	for isFinal := false; !isFinal; {
		err := c.retryPreempted(func() error {
			v, err := c.observe()
			if err != nil {
				return err
			}
			isFinal = c.proposer.CheckSigner() == nil
			return c.commitSigner(v)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Controller) commitSigner(v *view) error {
	if err := checkStarted(v.m); err != nil {
		return err
	}
	signer := placement.DeriveSigner(c.config.SigningKey)
	if _, err := placement.VerifyMap(placement.SignMap(v.m, c.config.SigningKey), c.config.TrustedKeys); err != nil {
		return fmt.Errorf("%w; add %v to that setting on every node first", err, signer)
	}
	refusals, err := c.proposer.Publish(v.selectAcceptors(v.isResponsive), len(v.Reports))
	switch refusing := v.selectAcceptors(func(member placement.MemberID) bool { return refusals[member] == consensus.RefusalUntrustedKey }); {
	case err != nil:
		return err
	case len(refusing) > 0:
		return fmt.Errorf("acceptor %q did not accept the signing key; restart it with %v in cluster_public_key", refusing[0].Name, signer)
	case c.GetMap().Map != v.m:
		return consensus.ErrPreempted
	}
	next, err := v.m.DeriveNext(func(next *placement.Map) { next.Membership.Signer = signer })
	if err != nil {
		return err
	}
	return c.commit(consensus.Proposal{Next: next, ReplacesSigner: true})
}
