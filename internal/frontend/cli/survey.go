package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	surveyPollInterval = 500 * time.Millisecond
	// optionalStoreTimeout is short, because the commands that only read work without the store.
	optionalStoreTimeout = time.Second
)

// clusterView is a client of the control API and the newest map that it has seen.
type clusterView struct {
	settings config.Node
	client   control.Client
	m        *placement.Map
	// committed is the map store's version, which no acceptor may have received yet. It is nil
	// without a readable store.
	committed *placement.Map
}

// openClusterView fetches the map from an acceptor, and falls back to the map store and map_file.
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
	if settings.MapFile != "" {
		if view.m, err = placement.LoadMap(settings.MapFile, view.client.PublicKey); err != nil && len(settings.Acceptors) == 0 {
			return nil, newUsageError("%w", err)
		} else if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "warning: map_file not read:", err)
		}
	}
	if view.committed, err = view.loadCommittedMap(command.Context()); err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "warning: map store not read:", err)
	}
	// Every acceptor of map_file and of the seeds may have been retired since they were written.
	seeds := slices.Concat(listSampleAddresses(view.committed), settings.Acceptors)
	if view.m == nil && len(seeds) == 0 {
		return nil, newUsageError("neither acceptors nor map_file is set; put one in the file named by --config, or use --acceptors")
	}
	fetched, err := view.client.FetchSignedMap(command.Context(), seeds, 0)
	if err != nil {
		view.m = cmp.Or(view.committed, view.m)
	} else if view.m == nil || fetched.Map.Version > view.m.Version {
		view.m = fetched.Map
	}
	if view.m == nil {
		return nil, err
	}
	return view, nil
}

// loadCommittedMap returns nil if the configuration names no map store.
func (v *clusterView) loadCommittedMap(ctx context.Context) (*placement.Map, error) {
	if v.settings.MapStore.File == "" && len(v.settings.MapStore.Etcd.Endpoints) == 0 {
		return nil, nil
	}
	store, err := mapstore.Open(v.settings.MapStore)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(ctx, optionalStoreTimeout)
	defer cancel()
	document, err := store.Load(ctx)
	if err != nil {
		return nil, err
	}
	return placement.VerifyMap(document, v.client.PublicKey)
}

// listSampleAddresses returns the addresses of some random acceptors of m, which may be nil.
func listSampleAddresses(m *placement.Map) []string {
	const maxAddressCount = 16
	if m == nil {
		return nil
	}
	var addresses []string
	for _, index := range rand.Perm(len(m.Acceptors))[:min(len(m.Acceptors), maxAddressCount)] {
		addresses = append(addresses, m.Acceptors[index].Address.String())
	}
	return addresses
}

// surveyCluster asks all acceptors for their status and census, and keeps the newest map.
func (v *clusterView) surveyCluster(ctx context.Context) (control.Survey, error) {
	v.client.Keyring = keyring.Reload(v.settings.KeyringFile, v.client.Keyring)
	survey, err := v.client.SurveyFleet(ctx, v.m)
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
		if !reconfig.HasQuorum(cell, func(member placement.MemberID) bool { return !slices.Contains(rejecting, member) }) {
			return fmt.Errorf("the state of the cluster is unknown, because %s reject the key in keyring_file %s; compare it with their keyrings",
				control.JoinLimited(listMemberNames(survey.Map, rejecting)), v.settings.KeyringFile)
		}
	}
	return nil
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
