package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	censusPath = "/v1/census"
	// maxCensusSize admits about a million pairs of a server and a cell at one acceptor.
	maxCensusSize = 64 << 20
)

// LeaseCounts counts leases by their state.
type LeaseCounts struct {
	// Renewed and Overdue are live leases whose holder sends its heartbeats, or has missed one.
	Renewed int `json:"renewed,omitempty"`
	Overdue int `json:"overdue,omitempty"`
	// Settled is the part of Renewed whose groups have had the time to reach every member.
	Settled int `json:"settled,omitempty"`
	// Proposed is the part of Renewed that has had no renewal yet, and may never be granted.
	Proposed int `json:"proposed,omitempty"`
}

// Add adds other to c.
func (c *LeaseCounts) Add(other LeaseCounts) {
	c.Renewed += other.Renewed
	c.Overdue += other.Overdue
	c.Settled += other.Settled
	c.Proposed += other.Proposed
}

// CountGranted returns the part of Renewed whose grant a renewal has proven.
func (c LeaseCounts) CountGranted() int { return c.Renewed - c.Proposed }

// Census is one acceptor's view of the servers, by name.
type Census map[string]ServerCensus

// SumByCell returns the sums of the counts of all servers.
func (c Census) SumByCell() map[placement.CellID]LeaseCounts {
	sums := map[placement.CellID]LeaseCounts{}
	for _, server := range c {
		for _, entry := range server.Cells {
			entry.Add(sums[entry.Cell])
			sums[entry.Cell] = entry.LeaseCounts
		}
	}
	return sums
}

// ServerCensus covers all processes with one name.
type ServerCensus struct {
	// SilentFor is the time since the latest request. IsHeard is set if some process has missed no heartbeat.
	SilentFor time.Duration `json:"silent_for_ns"`
	IsHeard   bool          `json:"heard"`
	Cells     []CellCensus  `json:"cells,omitempty"`
	// LacksRenewalReply is set if a process is heard, but gets no replies from the renewal port.
	LacksRenewalReply bool `json:"lacks_renewal_reply,omitempty"`
	// UnverifiedFor is the highest age, among the heard processes, of the latest evidence of such a reply.
	UnverifiedFor time.Duration  `json:"unverified_for_ns,omitempty"`
	Failover      ServerFailover `json:"failover,omitzero"`
	// NeedsLegacyMap is set if one of Processes cannot read map format 4.
	NeedsLegacyMap bool `json:"needs_legacy_map,omitempty"`
	// Processes has those that are heard or have live leases.
	Processes map[wire.NodeID]ProcessCensus `json:"processes,omitempty"`
	// ByProcess has a separate census for each of Processes, if there are several.
	ByProcess map[wire.NodeID]ServerCensus `json:"by_process,omitempty"`
}

// ProcessCensus is the state of one process that a change of the map (C2) or of the key depends on.
type ProcessCensus struct {
	// ConfirmedVersion is its map version, or 0 if it lacks a majority of a cell's new members.
	ConfirmedVersion uint64 `json:"confirmed_version,omitempty"`
	// IsWaiting is set if the process is a standby of some volume, and has not just started.
	IsWaiting bool `json:"waiting,omitempty"`
	// Address and ServerID complete its wire.Contact. Earlier releases omit them.
	Address  netip.AddrPort `json:"address,omitzero"`
	ServerID uint64         `json:"server_id,omitempty,string"`
}

// CellCensus counts one server's leases in one cell.
type CellCensus struct {
	Cell placement.CellID `json:"cell"`
	LeaseCounts
}

// ComputePathDetectionDelay returns the time after which the censuses show a failed path between a holder and a member of m.
// The first unanswered request leaves within one renewal interval. It causes wire.Header.LacksRenewalReply after
// a second one plus timing.MaxRoundTrip, and the next request follows within a third.
// A holder that pauses takes longer; see Survey.ExcludeUnverifiedPaths.
func ComputePathDetectionDelay(m *placement.Map) time.Duration {
	return 3*m.Timing.RenewInterval + timing.MaxRoundTrip
}

// SurveyFleet is SurveyCluster followed by Survey.AddCensuses. It also reads the clients' path reports.
func (c Client) SurveyFleet(ctx context.Context, m *placement.Map) (Survey, error) {
	survey, err := c.SurveyCluster(ctx, m)
	if err != nil {
		return Survey{}, err
	}
	c.addPathReports(ctx, &survey)
	c.CompleteSurvey(ctx, &survey)
	return survey, ctx.Err()
}

// CompleteSurvey fetches the census of each refilled acceptor, adds them to survey, and returns them.
func (c Client) CompleteSurvey(ctx context.Context, survey *Survey) []Result[Census] {
	survey.censusRequestedAt = time.Now()
	return survey.collectCensuses(func(statuses []Result[Status]) []Result[Census] { return c.fetchCensuses(ctx, statuses) })
}

// collectCensuses adds and returns the result of fetch. Censuses are not simultaneous, so a grant or a release between
// them resembles a failed path. If they show one, it counts only if a second call of fetch shows it too.
func (s *Survey) collectCensuses(fetch func([]Result[Status]) []Result[Census]) []Result[Census] {
	censuses := fetch(s.Statuses)
	statuses := slices.Clone(s.Statuses)
	s.AddCensuses(censuses)
	if len(s.unreachedSets) == 0 {
		return censuses
	}
	repeated := fetch(s.Statuses)
	for index, census := range repeated {
		if census.Value == nil {
			repeated[index] = censuses[index]
		}
	}
	s.Statuses = statuses
	s.addRepeatedCensuses(censuses, repeated)
	return censuses
}

func (c Client) fetchCensuses(ctx context.Context, statuses []Result[Status]) []Result[Census] {
	responses := CallEach(statuses, func(status Result[Status]) ([]byte, error) {
		// Only a refilled acceptor has every holder's records.
		if status.Err != nil || !status.Value.IsRefilled() {
			return nil, nil
		}
		return c.requestCensus(ctx, status.Value.Address)
	})
	// One goroutine decodes all responses: in an acceptor, hundreds would compete with the event loop.
	censuses := make([]Result[Census], len(responses))
	for index, response := range responses {
		censuses[index] = decodeCensus(response)
	}
	return censuses
}

// GetCensus returns the census of member.
func (c Client) GetCensus(ctx context.Context, member placement.Acceptor) (Census, error) {
	body, err := c.requestCensus(ctx, member.Address)
	result := decodeCensus(Result[[]byte]{body, err})
	return result.Value, result.Err
}

func (c Client) requestCensus(ctx context.Context, address netip.AddrPort) ([]byte, error) {
	return c.send(ctx, call{method: http.MethodGet, address: address.String(), path: censusPath, timeout: documentTimeout, maxResponseSize: maxCensusSize})
}

func decodeCensus(response Result[[]byte]) Result[Census] {
	if response.Value == nil {
		return Result[Census]{Err: response.Err}
	}
	var census Census
	err := json.Unmarshal(response.Value, &census)
	if err != nil {
		return Result[Census]{Err: fmt.Errorf("decode the census: %w", err)}
	}
	return Result[Census]{Value: census}
}
