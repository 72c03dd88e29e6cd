package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	surveyInterval = 250 * time.Millisecond
	// reloadDelay is the time in which every node reads a changed key file. Only acceptors report that they have.
	reloadDelay = keyring.PollInterval + time.Second
)

// RotationRun carries out a Rotation, and begins each step only when the running nodes have completed the previous one.
type RotationRun struct {
	*Rotation
	PublicKey placement.ClusterPublicKey
	Map       *placement.Map
	// Timeout limits the wait after each step.
	Timeout time.Duration
	// IsForced cuts off the nodes that do not get the new key.
	IsForced bool
	// OnProgress gets a description of each completed step.
	OnProgress func(description string)

	// oldKeyCounts has the last Status.OldKeyUse.Count of each acceptor process, and lastOldKeyUse the time of the last change.
	oldKeyCounts  map[uint64]uint64
	lastOldKeyUse time.Time
	oldKeySender  string
}

// Run returns nil only if every acceptor has only the new key, or will load only that.
func (r *RotationRun) Run(ctx context.Context) error {
	preparation, err := r.findPreparation()
	if err != nil {
		return err
	}
	if preparation != nil {
		run := *r
		run.Rotation = preparation
		if _, err := run.runSteps(ctx); err != nil {
			return err
		}
	}
	survey, err := r.runSteps(ctx)
	if err != nil {
		return err
	}
	var omittedNames []string
	for index, acceptor := range survey.Map.Acceptors {
		if survey.Statuses[index].Err != nil && !r.CoversAcceptor(acceptor.Name) {
			omittedNames = append(omittedNames, acceptor.Name)
		}
	}
	if len(omittedNames) > 0 {
		return fmt.Errorf(`%s did not answer, and still have old keys; run "volease hosts deploy acceptor" for each that returns`, control.JoinLimited(omittedNames))
	}
	return nil
}

func (r *RotationRun) runSteps(ctx context.Context) (survey control.Survey, err error) {
	checkKeyIsAccepted := func(survey control.Survey, editedAt time.Time) error {
		return r.checkKeyIsAccepted(ctx, survey, editedAt)
	}
	for _, step := range []struct {
		editFiles   func(context.Context) error
		check       func(survey control.Survey, editedAt time.Time) error
		description string
	}{
		{r.AddKey, checkKeyIsAccepted, "The acceptors and the listed hosts accept key %d."},
		{r.UseKey, r.checkOldKeysAreUnused, "They send with key %d."},
		{r.RemoveOldKeys, r.checkOldKeysAreRemoved, "The acceptors refuse all keys but key %d."},
	} {
		if err = step.editFiles(ctx); err == nil {
			survey, err = r.waitForSurvey(ctx, step.check)
		}
		if err != nil {
			return survey, fmt.Errorf("the rotation is incomplete, and is safe to repeat: %w", err)
		}
		r.OnProgress(fmt.Sprintf(step.description, r.NewKeyring.PrimaryID))
	}
	return survey, nil
}

func (r *RotationRun) waitForSurvey(ctx context.Context, check func(control.Survey, time.Time) error) (control.Survey, error) {
	client := control.Client{Keyring: r.NewKeyring, PublicKey: r.PublicKey}
	for editedAt := time.Now(); ; {
		survey, err := client.SurveyFleet(ctx, r.Map)
		if err == nil {
			r.Map, err = survey.Map, check(survey, editedAt)
		}
		if err == nil || time.Since(editedAt) > reloadDelay+r.computeQuietPeriod()+r.Timeout {
			return survey, err
		}
		select {
		case <-time.After(surveyInterval):
		case <-ctx.Done():
			return survey, errors.Join(err, ctx.Err())
		}
	}
}

// checkAcceptors requires isDone of each acceptor that answers, and of a voting majority of each cell in which some member is not done.
func (r *RotationRun) checkAcceptors(survey control.Survey, failure string, isDone func(control.Status) bool) error {
	var pendingNames []string
	doneStatuses := map[placement.MemberID]control.Status{}
	for index, acceptor := range survey.Map.Acceptors {
		status := survey.Statuses[index]
		isPending := errors.Is(status.Err, control.ErrKeyRejected) || status.Err == nil && !isDone(status.Value)
		if status.Err == nil && !isPending {
			doneStatuses[acceptor.ID] = status.Value
		}
		if isPending && !r.isCutOff(acceptor) {
			pendingNames = append(pendingNames, acceptor.Name)
		}
	}
	if len(pendingNames) > 0 {
		return fmt.Errorf("the acceptors %s %s; list their hosts, and read their logs", control.JoinLimited(pendingNames), failure)
	}
	isOmitted := func(member placement.MemberID) bool {
		_, hasStatus := doneStatuses[member]
		return !hasStatus
	}
	for index, cell := range survey.Map.Cells {
		isVoting := func(member placement.MemberID) bool { return doneStatuses[member].IsVotingIn(&cell) }
		if slices.ContainsFunc(slices.Concat(cell.Members, cell.NextMembers), isOmitted) && !consensus.HasQuorum(cell, isVoting) {
			return fmt.Errorf(`no majority of cell %d answers with the new key and votes; run "volease status"`, index)
		}
	}
	return nil
}

// checkCutOffIsSafe treats the running acceptors that a forced rotation omits like acceptors that are about to stop.
func (r *RotationRun) checkCutOffIsSafe(survey control.Survey) error {
	var members []placement.MemberID
	var names []string
	for index, acceptor := range survey.Map.Acceptors {
		if err := survey.Statuses[index].Err; (err == nil || errors.Is(err, control.ErrKeyRejected)) && r.isCutOff(acceptor) {
			members, names = append(members, acceptor.ID), append(names, acceptor.Name)
		}
	}
	if cells := survey.ComputeHealth().ListCellsAtRisk(members); len(cells) > 0 {
		return fmt.Errorf(`without the acceptors %s, %d cells would have no ready majority; run "volease ok-to-stop" for them`, control.JoinLimited(names), len(cells))
	}
	return nil
}

func (r *RotationRun) isCutOff(acceptor placement.Acceptor) bool {
	return r.IsForced && !r.CoversAcceptor(acceptor.Name)
}

func (r *RotationRun) checkKeyIsAccepted(ctx context.Context, survey control.Survey, editedAt time.Time) error {
	err := cmp.Or(r.checkAcceptors(survey, "do not accept the new key", func(control.Status) bool { return true }), r.checkCutOffIsSafe(survey))
	var serverNames []string
	for _, server := range survey.Fleet.Servers {
		if !slices.Contains(survey.Map.DeniedServers, server.Name) {
			serverNames = append(serverNames, server.Name)
		}
	}
	omittedNames, allowsAnyName := r.listServersWithoutCredential(serverNames)
	if r.IsForced {
		serverNames = slices.DeleteFunc(serverNames, func(name string) bool { return slices.Contains(omittedNames, name) })
	} else if len(omittedNames) > 0 && !allowsAnyName {
		return errors.Join(err, fmt.Errorf("no listed host has the credential of the servers %s", control.JoinLimited(omittedNames)))
	}
	if time.Since(editedAt) < reloadDelay {
		return errors.New("some nodes may not have read their key files")
	}
	if err != nil || len(serverNames) == 0 {
		return err
	}
	// An edited file is no evidence: a process may read a copy or a bind mount of the replaced inode, or lack the permission.
	readyNames, pendingNames, err := control.Client{Keyring: r.NewKeyring}.ProbeServerKeys(ctx, survey, serverNames, r.currentKeyring)
	if r.IsForced { // If the listed process has the key, another with its name uses the copy of its credential that is being revoked.
		pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool { return slices.Contains(readyNames, name) })
	}
	if len(pendingNames) > 0 {
		return fmt.Errorf("the servers %s do not accept the new key; list their hosts, read their logs, "+
			"and check that they read the key file itself, not a copy or a bind mount of it; --force cuts off a process only if no listed host has its credential, "+
			"or another process with its name accepts the key",
			control.JoinLimited(pendingNames))
	}
	return err
}

// computeQuietPeriod returns the time in which every server and every active lookup client contacts an acceptor.
func (r *RotationRun) computeQuietPeriod() time.Duration {
	return r.Map.Timing.LeaseDuration + time.Second
}

func (r *RotationRun) checkOldKeysAreUnused(survey control.Survey, editedAt time.Time) error {
	counts := map[uint64]uint64{}
	for index, status := range survey.Statuses {
		if status.Err != nil || r.isCutOff(survey.Map.Acceptors[index]) {
			continue
		}
		use, incarnation := status.Value.OldKeyUse, status.Value.Incarnation
		counts[incarnation] = use.Count
		previousCount, isKnown := r.oldKeyCounts[incarnation]
		if !isKnown || status.Value.PrimaryKeyID != r.NewKeyring.PrimaryID {
			r.lastOldKeyUse = time.Now()
		} else if use.Count != previousCount && !r.IsForced {
			r.lastOldKeyUse, r.oldKeySender = time.Now(), use.LastSender.String()
		}
	}
	r.oldKeyCounts = counts
	err := r.checkAcceptors(survey, "do not send with the new key", func(status control.Status) bool { return status.PrimaryKeyID == r.NewKeyring.PrimaryID })
	switch {
	case err != nil:
		return err
	case time.Since(r.lastOldKeyUse) < r.computeQuietPeriod(), time.Since(editedAt) < reloadDelay:
		return fmt.Errorf("the node at %s still sends with an old key; list its host, or cut it off with --force", r.oldKeySender)
	}
	return nil
}

func (r *RotationRun) checkOldKeysAreRemoved(survey control.Survey, _ time.Time) error {
	return r.checkAcceptors(survey, "still accept an old key", func(status control.Status) bool { return len(status.KeyIDs) == 1 })
}
