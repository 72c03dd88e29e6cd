package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// SetServersDenied adds the servers called names to the deny list, or removes them, and pushes the map. It
// changes no cell, so it needs no barrier and works while a change is in progress.
func SetServersDenied(environment Environment, names []string, isDenied bool) (Result, error) {
	p, err := startProcedure(environment, Request{})
	if err != nil {
		return Result{}, err
	}
	if denied := editDenyList(p.head.DeniedServers, names, isDenied); !slices.Equal(denied, p.head.DeniedServers) {
		if err := p.commit(p.head.DeriveNext(func(next *placement.Map) { next.DeniedServers = denied })); err != nil {
			return Result{}, err
		}
	}
	return p.publishHead()
}

func editDenyList(current, names []string, isDenied bool) []string {
	isAllowed := map[string]bool{}
	for _, name := range names {
		isAllowed[name] = !isDenied
	}
	denied := slices.DeleteFunc(slices.Concat(current, names), func(name string) bool { return isAllowed[name] })
	slices.Sort(denied)
	return slices.Compact(denied)
}
