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

// Start enrols the first directories of a new cluster, and does nothing if it has been started (M9). recordFirst durably stores
// its argument unless it has ever stored one, and returns what is stored.
func (c *Controller) Start(recordFirst func(consensus.Directories) (consensus.Directories, error)) error {
	return c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil {
			return err
		}
		if err := checkStarted(v.m); !errors.Is(err, ErrNotStarted) {
			return err
		}
		directories := v.listDirectories()
		if len(directories) <= len(v.m.Acceptors)/2 {
			return v.requireDirectories("the first start needs a majority of the acceptors", v.m.Acceptors)
		}
		if directories, err = recordFirst(directories); err != nil {
			return err
		}
		next, err := c.deriveEnrolled(v.m, directories, nil)
		if err != nil {
			return err
		}
		return c.commit(consensus.Proposal{Next: next, Quorum: new(consensus.GetMajorityQuorum(next))}, v.Reports)
	})
}

// Migrate commits the first version of format 4 with the votes of all listed acceptors, and does nothing if there is one.
func (c *Controller) Migrate() error {
	return c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil || !v.m.IsLegacy() {
			return err
		}
		if err := v.requireDirectories("the migration needs every acceptor", v.m.Acceptors); err != nil {
			return err
		}
		// Empty directories cannot tell whether the cluster has left this map long ago.
		if wiped := v.selectAcceptors(func(member placement.MemberID) bool { return !v.Reports[member].IsUpgraded }); 2*len(wiped) >= len(v.m.Acceptors) {
			return fmt.Errorf("%w: the migration needs a majority of the previous state directories, but those of %s are new", consensus.ErrNoQuorum, joinFirst(listNames(wiped)))
		}
		return c.commitUnanimously(v, nil)
	})
}

// DeclareLost records that the enrolled directories of the acceptors called names will never run again (M7). Step then replaces
// them. If the remaining enrolled directories are no majority, all other acceptors must answer, and the caller also states that
// every other controller is stopped and that none has a newer map. An acceptor that answers with a new directory is enrolled.
func (c *Controller) DeclareLost(names []string) error {
	var stated *placement.Map
	return c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil {
			return err
		}
		if stated == nil {
			stated = v.m
		}
		lost, err := v.selectLost(names, stated)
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
		next, err := c.deriveEnrolled(v.m, v.listDirectories(), lost)
		if err != nil {
			return err
		}
		if v.m.HasSameContent(next) {
			return c.proposer.ConfirmNewest()
		}
		return c.commit(consensus.Proposal{Next: next}, v.Reports)
	})
}

// selectLost returns the unresponsive acceptors called names. The statement concerns the directories that the map stated enrols.
func (v *view) selectLost(names []string, stated *placement.Map) ([]placement.Acceptor, error) {
	known := listNames(slices.Concat(v.m.Acceptors, v.m.ListRetiredSince(0)))
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("map version %d has no acceptor %q", v.m.Version, name)
		}
	}
	var lost []placement.Acceptor
	for _, acceptor := range v.m.Acceptors {
		enrolled := v.m.GetState(acceptor.ID)
		switch report, hasReport := v.Reports[acceptor.ID]; {
		case !slices.Contains(names, acceptor.Name):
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

// commitUnanimously enrols the responsive acceptors with the votes of all of them.
func (c *Controller) commitUnanimously(v *view, lost []placement.Acceptor) error {
	directories := v.listDirectories()
	next, err := c.deriveEnrolled(v.m, directories, lost)
	if err != nil {
		return err
	}
	return c.commit(consensus.Proposal{Next: next, Quorum: &consensus.Quorum{Voters: directories, Size: len(directories)}}, v.Reports)
}

func (c *Controller) deriveEnrolled(m *placement.Map, directories consensus.Directories, lost []placement.Acceptor) (*placement.Map, error) {
	return m.DeriveNext(func(next *placement.Map) {
		if m.IsLegacy() {
			next.ConvertLegacy(placement.DeriveSigner(c.config.SigningKey))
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
