package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// topologyRecordSuffix follows Operator.MapFile in the path of the topologyRecord.
const topologyRecordSuffix = ".applied"

// Apply has changed nothing if it returns one of these errors.
var (
	ErrInvalidTopology  = errors.New("the topology cannot follow map version")
	ErrOutdatedTopology = errors.New("the topology may be outdated")
)

// topologyRecord has the topology that this host has last applied, and those that it has proposed since. A file cannot show
// whether it is outdated or a deliberate revert, but only these topologies are known to this host's operator.
type topologyRecord struct {
	Schema     int        `json:"schema"`
	Topologies [][]string `json:"topologies"`
}

// listTopologyEntries returns the acceptors and settings of the topology of m, in ascending order.
func listTopologyEntries(m *placement.Map) []string {
	topology := m.GetTopology()
	entries := []string{
		fmt.Sprint("lease_duration ", m.Timing.LeaseDuration), fmt.Sprint("renew_interval ", m.Timing.RenewInterval), fmt.Sprint("cell_size ", topology.CellSize),
		fmt.Sprint("cells_per_pod ", topology.CellsPerPod), fmt.Sprint("cells_per_pod_pair ", topology.CellsPerPodPair),
	}
	for _, acceptor := range topology.Acceptors {
		entries = append(entries, fmt.Sprintf("%s (%v in %s on %s)", acceptor.Name, acceptor.Address, acceptor.Location, acceptor.Host))
	}
	for pod, servingPod := range topology.ServedBy {
		entries = append(entries, fmt.Sprintf("%s served by %s", pod, servingPod))
	}
	slices.Sort(entries)
	return entries
}

func containsEntry(entries []string, entry string) bool {
	_, found := slices.BinarySearch(entries, entry)
	return found
}

// listReverted returns the entries that next would add to or remove from current, although this host has never seen their current state.
func (r topologyRecord) listReverted(current, next []string) []string {
	return slices.DeleteFunc(slices.Concat(current, next), func(entry string) bool {
		agreesWithCurrent := func(entries []string) bool { return containsEntry(entries, entry) == containsEntry(current, entry) }
		return agreesWithCurrent(next) || slices.ContainsFunc(r.Topologies, agreesWithCurrent)
	})
}

func (s *session) writeTopologyRecord(topologies ...[]string) error {
	data, err := json.Marshal(topologyRecord{1, topologies})
	if err != nil {
		return err
	}
	return atomicfile.WriteOwned(s.MapFile+topologyRecordSuffix, data, 0o644)
}

// createTopologyRecord starts a missing record with m, the map that this host had before any controller updated it.
func (s *session) createTopologyRecord(m *placement.Map) {
	if _, err := os.Stat(s.MapFile + topologyRecordSuffix); errors.Is(err, fs.ErrNotExist) {
		_ = s.writeTopologyRecord(listTopologyEntries(m)) // Only Apply needs the record, and it reports the failure.
	}
}

// declareTopology commits topology, unless that would revert a change from another host. It returns the topology's entries.
func (s *session) declareTopology(topology placement.Topology) (entries []string, err error) {
	derive := func(m *placement.Map) (*placement.Map, error) {
		next, err := m.DeriveDeclared(topology)
		if err != nil {
			return nil, fmt.Errorf("%w %d: %w", ErrInvalidTopology, m.Version, err)
		}
		var record topologyRecord
		data, _ := os.ReadFile(s.MapFile + topologyRecordSuffix)
		_ = json.Unmarshal(data, &record) // Without a record, every difference counts as a revert.
		entries = listTopologyEntries(next)
		if reverted := record.listReverted(listTopologyEntries(m), entries); len(reverted) > 0 && !s.AllowsRevert {
			return nil, fmt.Errorf("%w: it reverts what another host has changed about %s", ErrOutdatedTopology, control.JoinLimited(reverted))
		}
		if slices.ContainsFunc(record.Topologies, func(known []string) bool { return slices.Equal(known, entries) }) {
			return next, nil
		}
		return next, s.writeTopologyRecord(append(record.Topologies, entries)...) // The proposal can outlive this process.
	}
	if err := s.retry(func() error { return s.controller.CommitChange(derive) }); err != nil {
		return nil, err
	}
	return entries, s.writeTopologyRecord(entries)
}
