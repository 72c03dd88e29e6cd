package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// maxGenerationReleases bounds the entries of a generationReleaseLog. At the limit, the oldest one is removed.
	maxGenerationReleases = 1 << 17
	// renewalTimeResolution lets the records of one group renewal share a generationRelease.
	renewalTimeResolution = clock.Instant(100 * time.Millisecond)
)

// generationRelease stands for the released terms with generations that server last renewed in cell at renewedAt.
type generationRelease struct {
	server    string
	cell      placement.CellID
	renewedAt clock.Instant
}

// generationReleaseLog serves only the census: a member that was not voting at renewedAt lacks those generations
// until a successor renews (G2).
type generationReleaseLog struct {
	// entries has the keys of isLogged in the order of insertion.
	entries  []generationRelease
	isLogged map[generationRelease]bool
}

// addRelease logs release once, and removes the leading entries that precede minRenewedAt.
func (l *generationReleaseLog) addRelease(release generationRelease, minRenewedAt clock.Instant) {
	if l.isLogged[release] {
		return
	}
	for len(l.entries) == maxGenerationReleases || len(l.entries) > 0 && l.entries[0].renewedAt < minRenewedAt {
		delete(l.isLogged, l.entries[0])
		l.entries = l.entries[1:]
	}
	if len(l.entries) == 0 {
		*l = generationReleaseLog{isLogged: map[generationRelease]bool{}}
	}
	l.entries = append(l.entries, release)
	l.isLogged[release] = true
}

// logGenerationRelease must precede the release of ballot in c.
func (e *Engine) logGenerationRelease(now clock.Instant, c *cursor, ballot paxoslease.Ballot) {
	stored, hasGeneration := e.generations.byKey[c.key]
	if !hasGeneration || !c.IsLive(now) || !ballot.Covers(c.Accepted) || stored.token != c.Accepted.Counter {
		return
	}
	// The time of the release would hide a holder that has paused since its last renewal.
	renewedAt := min(now, c.Expiry.Add(-e.leaseDuration))
	e.generations.releases.addRelease(generationRelease{
		server: e.store.getSession(c.slot).name, cell: stored.cell, renewedAt: renewedAt - renewedAt%renewalTimeResolution,
	}, now.Add(-e.sessions.timeout))
}
