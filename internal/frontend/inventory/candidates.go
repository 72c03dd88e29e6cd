package inventory

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// ErrIncomplete means that the volumes of some cells are missing from a result.
var ErrIncomplete = errors.New("volumes may be missing")

// VisitCandidates calls visit for each element of control.Client.ListCandidates at each acceptor, so several times per
// volume. It needs no inventory file. After ErrIncomplete, it has visited the answers that it has got.
func (c *Cluster) VisitCandidates(ctx context.Context, server string, visit func(control.Candidate)) error {
	results, err := callAcceptors(ctx, c, func(member placement.Acceptor) (control.Candidates, error) {
		return c.Client.ListCandidates(ctx, member, server)
	})
	if err != nil {
		return err
	}
	for _, result := range results {
		if err := result.Value.value.Decode(visit); err != nil {
			return err
		}
	}
	missingCount := 0
	for _, hasQuorum := range findQuorums(c.Map, results) {
		if !hasQuorum {
			missingCount++
		}
	}
	if missingCount > 0 {
		return errors.Join(fmt.Errorf("%w, because no voting majority of %d cells has answered", ErrIncomplete, missingCount), findNonVoter(c.Map, results))
	}
	return nil
}
