package operator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/mapstore"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// environment is the reconfig.Environment of one procedure.
type environment struct {
	Operator
	ctx    context.Context
	client control.Client
	// head is the version that was last loaded or committed.
	head control.SignedMap
}

func (o Operator) newEnvironment(ctx context.Context) *environment {
	publicKey := placement.DerivePublicKey(o.SigningKey)
	return &environment{Operator: o, ctx: ctx, client: control.Client{Keyring: o.Keyring, PublicKey: publicKey, DialContext: o.DialContext}}
}

// reloadSigningKey keeps the present key if SigningKeyFile is unset or cannot be read.
func (e *environment) reloadSigningKey() {
	key, err := keyring.LoadSigningKey(e.SigningKeyFile)
	if err == nil {
		e.SigningKey = key
		e.client.PublicKey = placement.DerivePublicKey(key)
	}
}

func (e *environment) LoadMap() (*placement.Map, error) {
	document, err := e.Store.Load(e.ctx)
	if err != nil {
		return nil, err
	}
	m, err := placement.VerifyMap(document, e.client.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("verify the map store's map with the signing key: %w", err)
	}
	if m.ClusterID != e.Keyring.ClusterID {
		return nil, fmt.Errorf("the map store belongs to cluster %v, the keyring to cluster %v", m.ClusterID, e.Keyring.ClusterID)
	}
	// C1: wiped acceptors could not tell that the store was restored from a backup.
	if e.head.Map != nil && m.Version < e.head.Map.Version {
		return nil, fmt.Errorf("%w: the map store went back from version %d to %d", reconfig.ErrForkedChain, e.head.Map.Version, m.Version)
	}
	e.head = control.SignedMap{Map: m, Document: document}
	return m, nil
}

func (e *environment) CommitMap(next *placement.Map) error {
	if err := placement.ValidateSuccessor(e.head.Map, next); err != nil {
		return err
	}
	document := placement.SignMap(next, e.SigningKey)
	err := e.Store.Swap(e.ctx, e.head.Document, document)
	if errors.Is(err, mapstore.ErrConflict) {
		return fmt.Errorf("%w: version %d was committed by the other command", reconfig.ErrConflict, next.Version)
	}
	if err != nil {
		return fmt.Errorf("commit version %d: %w", next.Version, err)
	}
	e.head = control.SignedMap{Map: next, Document: document}
	return nil
}

func (e *environment) QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]reconfig.Report, error) {
	if e.KeyringFile != "" {
		e.client.Keyring = keyring.Reload(e.KeyringFile, e.client.Keyring)
	}
	results := control.CallEach(acceptors, func(acceptor placement.Acceptor) (reconfig.Report, error) {
		status, err := e.client.GetStatus(e.ctx, acceptor)
		if err != nil {
			return reconfig.Report{}, err
		}
		return convertStatus(status)
	})
	if err := context.Cause(e.ctx); err != nil {
		return nil, err
	}
	reports := make(map[placement.MemberID]reconfig.Report, len(acceptors))
	for index, result := range results {
		if result.Err != nil {
			e.reportAcceptorError(acceptors[index], result.Err)
			continue
		}
		reports[acceptors[index].ID] = result.Value
	}
	return reports, nil
}

func convertStatus(status control.Status) (reconfig.Report, error) {
	report := reconfig.Report{
		Incarnation: status.Incarnation, StoredVersion: status.StoredVersion,
		IsPushed: status.IsPushed, RestartWaitLeft: status.RestartWaitLeft,
	}
	hash, err := hex.DecodeString(status.StoredHash)
	if err != nil {
		return reconfig.Report{}, fmt.Errorf("decode stored_hash: %w", err)
	}
	copy(report.StoredHash[:], hash)
	return report, nil
}

func (e *environment) pushHead(targets []reconfig.PushTarget) []control.Result[struct{}] {
	return control.CallEach(targets, func(target reconfig.PushTarget) (struct{}, error) {
		return struct{}{}, e.client.PushMap(e.ctx, target.Acceptor, target.Incarnation, e.head.Document, e.SigningKey)
	})
}

func (e *environment) PushMap(_ *placement.Map, targets []reconfig.PushTarget) error {
	results := e.pushHead(targets)
	if err := context.Cause(e.ctx); err != nil {
		return err
	}
	for index, result := range results {
		if result.Err != nil {
			e.reportAcceptorError(targets[index].Acceptor, result.Err)
		}
	}
	return nil
}

// Sleep measures on the acceptors' clock source, because NTP may slew Go's timers by more
// than 1%.
func (e *environment) Sleep(duration time.Duration) error {
	rawClock := clock.NewAcceptorClock()
	end := rawClock.Now().Add(duration)
	for remaining := duration; remaining > 0; remaining = end.Sub(rawClock.Now()) {
		select {
		case <-time.After(remaining):
		case <-e.ctx.Done():
			return context.Cause(e.ctx)
		}
	}
	return nil
}

func (e *environment) ReportProgress(progress reconfig.Progress) {
	if e.OnProgress != nil {
		e.OnProgress(progress)
	}
}

func (e *environment) reportAcceptorError(acceptor placement.Acceptor, err error) {
	if e.OnAcceptorError != nil {
		e.OnAcceptorError(acceptor, err)
	}
}
