package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/config"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// maxListedCount limits the items that a message or a table cell names.
const maxListedCount = 8

const surveyPollInterval = 500 * time.Millisecond

// clusterView is a client of the control API and the newest map that it has seen.
type clusterView struct {
	settings config.Node
	client   control.Client
	m        *placement.Map
}

// openClusterView starts from map_file, or else fetches the map from the seed acceptors.
func (a *application) openClusterView(command *cobra.Command) (*clusterView, error) {
	settings, err := a.loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return nil, err
	}
	view := &clusterView{settings: settings}
	if view.client.PublicKey, err = placement.ParsePublicKey(settings.ClusterPublicKey); err != nil {
		return nil, newUsageError("%w", err)
	}
	if view.client.Keyring, err = keyring.Load(settings.KeyringFile); err != nil {
		return nil, err
	}
	if settings.MapFile == "" && len(settings.Acceptors) == 0 {
		return nil, errNoMapSource
	}
	if settings.MapFile != "" {
		if view.m, err = placement.LoadMap(settings.MapFile, view.client.PublicKey); err != nil {
			return nil, newUsageError("%w", err)
		}
	}
	// The seeds matter even with a map file, whose acceptors may all have been retired.
	fetched, err := view.client.FetchSignedMap(command.Context(), settings.Acceptors, 0)
	switch {
	case err == nil && (view.m == nil || fetched.Map.Version > view.m.Version):
		view.m = fetched.Map
	case view.m == nil:
		return nil, err
	}
	return view, nil
}

// surveyCluster asks all acceptors for their status and keeps the newest map.
func (v *clusterView) surveyCluster(ctx context.Context) (control.Survey, error) {
	survey, err := v.client.SurveyCluster(ctx, v.m)
	if err == nil {
		v.m = survey.Map
	}
	return survey, err
}

// pollCluster repeats the survey until isDone accepts one or wait has passed.
func (v *clusterView) pollCluster(ctx context.Context, wait time.Duration, isDone func(control.Survey) bool) (control.Survey, error) {
	for start := time.Now(); ; {
		survey, err := v.surveyCluster(ctx)
		if err != nil || isDone(survey) || time.Since(start) >= wait {
			return survey, err
		}
		select {
		case <-time.After(surveyPollInterval):
		case <-ctx.Done():
			return survey, ctx.Err()
		}
	}
}

// selectAcceptors returns the acceptors that selectors match, and the selectors that match
// none. A selector is a name, an address, a host, or a rack, pod or zone.
func selectAcceptors(m *placement.Map, selectors []string) (members []placement.MemberID, unmatched []string) {
	for _, selector := range selectors {
		previousCount := len(members)
		for _, acceptor := range m.Acceptors {
			if selector == acceptor.Name || selector == acceptor.Address.String() || selector == acceptor.Host ||
				strings.HasPrefix(acceptor.Location+"/", selector+"/") {
				members = append(members, acceptor.ID)
			}
		}
		if len(members) == previousCount {
			unmatched = append(unmatched, selector)
		}
	}
	slices.Sort(members)
	return slices.Compact(members), unmatched
}

// listMemberNames returns the sorted names of members, all of which m must list.
func listMemberNames(m *placement.Map, members []placement.MemberID) []string {
	names := make([]string, len(members))
	for index, member := range members {
		acceptor, _ := m.FindAcceptor(member)
		names[index] = acceptor.Name
	}
	slices.Sort(names)
	return names
}

// joinLimited joins at most maxListedCount items, and counts the rest.
func joinLimited(items []string) string {
	if len(items) <= maxListedCount {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListedCount], ", "), len(items)-maxListedCount)
}
