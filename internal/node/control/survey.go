package control

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// maxConcurrentCalls limits the connections of one call to many acceptors.
const maxConcurrentCalls = 256

// Result is one acceptor's answer to a call that went to many.
type Result[T any] struct {
	Value T
	Err   error
}

// CallEach calls function for every input, with bounded concurrency, and returns the
// results in the order of inputs.
func CallEach[Input, Output any](inputs []Input, function func(Input) (Output, error)) []Result[Output] {
	results := make([]Result[Output], len(inputs))
	slots := make(chan struct{}, maxConcurrentCalls)
	var calls sync.WaitGroup
	for index, input := range inputs {
		slots <- struct{}{}
		calls.Go(func() {
			defer func() { <-slots }()
			results[index].Value, results[index].Err = function(input)
		})
	}
	calls.Wait()
	return results
}

// Survey is the state of every acceptor of a cluster.
type Survey struct {
	Map *placement.Map
	// Statuses has one result for each element of Map.Acceptors.
	Statuses []Result[Status]
	// Fleet is zero before AddCensuses.
	Fleet     Fleet
	hasCensus map[placement.MemberID]bool
	// unreachedSets has, for each cell, the distinct sets of members that one of its holders does not reach.
	unreachedSets map[placement.CellID][][]placement.MemberID
	// unverifiedFor has the highest ServerCensus.UnverifiedFor among the holders that reach a member of a cell.
	unverifiedFor map[cellMember]time.Duration
	// censusRequestedAt precedes all censuses.
	censusRequestedAt time.Time
}

// SurveyCluster asks every acceptor of m for its status, with ProbeStatus. If one has a newer map,
// it fetches that map and starts over, so that the survey covers the current members.
func (c Client) SurveyCluster(ctx context.Context, m *placement.Map) (Survey, error) {
	for {
		statuses := CallEach(m.Acceptors, func(member placement.Acceptor) (Status, error) {
			return c.ProbeStatus(ctx, member)
		})
		if err := ctx.Err(); err != nil {
			return Survey{}, err
		}
		var newerAddresses []string
		for _, status := range statuses {
			if status.Err == nil && status.Value.MapVersion > m.Version {
				newerAddresses = append(newerAddresses, status.Value.Address.String())
			}
		}
		if len(newerAddresses) == 0 {
			return Survey{Map: m, Statuses: statuses}, nil
		}
		newer, err := c.FetchSignedMap(ctx, newerAddresses, m.Version)
		if err != nil {
			return Survey{}, fmt.Errorf("an acceptor reports a map above version %d: %w", m.Version, err)
		}
		m = newer.Map
	}
}
