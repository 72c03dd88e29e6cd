package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// ErrChangeInProgress means that the signing key cannot be replaced before the change of the map has ended.
var ErrChangeInProgress = errors.New("the signing key was not replaced, because a change of the map is in progress")

// ReplaceSigningKey commits an unchanged version under o.SigningKey, unless that key has signed the
// newest one, and pushes it. trusted verifies the stored map, so the previous private key is not needed.
// No other procedure changes the signer. This one changes no cell, and never gives a joint version to the first acceptor.
// off is reconfig.Request.Off.
func (o Operator) ReplaceSigningKey(ctx context.Context, trusted placement.ClusterPublicKey, off ...placement.MemberID) (reconfig.Result, error) {
	e := o.newTrustingEnvironment(ctx, trusted)
	if o.ChecksLeasePaths {
		e.off = off
	}
	if _, err := e.LoadMap(); err != nil {
		return reconfig.Result{}, err
	}
	reports, err := e.checkSigningKeyIsTrusted(off)
	switch {
	case err != nil:
		return reconfig.Result{}, err
	case e.hasOtherSigner():
		return reconfig.Recommit(e.addHolderMonitor(), off)
	case !reconfig.IsChangeUnstarted(e.head.Map, reports):
		return e.push(reconfig.Push)
	case o.IsPreviousKeyLost:
		return e.push(reconfig.PushUnattended) // Unlike Push, it starts no change.
	}
	return reconfig.Result{}, ErrChangeInProgress
}

// LoadTrustedMap is LoadMap for a stored map that any key in trusted has signed.
func (o Operator) LoadTrustedMap(ctx context.Context, trusted placement.ClusterPublicKey) (*placement.Map, error) {
	return o.newTrustingEnvironment(ctx, trusted).LoadMap()
}

func (o Operator) newTrustingEnvironment(ctx context.Context, trusted placement.ClusterPublicKey) *environment {
	e := o.newEnvironment(ctx)
	e.client.PublicKey = trusted
	return e
}

// hasOtherSigner reports whether another key than SigningKey has signed head.
func (e *environment) hasOtherSigner() bool {
	_, err := placement.VerifyMap(e.head.Document, placement.DerivePublicKey(e.SigningKey))
	return err != nil
}

// checkSignerChange refuses next as the first version of SigningKey if it has changing cells (C2). The command that runs the
// change could no longer abort it, and its end would cost the leases of servers that do not trust SigningKey.
// If IsPreviousKeyLost is set, only SigningKey can end the change, so next is permitted.
func (e *environment) checkSignerChange(next *placement.Map) error {
	if !e.IsPreviousKeyLost && len(reconfig.ListChangingCells(next)) > 0 && e.hasOtherSigner() {
		return ErrChangeInProgress
	}
	return nil
}

// checkSigningKeyIsTrusted sends a push without a map to every acceptor that answers, and returns their reports. An
// acceptor refuses the push unless its cluster_public_key verifies the signing key. One must answer, unless all members are in off and IsStoreCurrent is set.
func (e *environment) checkSigningKeyIsTrusted(off []placement.MemberID) (map[placement.MemberID]reconfig.Report, error) {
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
		// An acceptor that is joining or in no cell needs no statement: a selector of --off that matches a member omits it.
		for _, acceptor := range head.Acceptors {
			isMember := slices.ContainsFunc(head.Cells, func(cell placement.Cell) bool { return slices.Contains(cell.Members, acceptor.ID) })
			if isMember && !slices.Contains(off, acceptor.ID) {
				return nil, fmt.Errorf("no acceptor answers, so none is known to trust the signing key, and not all are declared off: --off omits the member %q", acceptor.Name)
			}
		}
		// C1: a former original store also has another signer, and only acceptors that are off.
		if !e.IsStoreCurrent {
			return nil, fmt.Errorf("%w: all members of version %d are declared off", ErrUnverifiedStore, head.Version)
		}
	}
	if err := e.checkStoreBeforePush(targets); err != nil {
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
