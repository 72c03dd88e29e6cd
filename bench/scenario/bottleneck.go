package scenario

import "slices"

// Values of Bottleneck.Per.
const (
	PerRack = "rack"
	PerHost = "host"
)

// Bottleneck is one FIFO queue per storage rack or storage host, for all datagrams that enter or leave it.
type Bottleneck struct {
	Per              string       `yaml:"per"`
	PacketsPerSecond float64      `yaml:"packets_per_s"`
	Queue            Milliseconds `yaml:"queue_ms"`
}

// ListHostGroups returns the hosts behind each queue, added servers included.
func (b *Bottleneck) ListHostGroups(fleet *Fleet) [][]HostIndex {
	var groups [][]HostIndex
	for _, rack := range fleet.Racks {
		if b.Per == PerRack {
			groups = append(groups, rack.Hosts)
		} else {
			groups = slices.AppendSeq(groups, slices.Chunk(rack.Hosts, 1))
		}
	}
	return groups
}
