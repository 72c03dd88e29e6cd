package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// ErrChangeInProgress means that the signing key cannot be replaced before the change of the map has ended.
var ErrChangeInProgress = errors.New("the signing key was not replaced, because a change of the map is in progress")

// ReplaceSigningKey commits an unchanged version under o.SigningKey, unless that key has signed the
// newest one, and pushes it. trusted verifies the stored map, so the previous private key is not needed.
func (o Operator) ReplaceSigningKey(ctx context.Context, trusted placement.ClusterPublicKey) (reconfig.Result, error) {
	e, err := o.loadWithTrustedKeys(ctx, trusted)
	if err != nil {
		return reconfig.Result{}, err
	}
	if err := e.checkSignerChange(e.head.Map); err != nil {
		return reconfig.Result{}, err
	}
	reports, err := e.checkSigningKeyIsTrusted()
	switch {
	case err != nil:
		return reconfig.Result{}, err
	case reconfig.IsChangeUnstarted(e.head.Map, reports):
		return reconfig.Result{}, ErrChangeInProgress
	case e.hasOtherSigner():
		return reconfig.Recommit(e.addHolderMonitor())
	}
	return e.push(reconfig.Push)
}

// AbortWithTrustedKeys is Abort for a stored map that any key in trusted has signed, such as a lost one.
func (o Operator) AbortWithTrustedKeys(ctx context.Context, trusted placement.ClusterPublicKey) (reconfig.Result, error) {
	e, err := o.loadWithTrustedKeys(ctx, trusted)
	if err != nil {
		return reconfig.Result{}, err
	}
	if _, err := e.checkSigningKeyIsTrusted(); err != nil {
		return reconfig.Result{}, err
	}
	return reconfig.Abort(e)
}

func (o Operator) loadWithTrustedKeys(ctx context.Context, trusted placement.ClusterPublicKey) (*environment, error) {
	e := o.newEnvironment(ctx)
	e.client.PublicKey = trusted
	_, err := e.LoadMap()
	return e, err
}

// hasOtherSigner reports whether another key than SigningKey has signed head.
func (e *environment) hasOtherSigner() bool {
	_, err := placement.VerifyMap(e.head.Document, placement.DerivePublicKey(e.SigningKey))
	return err != nil
}

// checkSignerChange refuses next as the first version of SigningKey if it has changing cells (C2). The command that runs the
// change could no longer abort it, and its end would cost the leases of servers that do not trust SigningKey.
func (e *environment) checkSignerChange(next *placement.Map) error {
	if len(reconfig.ListChangingCells(next)) > 0 && e.hasOtherSigner() {
		return ErrChangeInProgress
	}
	return nil
}

// checkSigningKeyIsTrusted sends a push without a map to every acceptor that answers, and returns their reports. An
// acceptor refuses the push unless its cluster_public_key verifies the signing key.
func (e *environment) checkSigningKeyIsTrusted() (map[placement.MemberID]reconfig.Report, error) {
	head := e.head.Map
	if _, err := placement.VerifyMap(placement.SignMap(head, e.SigningKey), e.client.PublicKey); err != nil {
		return nil, fmt.Errorf("%w; add %s to that setting on every node first", err, placement.DerivePublicKey(e.SigningKey))
	}
	reports, _, err := reconfig.QueryChain(e, head, head.Acceptors)
	if err != nil {
		return nil, err
	}
	var targets []reconfig.PushTarget
	for _, acceptor := range head.Acceptors {
		if report, found := reports[acceptor.ID]; found && !report.RefusesKey {
			targets = append(targets, reconfig.PushTarget{Acceptor: acceptor, Incarnation: report.Incarnation})
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("no acceptor answers, so none is known to trust the signing key")
	}
	if err := e.checkStoreIsCurrent(false); err != nil {
		return nil, err
	}
	for index, result := range e.pushDocument(nil, targets) {
		if result.Err != nil {
			return nil, fmt.Errorf("acceptor %q did not accept the signing key; restart it with %s in cluster_public_key: %w",
				targets[index].Acceptor.Name, placement.DerivePublicKey(e.SigningKey), result.Err)
		}
	}
	return reports, nil
}
