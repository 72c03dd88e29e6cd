package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ErrNotLost means that a directory that was named as lost is running.
var ErrNotLost = errors.New("an acceptor that is named as lost is running")

// Start enrols the first directories of a new cluster (M9), or migrates a legacy map, and does nothing if either has been done.
// recordFirst durably stores its argument unless it has ever stored one, and returns what is stored.
func (c *Controller) Start(recordFirst func(consensus.Directories) (consensus.Directories, error)) error {
	return c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil {
			return err
		}
		if v.m.IsLegacy() {
			return c.migrateLegacyMap(v)
		}
		if checkStarted(v.m) == nil {
			return nil
		}
		directories := v.listDirectories()
		if len(directories) <= len(v.m.Acceptors)/2 {
			return v.requireDirectories("the first start needs a majority of the acceptors", v.m.Acceptors)
		}
		if directories, err = recordFirst(directories); err != nil {
			return err
		}
		next, err := deriveEnrolled(v.m, v.m.Membership.Signer, directories, nil)
		if err != nil {
			return err
		}
		return c.commit(consensus.Proposal{Next: next, Quorum: new(consensus.GetMajorityQuorum(next))})
	})
}

// migrateLegacyMap commits the first version of format 4 with the votes of all listed acceptors.
func (c *Controller) migrateLegacyMap(v *view) error {
	if err := v.requireDirectories("the migration needs every acceptor", v.m.Acceptors); err != nil {
		return err
	}
	// Empty directories cannot tell whether the cluster has left this map long ago.
	if wiped := v.selectAcceptors(func(member placement.MemberID) bool { return !v.Reports[member].IsUpgraded }); 2*len(wiped) >= len(v.m.Acceptors) {
		return fmt.Errorf("%w: the migration needs a majority of the previous state directories, but those of %s are new", consensus.ErrNoQuorum, joinFirst(placement.ListNames(wiped)))
	}
	return c.commitUnanimously(v, nil)
}

// DeclareLost records that the enrolled directories of members will never run again (M7). Step then replaces
// them. If the remaining enrolled directories are no majority, all other acceptors must answer, and the caller also states that
// every other controller is stopped and that none has a newer map. An acceptor that answers with a new directory is enrolled.
func (c *Controller) DeclareLost(members []placement.MemberID) error {
	var stated *placement.Map
	return c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil {
			return err
		}
		if stated == nil {
			stated = v.m
		}
		lost, err := v.selectLost(members, stated)
		if err != nil {
			return err
		}
		if !v.hasQuorum() {
			others := slices.DeleteFunc(slices.Clone(v.m.Acceptors), func(acceptor placement.Acceptor) bool {
				return v.isLost(acceptor.ID) || slices.Contains(lost, acceptor)
			})
			if err := v.requireDirectories("the recovery needs every acceptor that is not named as lost", others); err != nil {
				return err
			}
			return c.commitUnanimously(v, lost)
		}
		next, err := deriveEnrolled(v.m, v.m.Membership.Signer, v.listDirectories(), lost)
		if err != nil {
			return err
		}
		return c.commitUnlessUnchanged(next)
	})
}

// selectLost returns the unresponsive acceptors among members. The statement concerns the directories that the map stated enrols.
func (v *view) selectLost(members []placement.MemberID, stated *placement.Map) ([]placement.Acceptor, error) {
	var lost []placement.Acceptor
	for _, acceptor := range v.m.Acceptors {
		enrolled := v.m.GetState(acceptor.ID)
		switch report, hasReport := v.Reports[acceptor.ID]; {
		case !slices.Contains(members, acceptor.ID):
		case enrolled.IsEnrolled() && enrolled.DirectoryID != stated.GetState(acceptor.ID).DirectoryID:
		case !hasReport:
			lost = append(lost, acceptor)
		case report.DirectoryID == enrolled.DirectoryID || report.IsUpgraded:
			return nil, fmt.Errorf("%w: %s answers at %v", ErrNotLost, acceptor.Name, acceptor.Address)
		}
	}
	if len(lost) == 0 {
		return nil, nil
	}
	running, err := v.ListRunning(lost)
	if len(running) > 0 {
		acceptor, _ := v.m.FindAcceptor(running[0])
		return nil, fmt.Errorf("%w: %s answers another acceptor, or refuses the key of this host", ErrNotLost, acceptor.Name)
	}
	return lost, err
}

// requireDirectories returns consensus.ErrNoQuorum with requirement unless listDirectories has all of acceptors.
func (v *view) requireDirectories(requirement string, acceptors []placement.Acceptor) error {
	var causes []string
	directories := v.listDirectories()
	for _, acceptor := range acceptors {
		if _, found := directories[acceptor.ID]; !found {
			causes = append(causes, acceptor.Name+" "+v.findProblem(acceptor.ID))
		}
	}
	if len(causes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s, but %s", consensus.ErrNoQuorum, requirement, joinFirst(causes))
}

// commitUnanimously enrols the responsive acceptors with the votes of all of them. It also makes the controller's key the
// signer, because UseSigningKey would lack a quorum if the previous key is lost too.
func (c *Controller) commitUnanimously(v *view, lost []placement.Acceptor) error {
	directories := v.listDirectories()
	next, err := deriveEnrolled(v.m, placement.DeriveSigner(c.config.SigningKey), directories, lost)
	if err != nil {
		return err
	}
	return c.commit(consensus.Proposal{Next: next, Quorum: &consensus.Quorum{Voters: directories, Size: len(directories)}, ReplacesSigner: true})
}

func deriveEnrolled(m *placement.Map, signer placement.Signer, directories consensus.Directories, lost []placement.Acceptor) (*placement.Map, error) {
	return m.DeriveNext(func(next *placement.Map) {
		if next.Membership.Signer = signer; m.IsLegacy() {
			next.ConvertLegacy(signer)
		}
		for member, directory := range directories {
			enrolDirectory(next, member, directory)
		}
		for _, acceptor := range lost {
			if !m.GetState(acceptor.ID).IsLost() {
				next.EditState(acceptor.ID, func(state *placement.AcceptorState) {
					state.DirectoryID, state.LostVersion = placement.DirectoryID{}, next.Version
				})
			}
		}
	})
}
