package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// registry holds this process's terms that other nodes watch (R11). A heartbeat means: each of them that has not
// been invalidated is held now, with at least the time left that the relay has asked for.
type registry struct {
	terms slab.Keyed[placement.VolumeKey, registeredTerm]
	// invalidationSequence counts all invalidations. The latest are in invalidations, by sequence number.
	invalidationSequence uint64
	invalidations        [wire.MaxInvalidations]wire.Invalidation
}

type registeredTerm struct {
	key      placement.VolumeKey
	audience wire.Audience
	term     Term
}

func newRegistry(seed uint64) *registry {
	return &registry{terms: slab.NewKeyed(seed, func(t *registeredTerm) placement.VolumeKey { return t.key })}
}

// isNeeded reports whether a relay that has logged loggedSequence invalidations needs a heartbeat.
func (r *registry) isNeeded(loggedSequence uint64) bool {
	return r.terms.Len() > 0 || loggedSequence != r.invalidationSequence
}

func (r *registry) register(key placement.VolumeKey, term Term, watcher wire.NodeID) {
	registered := r.terms.Find(key)
	if registered == nil {
		registered = &registeredTerm{key: key, term: term}
		r.terms.Add(registered)
	}
	registered.audience |= wire.ComputeAudience(watcher)
}

func (r *registry) invalidate(registered *registeredTerm) {
	r.invalidations[r.invalidationSequence%wire.MaxInvalidations] = wire.Invalidation{Hash: wire.HashKey(&registered.key), Audience: registered.audience}
	r.invalidationSequence++
	r.terms.Remove(registered)
}

// completeHeartbeat adds the invalidations that the relay lacks. If many terms are short of time, the holder is
// absent instead: their renewal is probably just late, and the next round then serves their watchers again.
func (r *registry) completeHeartbeat(now clock.Instant, request, heartbeat *wire.Entry) {
	var short []*registeredTerm
	for registered := range r.terms.All {
		if !registered.term.IsValid(now) || registered.term.Expiry().Sub(now) < request.Duration {
			short = append(short, registered)
		}
		if len(short) > wire.MaxInvalidations {
			heartbeat.Flags = wire.FlagAbsent
			return
		}
	}
	for _, registered := range short {
		r.invalidate(registered)
	}
	heartbeat.Value = r.invalidationSequence
	if r.invalidationSequence-request.Value > wire.MaxInvalidations {
		heartbeat.Flags = wire.FlagAllTerms
		return
	}
	for sequence := request.Value; sequence < r.invalidationSequence; sequence++ {
		heartbeat.Data = r.invalidations[sequence%wire.MaxInvalidations].AppendTo(heartbeat.Data)
	}
}
