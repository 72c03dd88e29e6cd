package operator

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// environment is the reconfig.Environment of one procedure.
type environment struct {
	Operator
	ctx    context.Context
	client control.Client
	// head is the version that was last loaded or committed.
	head         control.SignedMap
	hasCommitted bool
	// checkedCells has the indexes of the cells that have passed checkChangedCells. It is nil unless the first commit needed that check.
	checkedCells map[int]bool
	// hasComparedSeeds is set once compareWithSeeds has succeeded in this procedure.
	hasComparedSeeds bool
	// isSilent is set for each address whose last status request got no answer.
	isSilent map[string]bool
	// off is reconfig.Request.Off, if it is to be checked before each commit.
	off []placement.MemberID
	// storedVersions has the stored version in each acceptor's last answer.
	storedVersions map[placement.MemberID]uint64
	// probesUDP makes QueryAcceptors probe the UDP ports even without a joint cell.
	probesUDP bool
}

func (o Operator) newEnvironment(ctx context.Context) *environment {
	publicKey := placement.DerivePublicKey(o.SigningKey)
	return &environment{
		Operator: o, ctx: ctx, storedVersions: map[placement.MemberID]uint64{},
		isSilent: map[string]bool{},
		client:   control.Client{Keyring: o.Keyring, PublicKey: publicKey, DialContext: o.DialContext},
	}
}

// reloadSigningKey keeps the present key if SigningKeyFile is unset or cannot be read.
func (e *environment) reloadSigningKey() {
	key, err := keyring.LoadSigningKey(e.SigningKeyFile)
	if err == nil {
		e.SigningKey = key
		e.client.PublicKey = placement.DerivePublicKey(key)
	}
}

func (e *environment) readStore() (control.SignedMap, error) {
	document, err := e.Store.Load(e.ctx)
	if err != nil {
		return control.SignedMap{}, err
	}
	m, err := placement.VerifyMap(document, e.client.PublicKey)
	if errors.Is(err, placement.ErrBadSignature) && e.head.Map != nil && len(reconfig.ListChangingCells(e.head.Map)) > 0 {
		err = fmt.Errorf("%w; if the key was replaced, finish or abort the change of version %d with the new one", err, e.head.Map.Version)
	}
	if err != nil {
		return control.SignedMap{}, fmt.Errorf("verify the map store's map with the signing key: %w", err)
	}
	if m.ClusterID != e.Keyring.ClusterID {
		return control.SignedMap{}, fmt.Errorf("the map store belongs to cluster %v, the keyring to cluster %v", m.ClusterID, e.Keyring.ClusterID)
	}
	return control.SignedMap{Map: m, Document: document}, nil
}

func (e *environment) LoadMap() (*placement.Map, error) {
	stored, err := e.readStore()
	if err != nil {
		return nil, err
	}
	m := stored.Map
	// C1: wiped acceptors could not tell that the store was restored from a backup.
	if e.head.Map != nil && m.Version < e.head.Map.Version {
		return nil, fmt.Errorf("%w: the map store went back from version %d to %d", placement.ErrForkedChain, e.head.Map.Version, m.Version)
	}
	if e.head.Map != nil {
		if err := placement.CheckSameChain(e.head.Map, m); err != nil {
			return nil, fmt.Errorf("the map store was replaced: %w", err)
		}
	}
	e.head = stored
	return m, nil
}

func (e *environment) CommitMap(next *placement.Map) error {
	if err := placement.ValidateSuccessor(e.head.Map, next); err != nil {
		return err
	}
	if err := e.checkSignerChange(next); err != nil {
		return err
	}
	if err := e.checkStoreBeforeCommit(next); err != nil {
		return err
	}
	if err := e.checkOffStatement(next); err != nil {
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
	e.head, e.hasCommitted = control.SignedMap{Map: next, Document: document}, true
	return nil
}

func (e *environment) QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]reconfig.Report, error) {
	if e.KeyringFile != "" {
		e.client.Keyring = keyring.Reload(e.KeyringFile, e.client.Keyring)
	}
	getStatus := e.client.GetStatus
	if e.ChecksLeasePaths && (e.probesUDP || len(reconfig.ListJointCells(e.head.Map)) > 0) {
		getStatus = e.client.ProbeStatus
	}
	results := control.CallEach(acceptors, func(acceptor placement.Acceptor) (control.Status, error) { return getStatus(e.ctx, acceptor) })
	if err := context.Cause(e.ctx); err != nil {
		return nil, err
	}
	reports := make(map[placement.MemberID]reconfig.Report, len(acceptors))
	for index, result := range results {
		acceptor := acceptors[index]
		report, err := e.convertStatus(result.Value)
		e.storedVersions[acceptor.ID] = report.StoredVersion
		e.isSilent[acceptor.Address.String()] = isUnanswered(result.Err)
		if err = cmp.Or(result.Err, err); err != nil {
			e.reportAcceptorError(acceptor, err)
		}
		if report.RefusesKey = errors.Is(err, control.ErrUnauthenticated); err == nil || report.RefusesKey {
			reports[acceptor.ID] = report
		}
	}
	return reports, nil
}

func (e *environment) convertStatus(status control.Status) (reconfig.Report, error) {
	report := reconfig.Report{
		Incarnation: status.Incarnation, StoredVersion: status.StoredVersion,
		IsPushed: status.IsPushed, RestartWaitLeft: status.RestartWaitLeft, PrimaryKeyID: status.PrimaryKeyID, KeyIDs: status.KeyIDs,
		IsUDPUnreachable: status.State == control.StateUDPUnreachable,
	}
	for _, cell := range reconfig.ListJointCells(e.head.Map) {
		if status.UnrecoveredCells.Has(cell) {
			report.UnrecoveredCells = append(report.UnrecoveredCells, cell)
		}
	}
	storedHash, storedErr := hex.DecodeString(status.StoredHash)
	mapHash, mapErr := hex.DecodeString(status.MapHash)
	if err := errors.Join(storedErr, mapErr); err != nil {
		return reconfig.Report{}, fmt.Errorf("decode stored_hash and map_hash: %w", err)
	}
	copy(report.StoredHash[:], storedHash)
	if copy(report.MapHash[:], mapHash) > 0 {
		report.MapVersion = status.MapVersion
	}
	return report, nil
}

func (e *environment) pushDocument(document []byte, targets []reconfig.PushTarget) []control.Result[struct{}] {
	return control.CallEach(targets, func(target reconfig.PushTarget) (struct{}, error) {
		return struct{}{}, e.client.PushMap(e.ctx, target.Acceptor, target.Incarnation, document, e.SigningKey)
	})
}

func (e *environment) PushMap(_ *placement.Map, targets []reconfig.PushTarget) error {
	if err := e.checkStoreBeforePush(targets); err != nil {
		return err
	}
	results := e.pushDocument(e.head.Document, targets)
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
