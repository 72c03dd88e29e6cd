package control

import (
	"context"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// ProbeServerKeys returns those of names with a process that answers this host under the primary key of c.Keyring, and those with a process
// that answers only under that of previous. Both are members' keyrings. It reads the processes from the acceptors of survey.
func (c Client) ProbeServerKeys(ctx context.Context, survey Survey, names []string, previous *keyring.Keyring) (withKey, withoutKey []string, err error) {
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
	type answers struct{ hasCurrent, hasOnlyPrevious bool }
	results := CallEach(contacts, func(server wire.Contact) (result answers, err error) {
		if result.hasCurrent, err = probeServer(ctx, c.Keyring, server); !result.hasCurrent && err == nil {
			result.hasOnlyPrevious, err = probeServer(ctx, previous, server)
		}
		return result, err
	})
	for index, result := range results {
		switch name := namesByContact[contacts[index]]; {
		case result.Err != nil:
			return nil, nil, result.Err
		case result.Value.hasCurrent:
			withKey = append(withKey, name)
		case result.Value.hasOnlyPrevious:
			withoutKey = append(withoutKey, name)
		}
	}
	return withKey, slices.Compact(slices.Sorted(slices.Values(withoutKey))), nil
}

func probeServer(ctx context.Context, keys *keyring.Keyring, server wire.Contact) (hasAnswered bool, err error) {
	unreachablePorts, err := probePorts(ctx, keys, server, wire.KindConfirm, []transport.Class{transport.ClassLookup})
	return len(unreachablePorts) == 0, err
}
