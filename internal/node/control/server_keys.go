package control

import (
	"context"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// SelectServersWithoutKey returns those of names with a process that answers this host under the primary key of previous, but not
// under that of c.Keyring. Both are members' keyrings. It reads the processes from the acceptors of survey.
func (c Client) SelectServersWithoutKey(ctx context.Context, survey Survey, names []string, previous *keyring.Keyring) (selected []string, err error) {
	namesByContact := map[wire.Contact]string{}
	for _, census := range c.fetchCensuses(ctx, survey.Statuses) {
		for _, name := range names {
			for node, process := range census.Value[name].Processes {
				if process.Address.IsValid() {
					namesByContact[wire.Contact{Node: node, Address: process.Address, ServerID: process.ServerID}] = name
				}
			}
		}
	}
	contacts := slices.Collect(maps.Keys(namesByContact))
	results := CallEach(contacts, func(server wire.Contact) (lacksKey bool, err error) {
		if hasAnswered, err := probeServer(ctx, c.Keyring, server); hasAnswered || err != nil {
			return false, err
		}
		return probeServer(ctx, previous, server)
	})
	for index, result := range results {
		if result.Err != nil {
			return nil, result.Err
		} else if result.Value {
			selected = append(selected, namesByContact[contacts[index]])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(selected))), nil
}

func probeServer(ctx context.Context, keys *keyring.Keyring, server wire.Contact) (hasAnswered bool, err error) {
	unreachablePorts, err := probePorts(ctx, keys, server, wire.KindConfirm, []transport.Class{transport.ClassLookup})
	return len(unreachablePorts) == 0, err
}
