package mapfetch

import "github.com/jinhae-cloud/volease/internal/node/clock"

// maxUnansweredCount is the number of unanswered version requests in a row that causes a search.
const maxUnansweredCount = 3

// VersionChecker decides when a client that hears from no acceptor asks one for its map version, with one
// datagram. The zero value is ready for use.
type VersionChecker struct {
	checkedAt, nextSearchAt clock.Instant
	unansweredCount         int
}

// Check is called once per renewal interval, with the send time of the latest request that an acceptor has answered.
func (c *VersionChecker) Check(now, answeredRequestAt clock.Instant) (shouldAsk, shouldSearch bool) {
	// The answer to the previous check has exactly its time, and so does not replace this one.
	shouldAsk = answeredRequestAt <= c.checkedAt
	c.unansweredCount++
	if answeredRequestAt >= c.checkedAt {
		c.unansweredCount = 0
	}
	c.checkedAt = now
	shouldSearch = c.unansweredCount >= maxUnansweredCount && now >= c.nextSearchAt
	if shouldSearch {
		c.nextSearchAt = now.Add(informedSilentCellInterval)
	}
	return shouldAsk, shouldSearch
}
