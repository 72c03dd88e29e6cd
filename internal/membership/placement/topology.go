package placement

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// TopologySchema is the version of the topology file format.
const TopologySchema = 1

// MaxCellsPerHome bounds the cell count of one home.
const MaxCellsPerHome = 4096

const (
	smallCellSize    = 3
	portsPerAcceptor = 3
)

// Topology is the operator's description of a cluster. Only Acceptors is required.
type Topology struct {
	// Timing has zero fields for the defaults or, in PlanMap, for the current values.
	Timing Timing `yaml:"timing,omitempty"`
	// CellSize is 3 or 5. The default is 5, or 3 if only that prevents a majority in one rack.
	CellSize int `yaml:"cell_size,omitempty"`
	// CellsPerPod is the cell count of new one-pod homes. The default is one per acceptor.
	CellsPerPod int `yaml:"cells_per_pod,omitempty"`
	// CellsPerPodPair is the cell count of new two-pod homes. The default is 1 to 4.
	CellsPerPodPair int `yaml:"cells_per_pod_pair,omitempty"`
	// ServedBy maps a pod without acceptors to the pod whose acceptors serve it.
	ServedBy  map[string]string `yaml:"served_by,omitempty"`
	Acceptors []Acceptor        `yaml:"acceptors"`
}

type topologyFile struct {
	Schema   int `yaml:"schema"`
	Topology `yaml:",inline"`
}

// LoadTopology reads and validates the topology file at path.
func LoadTopology(path string) (Topology, error) { return loadTopology(path, Topology.Validate) }

// LoadTopologyChange is LoadTopology for an existing cluster.
func LoadTopologyChange(path string) (Topology, error) {
	return loadTopology(path, Topology.validateChange)
}

func loadTopology(path string, validate func(Topology) error) (Topology, error) {
	data, err := yamlfile.ReadFile(path)
	if err != nil {
		return Topology{}, err
	}
	return parseTopology(path, data, validate)
}

// parseTopology decodes and validates a topology file. fileName is used in errors only.
func parseTopology(fileName string, data []byte, validate func(Topology) error) (Topology, error) {
	var file topologyFile
	document, err := yamlfile.Unmarshal(fileName, data, &file)
	if err != nil {
		return Topology{}, err
	}
	if err := cmp.Or(yamlfile.CheckSchema(file.Schema, TopologySchema), document.RejectZeroValues(&file), validate(file.Topology)); err != nil {
		return Topology{}, document.LocateError(err)
	}
	return file.Topology, nil
}

// Encode returns the content of a topology file for t.
func (t Topology) Encode() ([]byte, error) {
	return yamlfile.Marshal(topologyFile{Schema: TopologySchema, Topology: t})
}

// Validate returns a *yamlfile.Error for the first invalid value.
func (t Topology) Validate() error {
	switch {
	case t.CellSize != 0 && t.CellSize != smallCellSize && t.CellSize != MaxCellSize:
		return yamlfile.FieldErrorf("cell_size", "%d is neither %d nor %d", t.CellSize, smallCellSize, MaxCellSize)
	case t.CellsPerPod < 0 || t.CellsPerPod > MaxCellsPerHome:
		return yamlfile.FieldErrorf("cells_per_pod", "%d is outside 1 to %d", t.CellsPerPod, MaxCellsPerHome)
	case t.CellsPerPodPair < 0 || t.CellsPerPodPair > MaxCellsPerHome:
		return yamlfile.FieldErrorf("cells_per_pod_pair", "%d is outside 1 to %d", t.CellsPerPodPair, MaxCellsPerHome)
	case len(t.Acceptors) < max(smallCellSize, t.CellSize) || len(t.Acceptors) > MaxAcceptorCount/2:
		// Half of the map's limit, because a map lists the old and the new acceptors during a change.
		return yamlfile.FieldErrorf("acceptors", "found %d acceptors, expected %d to %d",
			len(t.Acceptors), max(smallCellSize, t.CellSize), MaxAcceptorCount/2)
	}
	return cmp.Or(t.Timing.ApplyDefaults().Validate(), t.validateAcceptors(), t.validatePods())
}

// validateChange allows for an omitted lease_duration that PlanMap replaces by a current one below the default.
func (t Topology) validateChange() error {
	if t.Timing.LeaseDuration == 0 && t.Timing.MaxLeaseDuration >= MinLeaseDuration {
		t.Timing.LeaseDuration = min(DefaultLeaseDuration, t.Timing.MaxLeaseDuration)
	}
	return t.Validate()
}

// listAcceptors returns the acceptors with ID and Host filled in.
func (t Topology) listAcceptors() []Acceptor {
	acceptors := slices.Clone(t.Acceptors)
	for i := range acceptors {
		acceptor := &acceptors[i]
		acceptor.ID = ComputeMemberID(acceptor.Name, acceptor.Address)
		acceptor.Host = cmp.Or(acceptor.Host, acceptor.Address.Addr().String())
	}
	return acceptors
}

func (t Topology) validateAcceptors() error {
	indexByName := map[string]int{}
	nameByPort := map[netip.AddrPort]string{}
	first := t.Acceptors[0]
	for i, acceptor := range t.listAcceptors() {
		newError := func(field, format string, arguments ...any) error {
			return yamlfile.FieldErrorf(fmt.Sprintf("acceptors[%d].%s", i, field), format, arguments...)
		}
		if field, err := validateAcceptor(&acceptor); err != nil {
			return newError(field, "%w", err)
		}
		if err := RejectLinkLocal(acceptor.Address.Addr()); err != nil {
			return newError("address", "%w", err)
		}
		if strings.Contains(acceptor.Name, "/") || strings.IndexAny(acceptor.Name, ".-") == 0 {
			return newError("name", "%q is used as a file name, so it cannot contain \"/\" or start with \".\" or \"-\"", acceptor.Name)
		}
		if other, exists := indexByName[acceptor.Name]; exists {
			return newError("name", "%q is also the name of acceptors[%d]", acceptor.Name, other)
		}
		indexByName[acceptor.Name] = i
		if strings.Count(acceptor.Location, "/") != strings.Count(first.Location, "/") {
			return newError("location", "%q and %q have different numbers of levels", acceptor.Location, first.Location)
		}
		if acceptor.Address.Addr().Is4() != first.Address.Addr().Is4() {
			return newError("address", "%v and %v have different IP versions", acceptor.Address, first.Address)
		}
		for _, port := range acceptor.listPorts() {
			if other, exists := nameByPort[port]; exists {
				return newError("address", "acceptor %q also uses %v; each acceptor uses %d consecutive ports", other, port, portsPerAcceptor)
			}
			nameByPort[port] = acceptor.Name
		}
	}
	return nil
}

// RejectLinkLocal refuses an IPv6 link-local address. It works only with a zone, which neither maps nor datagrams carry.
func RejectLinkLocal(ip netip.Addr) error {
	if !ip.Unmap().Is4() && ip.IsLinkLocalUnicast() {
		return fmt.Errorf("%v is link-local; use an address that other nodes reach without a zone", ip)
	}
	return nil
}

func (t Topology) validatePods() error {
	hasAcceptors := map[string]bool{}
	for _, acceptor := range t.Acceptors {
		hasAcceptors[GetPod(acceptor.Location)] = true
	}
	if podCount := len(hasAcceptors) + len(t.ServedBy); podCount > MaxPodCount {
		return yamlfile.FieldErrorf("acceptors", "found %d pods, the limit is %d", podCount, MaxPodCount)
	}
	for _, pod := range slices.Sorted(maps.Keys(t.ServedBy)) {
		keyPath, servedBy := "served_by."+pod, t.ServedBy[pod]
		if err := ValidateLocation(pod); err != nil {
			return yamlfile.FieldErrorf(keyPath, "%w", err)
		}
		switch {
		case hasAcceptors[pod]:
			return yamlfile.FieldErrorf(keyPath, "pod %q has acceptors of its own", pod)
		case !hasAcceptors[servedBy] || servedBy == "":
			return yamlfile.FieldErrorf(keyPath, "%q is not a pod with acceptors", servedBy)
		case strings.Count(pod, "/") != strings.Count(servedBy, "/"):
			return yamlfile.FieldErrorf(keyPath, "%q and %q have different numbers of levels", pod, servedBy)
		}
	}
	return nil
}
