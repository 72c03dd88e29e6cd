package scenario

import (
	"cmp"
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Options selects a variant of a scenario file.
type Options struct {
	// FullScale merges the file's full_scale section over it.
	FullScale bool
	// Seed replaces the file's seed unless it is nil.
	Seed *uint64
}

// Load reads and validates a scenario file. Errors name the file, the line and the cause.
func Load(path string, options Options) (*Scenario, error) {
	content, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseFile(path, content, options)
}

// Parse is Load for the content of a file.
func Parse(content []byte, options Options) (*Scenario, error) {
	return parseFile("scenario", content, options)
}

func parseFile(fileName string, content []byte, options Options) (*Scenario, error) {
	// Unknown keys and wrong types are errors also in a full_scale section that is not used.
	var file struct {
		Scenario  `yaml:",inline"`
		FullScale Scenario `yaml:"full_scale"`
	}
	document, err := yamlfile.Unmarshal(fileName, content, &file)
	if err != nil {
		return nil, err
	}
	if options.FullScale {
		overlay := findValue(document.Root, "full_scale")
		if overlay == nil {
			return nil, fmt.Errorf("%s: full scale was requested, but there is no full_scale section", fileName)
		}
		document.Root = mergeNodes(document.Root, overlay)
	}
	scenario := newDefaultScenario()
	if err := document.Root.Decode(scenario); err != nil {
		return nil, document.LocateError(err)
	}
	if options.Seed != nil {
		scenario.Seed = *options.Seed
	}
	applyDefaults(scenario)
	if err := validateScenario(scenario, document.Root); err != nil {
		return nil, document.LocateError(err)
	}
	return scenario, nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// findValue returns the value of key in a mapping, or nil.
func findValue(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; mapping.Kind == yaml.MappingNode && index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			return resolveAlias(mapping.Content[index+1])
		}
	}
	return nil
}

// mergeNodes returns overlay merged over base: mappings merge, other values replace.
func mergeNodes(base, overlay *yaml.Node) *yaml.Node {
	base, overlay = resolveAlias(base), resolveAlias(overlay)
	if base.Kind != yaml.MappingNode || overlay.Kind != yaml.MappingNode {
		return overlay
	}
	merged := *base
	merged.Content = nil
	for index := 0; index < len(base.Content); index += 2 {
		key, value := base.Content[index], base.Content[index+1]
		if replacement := findValue(overlay, key.Value); replacement != nil {
			value = mergeNodes(value, replacement)
		}
		merged.Content = append(merged.Content, key, value)
	}
	for index := 0; index < len(overlay.Content); index += 2 {
		if findValue(base, overlay.Content[index].Value) == nil {
			merged.Content = append(merged.Content, overlay.Content[index:index+2]...)
		}
	}
	return &merged
}

func newDefaultScenario() *Scenario {
	return &Scenario{
		Start:    StartWarm,
		Timing:   Timing{Lease: 10, Renew: 3},
		Topology: Topology{AcceptorsPerRack: 2, VMsPerHost: 600},
		Volumes:  Volumes{CandidateCount: 2, Templates: []NameTemplate{{Weight: 1, Shape: "vol-{hex:16}"}}},
		Clocks:   Clocks{Drift: DriftUniform},
		Lookups:  Lookups{ReplicaPoll: 3, ZipfExponent: 1, Timeout: 500, Retry: Retry{Backoff: 1}},
		Expect:   Expect{Always: PromiseNames},
	}
}

// applyDefaults fills in the defaults of list and map elements and those that depend on other keys.
func applyDefaults(s *Scenario) {
	if secondary := &s.Volumes.Secondary; secondary.SamePod == 0 && secondary.OtherPod == 0 && secondary.OtherZone == 0 {
		secondary.SamePod = 1
	}
	if s.HostSets == nil {
		s.HostSets = map[string]HostSet{}
	}
	for name, set := range s.HostSets {
		if set.CellOf != "" && set.Part == "" {
			set.Part = PartAll
			s.HostSets[name] = set
		}
	}
	for index := range s.Expect.Checkpoints {
		checkpoint := &s.Expect.Checkpoints[index]
		checkpoint.Volumes = cmp.Or(checkpoint.Volumes, SetAll)
	}
	for index := range s.Events {
		applyEventDefaults(&s.Events[index])
	}
}

func applyEventDefaults(event *Event) {
	event.Repeat.Times = cmp.Or(event.Repeat.Times, 1)
	switch event.Do {
	case ActionPause:
		event.Clock = cmp.Or(event.Clock, ClockRuns)
	case ActionLink:
		event.FlowShare = cmp.Or(event.FlowShare, 1)
		if !event.KbitPerSecond.IsZero() {
			event.Queue = cmp.Or(event.Queue, 100)
		}
	case ActionHold:
		// Every hold has From and To afterwards; hosts means all traffic to and from them.
		event.MaxPackets = cmp.Or(event.MaxPackets, 1000)
		if event.Hosts != nil && event.From == nil && event.To == nil {
			event.From, event.To, event.BothWays = event.Hosts, Names{SetAll}, true
		}
	case ActionLookupSurge:
		event.Volumes = cmp.Or(event.Volumes, SetAll)
	case ActionHandover:
		if event.To == nil {
			event.To = Names{TargetOtherReplica}
		}
	case ActionAcquire:
		event.By = cmp.Or(event.By, TargetBoth)
	default:
	}
}
