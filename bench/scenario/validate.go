package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Limits of a scenario.
const (
	maxDurationSeconds = 24 * 60 * 60
	maxServerCount     = 100_000
	maxVMCount         = 10_000_000
	maxVMHostCount     = 100_000
	maxVolumeCount     = 50_000_000
	maxEventCount      = 10_000
	maxRepeatCount     = 10_000
	maxRate            = 1e8
	maxPPM             = 900_000
	maxWallSeconds     = 4e9
	// MaxCandidateCount is the limit of volumes.candidates.
	MaxCandidateCount = 16
)

var zoneNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,31}$`)

// validator keeps the first error. A path such as events.3.loss locates a value in the file.
type validator struct {
	scenario  *Scenario
	root      *yaml.Node
	locations map[string]bool
	// rackCounts holds the number of racks of each pod.
	rackCounts  map[string]int
	serverCount int
	err         error
}

func validateScenario(s *Scenario, root *yaml.Node) error {
	v := &validator{scenario: s, root: root, locations: map[string]bool{}, rackCounts: map[string]int{}}
	v.err = yamlfile.CheckSchema(s.Schema, SchemaVersion)
	v.checkChoice("start", s.Start, StartWarm, StartCold)
	checkNumber(v, "duration_s", s.Duration, 0.001, maxDurationSeconds)
	checkNumber(v, "timing.lease_s", s.Timing.Lease, 0.001, maxDurationSeconds)
	checkNumber(v, "timing.renew_s", s.Timing.Renew, 0.001, s.Timing.Lease)
	if s.Timing.FailoverTimeout != 0 {
		checkNumber(v, "timing.failover_timeout_s", s.Timing.FailoverTimeout, 0.3, 5)
	}
	timingErr := s.Timing.ConvertToPlacement().Validate()
	v.require(timingErr == nil, "timing", "is refused: %v", timingErr)
	v.checkTopology()
	v.checkVolumes()
	v.checkChoice("clocks.drift", s.Clocks.Drift, DriftUniform, DriftExtremes)
	checkNumber(v, "clocks.ppm", s.Clocks.PPM, 0, maxPPM)
	checkNumber(v, "clocks.wall_offset_s", s.Clocks.WallOffset, 0, maxWallSeconds)
	v.checkLookups()
	checkNumber(v, "churn.create_per_s", s.Churn.CreatePerSecond, 0, maxRate)
	checkNumber(v, "churn.delete_per_s", s.Churn.DeletePerSecond, 0, maxRate)
	checkNumber(v, "churn.handover_per_s", s.Churn.HandoverPerSecond, 0, maxRate)
	v.checkEvents()
	v.checkSets()
	v.checkExpectations()
	return v.err
}

// findNode returns the deepest node that exists along path.
func (v *validator) findNode(path string) *yaml.Node {
	node := v.root
	for key := range strings.SplitSeq(path, ".") {
		child := findValue(node, key)
		if index, err := strconv.Atoi(key); err == nil && node.Kind == yaml.SequenceNode && index < len(node.Content) {
			child = resolveAlias(node.Content[index])
		}
		if child == nil {
			break
		}
		node = child
	}
	return node
}

func (v *validator) require(condition bool, path, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = yamlfile.FieldErrorf(path, format, arguments...)
	}
}

func (v *validator) checkChoice(path, value string, choices ...string) {
	v.require(slices.Contains(choices, value), path, "is %q, expected one of: %s", value, strings.Join(choices, ", "))
}

// checkNumber also rejects NaN, which fails both comparisons.
func checkNumber[T ~int | ~float64](v *validator, path string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, path, "is %v, expected a value from %v to %v", value, minimum, maximum)
}

func checkRange[T ~float64](v *validator, path string, value Range[T], minimum, maximum T) {
	checkNumber(v, path, value.Min, minimum, maximum)
	checkNumber(v, path, value.Max, minimum, maximum)
}

func (v *validator) checkTopology() {
	topology := &v.scenario.Topology
	for zoneIndex, zone := range topology.Zones {
		path := fmt.Sprintf("topology.zones.%d", zoneIndex)
		v.require(zoneNamePattern.MatchString(zone.Name), path+".name", "is %q, expected a match of %s", zone.Name, zoneNamePattern)
		v.require(!v.locations[zone.Name], path+".name", "repeats the zone name %q", zone.Name)
		v.require(len(zone.Pods) > 0, path+".pods", "is empty")
		v.locations[zone.Name] = true
		podCount := 0
		for specIndex, spec := range zone.Pods {
			specPath := fmt.Sprintf("%s.pods.%d", path, specIndex)
			checkNumber(v, specPath+".count", spec.Count, 1, maxServerCount)
			v.require(len(spec.RackSizes) > 0, specPath+".racks", "is empty")
			for end := podCount + spec.Count; podCount < end && v.err == nil; podCount++ {
				for _, size := range spec.RackSizes {
					v.addRack(specPath+".racks", formatPodLocation(zone.Name, podCount), size)
				}
			}
		}
	}
	v.require(v.serverCount >= 3, "topology.zones", "has %d servers, expected at least 3", v.serverCount)
	checkNumber(v, "topology.vms", topology.VMCount, 0, maxVMCount)
	checkNumber(v, "topology.vms_per_host", topology.VMsPerHost, max(1, topology.VMCount/maxVMHostCount), maxVMCount)
	checkNumber(v, "topology.acceptors_per_rack", topology.AcceptorsPerRack, 1, 100)
	checkNumber(v, "topology.rtt_ms.rack", topology.RoundTrips.Rack, 0, 10_000)
	checkNumber(v, "topology.rtt_ms.pod", topology.RoundTrips.Pod, 0, 10_000)
	checkNumber(v, "topology.rtt_ms.zone", topology.RoundTrips.Zone, 0, 10_000)
	checkNumber(v, "topology.rtt_ms.region", topology.RoundTrips.Region, 0, 10_000)
	if bottleneck := topology.Bottleneck; bottleneck != nil {
		v.checkChoice("topology.bottleneck.per", bottleneck.Per, PerRack, PerHost)
		checkNumber(v, "topology.bottleneck.packets_per_s", bottleneck.PacketsPerSecond, 1, maxRate)
		checkNumber(v, "topology.bottleneck.queue_ms", bottleneck.Queue, 0.001, 600_000)
	}
}

func (v *validator) addRack(path, pod string, serverCount int) {
	checkNumber(v, path, serverCount, 1, maxServerCount)
	v.serverCount += serverCount
	v.require(v.serverCount <= maxServerCount, path, "raises the server count above the limit of %d", maxServerCount)
	v.locations[pod] = true
	v.locations[formatRackLocation(pod, v.rackCounts[pod])] = true
	v.rackCounts[pod]++
}

func (v *validator) checkVolumes() {
	volumes := &v.scenario.Volumes
	checkNumber(v, "volumes.count", volumes.Count, 1, maxVolumeCount)
	checkNumber(v, "volumes.candidates", volumes.CandidateCount, 1, MaxCandidateCount)
	if volumes.HasGenerations {
		checkNumber(v, "volumes.candidates", volumes.CandidateCount, 2, 2)
	}
	checkNumber(v, "volumes.skew.sigma", volumes.Skew.Sigma, 0, 10)
	if volumes.Skew.MaxTimesMean != 0 {
		checkNumber(v, "volumes.skew.max_x_mean", volumes.Skew.MaxTimesMean, 1, maxServerCount)
	}
	checkNumber(v, "volumes.secondary.same_pod", volumes.Secondary.SamePod, 0, 1)
	checkNumber(v, "volumes.secondary.other_pod", volumes.Secondary.OtherPod, 0, 1)
	checkNumber(v, "volumes.secondary.other_zone", volumes.Secondary.OtherZone, 0, 1)
	checkNumber(v, "volumes.secondary.peers", volumes.Secondary.PeerLimit, 0, maxServerCount)
	checkNumber(v, "volumes.random_cell_share", volumes.RandomCellShare, 0, 1)
	totalWeight := 0.0
	for index, template := range volumes.Templates {
		path := fmt.Sprintf("volumes.ids.%d", index)
		checkNumber(v, path+".weight", template.Weight, 0, 1e9)
		totalWeight += template.Weight
		_, err := parseShape(template.Shape)
		v.require(err == nil, path+".shape", "is invalid: %v", err)
	}
	v.require(totalWeight > 0, "volumes.ids", "has no template with a positive weight")
}

func (v *validator) checkLookups() {
	lookups := &v.scenario.Lookups
	checkNumber(v, "lookups.replica_poll_s", lookups.ReplicaPoll, 0, maxDurationSeconds)
	checkNumber(v, "lookups.vm_per_s", lookups.VMPerSecond, 0, maxRate)
	v.require(lookups.VMPerSecond == 0 || v.scenario.Topology.VMCount > 0, "lookups.vm_per_s", "is positive, but topology.vms is 0")
	checkNumber(v, "lookups.zipf", lookups.ZipfExponent, 0, 10)
	checkNumber(v, "lookups.hot.keys", lookups.Hot.Count, 0, v.scenario.Volumes.Count)
	checkNumber(v, "lookups.hot.share", lookups.Hot.Share, 0, 1)
	v.require(lookups.Hot.Share == 0 || lookups.Hot.Count > 0, "lookups.hot.share", "is positive, but lookups.hot.keys is 0")
	checkNumber(v, "lookups.missing_share", lookups.MissingShare, 0, 1-lookups.Hot.Share+1e-9)
	checkNumber(v, "lookups.timeout_ms", lookups.Timeout, 1, 600_000)
	checkNumber(v, "lookups.retry.after_ms", lookups.Retry.After, 0, 600_000)
	checkNumber(v, "lookups.retry.backoff", lookups.Retry.Backoff, 1, 100)
	checkNumber(v, "lookups.retry.limit", lookups.Retry.Limit, 0, 10_000)
}

func (v *validator) checkExpectations() {
	expect := &v.scenario.Expect
	for _, promise := range expect.Always {
		v.checkChoice("expect.always", promise, PromiseNames...)
	}
	for index, checkpoint := range expect.Checkpoints {
		path := fmt.Sprintf("expect.checkpoints.%d", index)
		v.checkChoice(path+".promise", checkpoint.Promise, PromiseNames...)
		v.checkVolumeSetName(path+".volumes", checkpoint.Volumes)
		checkNumber(v, path+".at", checkpoint.At, 0.001, v.scenario.Duration)
		checkNumber(v, path+".from", checkpoint.From, 0, checkpoint.At)
	}
}
