package diagnosis

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

// describeFullWaiterLists returns a sentence about the members that refuse further standbys, or "".
func describeFullWaiterLists(members []Member) string {
	var names []string
	for _, member := range members {
		if member.Record.IsWaiterListFull {
			names = append(names, member.Status.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(" Too many servers wait for the lease: a further one is refused by %s, until another stops waiting.", control.JoinLimited(names))
}
