package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// inheritance lists the previous holder's standbys. If that holder could reach only its successor, they
// learn of the new term up to a renewal interval later, and nobody else could tell them of its release (P5).
type inheritance struct {
	standbys []wire.Contact
	expiry   clock.Instant
}

// sendOtherStandbys tells the standby f, which has just been sent a notice, of the others.
func (e *Engine) sendOtherStandbys(now clock.Instant, v *volume, f follower, standbys []wire.Contact) {
	if len(standbys) < 2 || !f.acceptsStandbys {
		return
	}
	others := slices.DeleteFunc(slices.Clone(standbys), func(contact wire.Contact) bool { return contact == f.peer.contact })
	e.send(now, f.peer, acquisitionClass, &wire.Entry{Kind: wire.KindStandbys, Key: v.key, Contacts: others})
}

func (e *Engine) handleStandbys(now clock.Instant, entry *wire.Entry) {
	if v := e.volumes.Find(entry.Key); v != nil && v.claim != nil {
		v.inheritance = &inheritance{slices.Clone(entry.Contacts), now.Add(e.durations.Lease)}
	}
}

// addInheritedStandbys adds the inherited standbys that have not registered, behind those that have.
func (e *Engine) addInheritedStandbys(now clock.Instant, v *volume) {
	inherited := v.inheritance
	if v.inheritance = nil; inherited == nil || now >= inherited.expiry {
		return
	}
	for _, contact := range inherited.standbys {
		if p := e.findServer(now, contact); v.findFollower(p) < 0 && len(v.followers) < wire.MaxContacts {
			v.followers = slices.Insert(v.followers, v.countStandbys(), follower{peer: p, order: orderReplaced})
		}
	}
}
