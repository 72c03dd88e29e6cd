package proposer

import (
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// hintGenerationSize is half the number of volumes whose last holder is remembered.
const hintGenerationSize = 1 << 18

// hintCache remembers whom to ask first for a volume. A hint is never an answer (R9). When the
// current generation is full, the hints that were not used during it are dropped.
type hintCache struct {
	current, previous map[placement.VolumeKey]*peer
}

func (c *hintCache) find(key placement.VolumeKey) (wire.Contact, bool) {
	p := c.current[key]
	if p == nil {
		if p = c.previous[key]; p == nil {
			return wire.Contact{}, false
		}
		c.store(key, p)
	}
	return p.contact, true
}

func (c *hintCache) store(key placement.VolumeKey, p *peer) {
	if c.current == nil || len(c.current) >= hintGenerationSize {
		c.current, c.previous = map[placement.VolumeKey]*peer{}, c.current
	}
	c.current[key] = p
}

func (c *hintCache) remove(key placement.VolumeKey) {
	delete(c.current, key)
	delete(c.previous, key)
}
