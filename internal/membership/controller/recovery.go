package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var (
	// ErrNotLost means that a directory that was named as lost is running.
	ErrNotLost = errors.New("an acceptor that is named as lost is running")
	// ErrNoReplacement means that a recovery has no acceptor to enrol.
	ErrNoReplacement = errors.New("every acceptor of the map is lost, so the recovery needs a topology with their replacements")
)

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
		next, err := v.deriveEnrolled(v.m.Membership.Signer, directories, nil)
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

// Recovery is an operator's statement, with what it needs if the enrolled directories are no majority.
type Recovery struct {
	Lost []placement.MemberID
	// CheckServers, if set, returns an error unless what the servers send to witnesses permits a successor of m.
	CheckServers func(m *placement.Map, witnesses Witnesses) error
	// LoadTopology, if set, gives the further witnesses, which replace the listed acceptors if all of those are lost.
	LoadTopology func() (placement.Topology, error)
}

// Witnesses are the running acceptors of a recovery's map and topology. Each has just received that map.
type Witnesses struct {
	Acceptors []placement.Acceptor
	// HasIntactDirectory is set if one of them still has the state directory that the map enrols.
	HasIntactDirectory bool
}

// checkServers calls recovery.CheckServers with voters and with the other acceptors of the topology that answer. Those have no
// vote, but a server reports its version only to the addresses that its map lacks.
func (c *Controller) checkServers(v *view, voters []placement.Acceptor, recovery Recovery) error {
	if recovery.CheckServers == nil {
		return nil
	}
	unlisted := v.m.ListAbsentAcceptors(recovery.listTopologyAcceptors())
	unlisted = slices.DeleteFunc(unlisted, func(acceptor placement.Acceptor) bool {
		return slices.ContainsFunc(voters, func(voter placement.Acceptor) bool { return voter.ID == acceptor.ID })
	})
	replies, err := c.proposer.Publish(unlisted, len(unlisted))
	if err != nil {
		return err
	}
	if c.GetMap().Map != v.m {
		return consensus.ErrPreempted
	}
	unlisted = slices.DeleteFunc(unlisted, func(acceptor placement.Acceptor) bool {
		_, hasReplied := replies[acceptor.ID]
		return !hasReplied
	})
	return recovery.CheckServers(v.m, Witnesses{slices.Concat(voters, unlisted), slices.ContainsFunc(voters, func(voter placement.Acceptor) bool {
		return v.hasEnrolledDirectory(voter.ID) || v.m.IsLegacy() && v.Reports[voter.ID].IsUpgraded
	})})
}

// listTopologyAcceptors returns nil without a usable topology, which only replaceAllAcceptors requires.
func (r Recovery) listTopologyAcceptors() []placement.Acceptor {
	if r.LoadTopology == nil {
		return nil
	}
	topology, _ := r.LoadTopology()
	acceptors := slices.Clone(topology.Acceptors)
	for index, acceptor := range acceptors {
		acceptors[index].ID = placement.ComputeMemberID(acceptor.Name, acceptor.Address)
	}
	return acceptors
}

// DeclareLost is Recover for a caller whose map is the newest.
func (c *Controller) DeclareLost(members []placement.MemberID) error {
	return c.Recover(Recovery{Lost: members})
}

// Recover records that the enrolled directories of recovery.Lost will never run again (M7). Step then replaces
// them. If the remaining enrolled directories are no majority, all other acceptors must answer, and the caller also states that
// every other controller is stopped and that none has a newer map. An acceptor that answers with a new directory is enrolled.
func (c *Controller) Recover(recovery Recovery) error {
	var stated *placement.Map
	members := recovery.Lost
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
			if len(others) == 0 {
				return c.replaceAllAcceptors(v, lost, recovery)
			}
			if err := c.checkServers(v, others, recovery); err != nil {
				return err
			}
			return c.commitUnanimously(v, lost)
		}
		next, err := v.deriveEnrolled(v.m.Membership.Signer, v.listDirectories(), lost)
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
	return lost, v.requireStopped(lost)
}

// requireStopped returns ErrNotLost if this host or a responsive acceptor reaches one of lost.
func (v *view) requireStopped(lost []placement.Acceptor) error {
	if len(lost) == 0 {
		return nil
	}
	running, err := v.ListRunning(lost)
	if len(running) > 0 {
		acceptor, _ := v.m.FindAcceptor(running[0])
		return fmt.Errorf("%w: %s answers another acceptor, or refuses the key of this host", ErrNotLost, acceptor.Name)
	}
	return err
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
	next, err := v.deriveEnrolled(placement.DeriveSigner(c.config.SigningKey), directories, lost)
	if err != nil {
		return err
	}
	return c.commit(consensus.Proposal{Next: next, Quorum: &consensus.Quorum{Voters: directories, Size: len(directories)}, ReplacesSigner: true})
}

// replaceAllAcceptors is commitUnanimously for a map without a surviving acceptor. Its version also declares the topology,
// because only a listed acceptor can be enrolled, and the acceptors that it adds are the voters.
func (c *Controller) replaceAllAcceptors(v *view, lost []placement.Acceptor, recovery Recovery) error {
	if recovery.LoadTopology == nil {
		return fmt.Errorf("%w: %w", consensus.ErrNoQuorum, ErrNoReplacement)
	}
	topology, err := recovery.LoadTopology()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoReplacement, err)
	}
	signer := placement.DeriveSigner(c.config.SigningKey)
	stated, err := v.deriveEnrolled(signer, nil, lost)
	if err != nil {
		return err
	}
	declared, err := stated.DeriveDeclared(topology)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoReplacement, err)
	}
	added := v.m.ListAbsentAcceptors(declared.Acceptors)
	if len(added) == 0 {
		return ErrNoReplacement
	}
	replaced := &view{m: declared}
	if replaced.refusals, err = c.proposer.Publish(added, len(added)); err != nil {
		return err
	}
	if c.GetMap().Map != v.m {
		return consensus.ErrPreempted
	}
	if replaced.Observation, err = c.config.Environment.Observe(declared); err != nil {
		return err
	}
	if err := replaced.requireDirectories("the recovery needs every new acceptor of the topology", added); err != nil {
		return err
	}
	if err := replaced.requireStopped(lost); err != nil {
		return err
	}
	if err := c.checkServers(v, added, recovery); err != nil {
		return err
	}
	directories := replaced.listDirectories()
	maps.DeleteFunc(directories, func(member placement.MemberID, _ placement.DirectoryID) bool { return replaced.isLost(member) })
	next, err := v.m.DeriveNext(func(next *placement.Map) {
		next.Timing, next.Acceptors, next.Cells, next.Membership = declared.Timing, declared.Acceptors, stated.Cells, declared.Membership
		next.Membership.States = maps.Clone(declared.Membership.States)
		for member, directory := range directories {
			enrolDirectory(next, member, directory)
		}
	})
	if err != nil {
		return err
	}
	c.responsiveCount = len(added)
	return c.commit(consensus.Proposal{Next: next, Quorum: &consensus.Quorum{Voters: directories, Size: len(directories), Unlisted: added}, ReplacesSigner: true})
}

// deriveEnrolled also makes each cell joint whose majority is lost, so that its drain begins with the statement.
func (v *view) deriveEnrolled(signer placement.Signer, directories consensus.Directories, lost []placement.Acceptor) (*placement.Map, error) {
	editStates := func(next *placement.Map) {
		if next.Membership.Signer = signer; v.m.IsLegacy() {
			next.ConvertLegacy(signer)
		}
		for member, directory := range directories {
			enrolDirectory(next, member, directory)
		}
		for _, acceptor := range lost {
			if !v.isLost(acceptor.ID) {
				next.EditState(acceptor.ID, func(state *placement.AcceptorState) {
					state.DirectoryID, state.LostVersion = placement.DirectoryID{}, next.Version
				})
			}
		}
	}
	stated, err := v.m.DeriveNext(editStates)
	if err != nil || len(lost) == 0 {
		return stated, err
	}
	s := &step{view: &view{Observation: v.Observation, m: stated}, blockers: map[placement.MemberID]string{}}
	plan, err := s.planWithout(nil)
	if err != nil {
		return nil, err
	}
	return v.m.DeriveNext(func(next *placement.Map) {
		editStates(next)
		for id, cell := range stated.Cells {
			if s.isCellLost(&cell) && !cell.IsJoint() {
				next.Cells[id].NextMembers = s.selectNextMembers(placement.CellID(id), plan.Cells[id].Members)
			}
		}
	})
}
