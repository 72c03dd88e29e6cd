package replica

import (
	"fmt"

	"github.com/jinhae-cloud/volease"
)

// checkFirstCopies completes G4 for a set from Copy.Initialize, which may have known no peers. Any peer may be a first copy.
// If there are more than set states, the next attempt makes each of them store their number before it answers.
func (c *Copy) checkFirstCopies(set replicaSet, answers map[CopyID]replicaSet, silentPeers []string) error {
	if set.Anonymous.countFirstCopies() == 0 {
		return nil
	}
	if len(silentPeers) > 0 {
		return fmt.Errorf("the peers %v, which may be first copies, have not answered", silentPeers)
	}
	count := 0
	for id, answer := range answers {
		if id != c.ID() && answer.HasGeneration {
			count++
		}
	}
	if count <= set.Anonymous.Count || set.Generation != (volease.Generation{}) {
		return nil
	}
	if err := c.raiseFirstCopyCount(count); err != nil {
		return err
	}
	return fmt.Errorf("%d other first copies have answered, expected %d", count, set.Anonymous.Count)
}

// raiseFirstCopyCount waits for the disk only if count is higher than the stored number of other first copies.
func (c *Copy) raiseFirstCopyCount(count int) error {
	isHigher := func(s *state) bool { return s.Anonymous.countFirstCopies() > 0 && count > s.Anonymous.Count }
	if !isHigher(&c.state.getSnapshot().state) {
		return nil
	}
	return c.state.change(func(s *state) {
		if isHigher(s) {
			s.Anonymous.Count = count
		}
	})
}
