package replica

import "github.com/jinhae-cloud/volease"

// SetRank replaces any volease.WithRank in CopyConfig.Options, also for the current term or request. Call it when the
// order of the volume's servers changes.
func (c *Copy) SetRank(rank int) {
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	if previous := c.rank.Swap(&rank); previous != nil && *previous == rank {
		return
	}
	if c.state.onCandidacyChange != nil {
		c.state.onCandidacyChange()
	}
	if term := c.term.Load(); term != nil {
		term.lease.SetRank(rank)
	}
}

func (c *Copy) listRankOptions() []volease.AcquireOption {
	if rank := c.rank.Load(); rank != nil {
		return []volease.AcquireOption{volease.WithRank(*rank)}
	}
	return nil
}
