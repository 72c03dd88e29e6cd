package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const surveyPollInterval = 500 * time.Millisecond

// clusterView is a client of the control API and the newest map that it has seen.
type clusterView struct {
	settings config.Node
	client   control.Client
	m        *placement.Map
}

// openClusterView fetches the map from the first acceptor that answers, and falls back to the stored one.
func openClusterView(command *cobra.Command) (*clusterView, error) {
	view, stored, err := loadClusterFiles(command)
	if err != nil {
		return nil, err
	}
	fetched, err := view.client.FetchSignedMap(command.Context(), view.settings.Acceptors, 0)
	if view.m = stored.Map; view.m == nil || err == nil && fetched.Map.Version > view.m.Version {
		view.m = fetched.Map
		return view, err
	}
	return view, nil
}

// loadNewestMap asks the seeds and a sample of the acceptors, and falls back to the stored map with a warning.
func loadNewestMap(command *cobra.Command) (control.SignedMap, control.Client, error) {
	view, stored, err := loadClusterFiles(command)
	if err != nil {
		return stored, control.Client{}, err
	}
	newest, err := view.client.FetchNewestMap(command.Context(), stored, view.settings.Acceptors)
	if err != nil && newest.Map != nil && !errors.Is(err, placement.ErrForkedChain) && !errors.Is(err, control.ErrUnauthenticated) {
		fmt.Fprintf(command.ErrOrStderr(), "warning: no acceptor has confirmed that map version %d is the newest: %v\n", newest.Map.Version, err)
		err = command.Context().Err()
	}
	return newest, view.client, err
}

// loadClusterFiles returns a view without a map, and the stored map, which may be zero.
func loadClusterFiles(command *cobra.Command) (view *clusterView, stored control.SignedMap, err error) {
	settings, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return nil, stored, err
	}
	view = &clusterView{settings: settings}
	if view.client.PublicKey, err = placement.ParsePublicKey(settings.ClusterPublicKey); err != nil {
		return nil, stored, newUsageError("%w", err)
	}
	if view.client.Keyring, err = keyring.Load(settings.KeyringFile); err != nil {
		return nil, stored, err
	}
	stored, err = view.client.LoadNewestMapFile(settings.MapFile, settings.MapStore.File)
	switch hasSource := stored.Map != nil || len(settings.Acceptors) > 0; {
	case !hasSource:
		return nil, stored, newUsageError("%w", cmp.Or(err, errNoMapSource))
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		fmt.Fprintln(command.ErrOrStderr(), "warning: map_file not read:", err)
	}
	return view, stored, nil
}

// surveyCluster asks all acceptors for their status and census, and keeps the newest map.
func (v *clusterView) surveyCluster(ctx context.Context) (control.Survey, error) {
	v.client.Keyring = keyring.Reload(v.settings.KeyringFile, v.client.Keyring)
	survey, err := control.RepeatWhileMapIsAdopted(ctx, func() (control.Survey, error) { return v.client.SurveyFleet(ctx, v.m) })
	if err == nil {
		v.m = survey.Map
	}
	return survey, err
}

// pollCluster repeats the survey until isDone accepts one or wait has passed.
func (v *clusterView) pollCluster(ctx context.Context, wait time.Duration, isDone func(control.Survey) bool) (control.Survey, error) {
	for start := time.Now(); ; {
		survey, err := v.surveyCluster(ctx)
		if err != nil {
			return survey, err
		}
		if isDone(survey) || time.Since(start) >= wait {
			return survey, v.checkKey(survey)
		}
		select {
		case <-time.After(surveyPollInterval):
		case <-ctx.Done():
			return survey, ctx.Err()
		}
	}
}

// checkKey returns an error if a majority of some cell rejects this host's key. The survey then says nothing about that cell.
func (v *clusterView) checkKey(survey control.Survey) error {
	var rejecting []placement.MemberID
	for index, status := range survey.Statuses {
		if errors.Is(status.Err, control.ErrUnauthenticated) {
			rejecting = append(rejecting, survey.Map.Acceptors[index].ID)
		}
	}
	for _, cell := range survey.Map.Cells {
		if !consensus.HasQuorum(cell, func(member placement.MemberID) bool { return !slices.Contains(rejecting, member) }) {
			return fmt.Errorf("the state of the cluster is unknown, because %s reject the key in keyring_file %s; compare it with their keyrings",
				control.JoinLimited(listMemberNames(survey.Map, rejecting)), v.settings.KeyringFile)
		}
	}
	return nil
}
