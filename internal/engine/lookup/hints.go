package lookup

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// hintGenerationSize is half the number of volumes whose last holder is remembered.
const hintGenerationSize = 1 << 18

// hintCache remembers whom to ask first for a volume. A hint is never an answer (R9). When the
// current generation is full, the hints that were not used during it are dropped.
type hintCache struct {
	current, previous map[placement.VolumeKey]*remoteServer
}

func (c *hintCache) find(key placement.VolumeKey) *remoteServer {
	if server := c.current[key]; server != nil {
		return server
	}
	server := c.previous[key]
	if server != nil {
		c.store(key, server)
	}
	return server
}

func (c *hintCache) store(key placement.VolumeKey, server *remoteServer) {
	if c.current == nil || len(c.current) >= hintGenerationSize {
		c.previous = c.current
		c.current = map[placement.VolumeKey]*remoteServer{}
	}
	c.current[key] = server
}

func (c *hintCache) remove(key placement.VolumeKey) {
	delete(c.current, key)
	delete(c.previous, key)
}
