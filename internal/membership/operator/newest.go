package operator

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// CheckIsNewest fails with reconfig.ErrConflict if m is no longer the store's newest version.
func (o Operator) CheckIsNewest(ctx context.Context, m *placement.Map) error {
	e := o.newEnvironment(ctx)
	e.head.Map = m // LoadMap compares the store's chain with it.
	_, _, err := reconfig.QueryChain(e, m, nil)
	return err
}
