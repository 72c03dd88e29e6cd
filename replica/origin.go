package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// maxSourceCount limits origin.SourceIDs.
const maxSourceCount = 4

var errUnconfirmedCopy = errors.New("the directory was copied, and Copy.ConfirmMove has not been called")

// origin tells a directory from its source, which may be newer or may return (G7).
type origin struct {
	// BirthID is that of the counter file. It is empty before the first load.
	BirthID string `json:"birth_id,omitzero"`
	// MemberID replaces state.ID in the replica sets and reports of a copied directory.
	MemberID CopyID `json:"member_id,omitzero"`
	// SourceIDs has the IDs of the directories from which this one was copied, oldest first.
	SourceIDs []CopyID `json:"source_ids,omitzero"`
	// IsMoved is set by Copy.ConfirmMove.
	IsMoved bool `json:"is_moved,omitzero"`
}

func (s state) getMemberID() CopyID { return cmp.Or(s.MemberID, s.ID) }

// isCopied reports whether the stored replica set is still that of the directory's source.
func (s state) isCopied() bool {
	return s.MemberID != "" && s.HasGeneration && !slices.Contains(s.Members, s.MemberID)
}

// hasOrHadID reports whether id is that of this directory or of a source.
func (s state) hasOrHadID(id CopyID) bool {
	return id == s.getMemberID() || slices.Contains(s.SourceIDs, id)
}

// mayBeOutdated reports whether the source of the directory may have stored a later generation.
func (s state) mayBeOutdated() bool { return s.isCopied() && !s.IsMoved }

// checkOrigin gives a copied directory a new ID, so that its source cannot answer for it.
func (c *Copy) checkOrigin() error {
	file, err := c.OpenFile(counterFileName, os.O_RDONLY)
	if err != nil {
		return fmt.Errorf("replica: %w", err)
	}
	defer file.Close()
	birthID, err := statefile.ReadBirthID(file)
	if err != nil {
		return fmt.Errorf("replica: %w", err)
	}
	return c.state.change(func(s *state) {
		isKnown := s.BirthID != "" || s.HasGeneration && c.config.IsCopied
		if isKnown && s.BirthID != birthID {
			sources := append(slices.Clone(s.SourceIDs), s.getMemberID())
			s.origin = origin{MemberID: CopyID(rand.Text()), SourceIDs: sources[max(0, len(sources)-maxSourceCount):]}
			c.logger.Warn("the directory is a copy of another, and gets a new ID", "directory", c.directory.path, "id", s.MemberID)
		}
		s.BirthID = birthID
	})
}

// ConfirmMove states that the directory, if it was copied, was copied after the last exit of its source. The copy then answers
// for its source when the acceptors know no generation. Never call it for a directory from a backup.
func (c *Copy) ConfirmMove() error {
	return c.state.change(func(s *state) {
		if s.mayBeOutdated() && c.state.onCandidacyChange != nil {
			c.state.onCandidacyChange()
		}
		s.IsMoved = len(s.SourceIDs) > 0
	})
}

// addAnswer records what the copy with s proves for G4. A higher generation always counts, because it only refuses.
func (s state) addAnswer(answers map[CopyID]replicaSet, asker replicaSet) {
	if !s.mayBeOutdated() || s.Generation.Compare(asker.Generation) > 0 {
		answers[s.getMemberID()] = s.replicaSet
	}
	if s.IsMoved {
		for _, id := range s.SourceIDs {
			answers[id] = replicaSet{Generation: s.Generation} // Without HasGeneration, it is no further anonymous member.
		}
	}
}

// waitForOriginals returns true if no copy can resynchronize this copied one, which must then compete. Otherwise it returns
// when ctx ends. The other copy has any write that a backup lacks, and stores the new ID before this copy can write alone.
func (c *Copy) waitForOriginals(ctx context.Context, stored state) bool {
	if stored.isSoleCopy() {
		return true
	}
	c.logger.Warn("the directory was copied; waiting for the other copies")
	for ; ctx.Err() == nil; sleep(ctx, c.host.config.PeerTimeout) {
		if c.hasNoOriginal(ctx, stored) {
			return true
		}
	}
	return false
}

// hasNoOriginal requires an answer from all other members, or from all known servers.
func (c *Copy) hasNoOriginal(ctx context.Context, stored state) bool {
	ctx, cancel := context.WithTimeout(ctx, c.host.config.PeerTimeout)
	defer cancel()
	servers, answers := c.state.getSnapshot().Servers, map[CopyID]replicaSet{}
	stored.IsMoved = true // Only the other members are asked.
	stored.addAnswer(answers, stored.replicaSet)
	reports, _ := c.collectReports(ctx, servers, 0)
	for range servers {
		select {
		case r := <-reports:
			if r.hasAtLeast(stored.Generation) && !r.isCopied() && !r.IsRolledBack {
				return false
			}
			r.IsMoved = true
			r.addAnswer(answers, stored.replicaSet)
		case <-ctx.Done():
			generation, err := stored.evaluateAnswers(stored.MemberID, answers)
			return err == nil && generation == stored.Generation
		}
	}
	return true
}
