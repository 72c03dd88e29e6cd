package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// ReplaceSigningKey commits an unchanged version under o.SigningKey, unless that key has signed the
// newest one, and pushes it. trusted verifies the stored map, so the previous private key is not needed.
// After that commit, it aborts a change in progress.
func (o Operator) ReplaceSigningKey(ctx context.Context, trusted placement.ClusterPublicKey) (reconfig.Result, error) {
	e := o.newEnvironment(ctx)
	e.client.PublicKey = trusted
	if err := e.checkSigningKeyIsTrusted(); err != nil {
		return reconfig.Result{}, err
	}
	_, err := placement.VerifyMap(e.head.Document, placement.DerivePublicKey(o.SigningKey))
	if err != nil {
		result, err := reconfig.Recommit(e.addHolderMonitor())
		if err != nil || len(reconfig.ListChangingCells(result.Map)) == 0 {
			return result, err
		}
		// C2: the command that runs the change has the previous key, and can no longer abort it. A refusal
		// would leave no way to end a change whose key is lost.
		return reconfig.Abort(e)
	}
	return e.push(reconfig.Push)
}

// checkSigningKeyIsTrusted pushes the stored map to every acceptor that answers. An acceptor
// refuses the push unless its cluster_public_key verifies the signing key.
func (e *environment) checkSigningKeyIsTrusted() error {
	head, err := e.LoadMap()
	if err != nil {
		return err
	}
	if _, err := placement.VerifyMap(placement.SignMap(head, e.SigningKey), e.client.PublicKey); err != nil {
		return fmt.Errorf("%w; add %s to that setting on every node first", err, placement.DerivePublicKey(e.SigningKey))
	}
	reports, _, err := reconfig.QueryChain(e, head, head.Acceptors)
	if err != nil {
		return err
	}
	// C2: the push below has none of the checks that the start of a change needs.
	if reconfig.IsChangeUnstarted(head, reports) {
		return fmt.Errorf("version %d has a change that no acceptor has received; finish or abort it first", head.Version)
	}
	var targets []reconfig.PushTarget
	for _, acceptor := range head.Acceptors {
		if report, found := reports[acceptor.ID]; found && !report.RefusesKey {
			targets = append(targets, reconfig.PushTarget{Acceptor: acceptor, Incarnation: report.Incarnation})
		}
	}
	if len(targets) == 0 {
		return errors.New("no acceptor answers, so none is known to trust the signing key")
	}
	if err := e.checkStoreIsCurrent(false); err != nil {
		return err
	}
	for index, result := range e.pushHead(targets) {
		if result.Err != nil {
			return fmt.Errorf("acceptor %q did not accept the signing key; restart it with %s in cluster_public_key: %w",
				targets[index].Acceptor.Name, placement.DerivePublicKey(e.SigningKey), result.Err)
		}
	}
	return nil
}
