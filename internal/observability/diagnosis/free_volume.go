package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

// diagnoseFreeVolume explains a volume for which a voting majority has no live record.
func diagnoseFreeVolume(members []Member) (diagnosis, explanation string) {
	const causes = "asks for it, or those that do cannot reach the cell or use an unknown key."
	if staleCopies := describeStaleCopies(members); len(staleCopies) > 0 {
		return StaleCopy, "The lease is free, but a copy that may lack acknowledged writes cannot win it. Refused as stale: " +
			strings.Join(staleCopies, ", ") + ". No current copy " + causes
	}
	if slices.ContainsFunc(members, func(member Member) bool { return member.Record.Generation != "" }) {
		return Free, "The lease is free, and only a copy with the current generation can win it: none " + causes
	}
	return Free, "The lease is free, and a majority would grant it: no server " + causes
}

// describeStaleCopies describes the latest refusal of each server.
func describeStaleCopies(members []Member) (descriptions []string) {
	latest := map[string]control.StaleCopy{}
	for _, member := range members {
		for _, stale := range member.Record.StaleCopies {
			if other, exists := latest[stale.Server]; !exists || stale.RefusedAgo < other.RefusedAgo {
				latest[stale.Server] = stale
			}
		}
	}
	for _, server := range slices.Sorted(maps.Keys(latest)) {
		stale := latest[server]
		descriptions = append(descriptions, fmt.Sprintf("%s (generation %s, %v ago)", server, cmp.Or(stale.Generation, "none"), stale.RefusedAgo.Round(time.Second)))
	}
	return descriptions
}
