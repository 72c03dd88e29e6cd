package randomfault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// Schedule is a scenario file, in parts that Reduce can remove.
type Schedule struct {
	Seed uint64
	// Header holds the required keys, and Workload one optional top-level key per element.
	Header   string
	Workload []string
	Steps    []Step
}

// Step is one or more events, with the sets that only they use.
type Step struct{ HostSets, VolumeSets, Events []string }

// FormatScenario returns the text of the scenario file.
func (s Schedule) FormatScenario() string {
	var text strings.Builder
	text.WriteString(s.Header)
	for _, line := range s.Workload {
		text.WriteString(line + "\n")
	}
	writeSection := func(key, prefix string, getLines func(Step) []string) {
		for _, step := range s.Steps {
			for _, line := range getLines(step) {
				text.WriteString(key + prefix + line + "\n")
				key = ""
			}
		}
	}
	writeSection("host_sets:\n", "  ", func(step Step) []string { return step.HostSets })
	writeSection("volume_sets:\n", "  ", func(step Step) []string { return step.VolumeSets })
	writeSection("events:\n", "  - ", func(step Step) []string { return step.Events })
	return text.String()
}

// maxRoundTripMs is the longest round trip with which the time limits of P4 and P5 apply.
const maxRoundTripMs = 100

// shape is a tiny topology.
type shape struct {
	zones string
	// pods lists the pod locations. Each pod has the racks r0 and r1.
	pods []string
	// maxCandidates is 1 plus the number of servers outside the largest rack.
	maxCandidates int
}

var shapes = []shape{
	{"[{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]", []string{"a/p0"}, 3},
	{"[{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]", []string{"a/p0"}, 5},
	{"[{name: a, pods: [{count: 1, racks: [2, 2, 2]}]}]", []string{"a/p0"}, 5},
	{"[{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]", []string{"a/p0"}, 8},
	{"[{name: a, pods: [{count: 1, racks: [3, 3, 3, 3]}]}]", []string{"a/p0"}, 8},
	{"[{name: a, pods: [{count: 2, racks: [2, 1, 1]}]}]", []string{"a/p0", "a/p1"}, 7},
	{"[{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}, " +
		"{name: c, pods: [{count: 1, racks: [1, 1]}]}]", []string{"a/p0", "b/p0", "c/p0"}, 8},
}

// In fewRackShapes, one rack can have a cell's majority or all of it. Their racks have up to three acceptors.
var fewRackShapes = []shape{
	{"[{name: a, pods: [{count: 1, racks: [2, 2]}]}]", []string{"a/p0"}, 3},
	{"[{name: a, pods: [{count: 1, racks: [3, 2]}]}]", []string{"a/p0"}, 3},
	{"[{name: a, pods: [{count: 2, racks: [2, 1]}]}]", []string{"a/p0", "a/p1"}, 5},
	{"[{name: a, pods: [{count: 2, racks: [3, 2]}]}]", []string{"a/p0", "a/p1"}, 8},
	{"[{name: a, pods: [{count: 1, racks: [2, 2, 1]}, {count: 1, racks: [3]}]}]", []string{"a/p0"}, 6},
	{"[{name: a, pods: [{count: 1, racks: [2, 1]}]}, {name: b, pods: [{count: 1, racks: [1, 1, 1]}]}]", []string{"a/p0", "b/p0"}, 5},
}

// timing is a lease duration and a renewal interval, in seconds.
type timing struct{ lease, renew float64 }

var timings = []timing{{10, 3}, {10, 3}, {10, 3}, {10, 1}, {20, 2.5}, {3, 1}, {1, 0.3}, {0.5, 0.15}}

// Options makes schedules harder than the default ones.
type Options struct {
	// Unless Background is empty, it holds the keys of a link fault on all links for the whole run, such as
	// "loss: 0.1", and the timing is the default one.
	Background string
	// IsDense selects more steps, candidates and handovers.
	IsDense bool
	// HasGenerations gives each volume two copies with generations, and so two candidates.
	HasGenerations bool
	// HasFailover gives the servers a failover timeout, and half of the faults a duration near that.
	HasFailover bool
	// HasTransitions selects few racks, round trips of up to 100 ms, moves and the product's drain. The timing is the default one.
	HasTransitions bool
}

// generator draws one schedule.
type generator struct {
	Options
	seed        uint64
	random      *rand.Rand
	shape       shape
	timing      timing
	volumeCount int
	// failoverTimeout is in seconds, and 0 without HasFailover.
	failoverTimeout float64
	// Faults start before faultWindow, in seconds.
	faultWindow float64
	// times holds the starts and ends of earlier events. Later events often coincide with them.
	times    []float64
	step     Step
	setCount int
	// hasMapChange is set once the schedule has an add_rack or a retire event, and hasMove once it has a move.
	hasMapChange, hasMove bool
}

// Generate returns the schedule of seed: up to 10 steps on at most 14 servers, and then time to recover.
func Generate(seed uint64, options Options) Schedule {
	g := &generator{Options: options, seed: seed, random: scenario.NewRandom(seed, "random schedule", 0)}
	g.shape, g.timing = pick(g, shapes...), pick(g, timings...)
	if g.HasTransitions {
		g.shape = pick(g, fewRackShapes...)
	}
	if g.Background != "" || g.HasTransitions {
		g.timing = timings[0]
	}
	if g.HasFailover {
		g.failoverTimeout = pick(g, 0.45, 0.45, 0.3, 1)
	}
	g.volumeCount = g.drawVolumeCount()
	g.faultWindow = g.timing.lease*pick(g, 0.5, 1, 2) + 1
	schedule := Schedule{Seed: seed, Workload: g.drawWorkload()}
	start := scenario.StartWarm
	if g.drawChance(0.08) {
		start = scenario.StartCold
		g.step.Events = []string{fmt.Sprintf("{at: 0, do: boot, hosts: all, spread: %g}", pick(g, 0, 1, g.timing.lease))}
		schedule.Steps = append(schedule.Steps, g.step)
	}
	if g.Background != "" {
		schedule.Steps = append(schedule.Steps, Step{Events: []string{"{at: 0, do: link, from: all, to: all, " + g.Background + "}"}})
	}
	stepCount := 1 + g.random.IntN(8)
	if g.IsDense {
		stepCount = 4 + g.random.IntN(7)
	}
	for range stepCount {
		schedule.Steps = append(schedule.Steps, g.drawStep())
	}
	schedule.Header = fmt.Sprintf("schema: 1\nname: random-%d\nseed: %d\nstart: %s\nduration_s: %.3f\ntiming: {lease_s: %g, renew_s: %g, failover_timeout_s: %g}\n",
		seed, seed, start, g.getDuration(), g.timing.lease, g.timing.renew, g.failoverTimeout) + g.drawFleet()
	return schedule
}

func (g *generator) drawVolumeCount() int {
	switch draw := g.random.Float64(); {
	case g.IsDense:
		return pick(g, 3, 6, 12)
	case draw < 0.005:
		return 600 // enough for full datagrams, full windows and overflowing invalidations
	case draw < 0.025:
		return 100 // enough for acquisition in bulk
	default:
		return pick(g, 1, 2, 3, 6, 12)
	}
}

// getDuration leaves time for a restart wait and a grant after the last fault, and for a change of the map.
func (g *generator) getDuration() float64 {
	duration := min(slices.Max(g.times), 2*g.faultWindow+g.timing.lease) + 1.05*g.timing.lease + 5.5
	if g.hasMapChange {
		duration += g.timing.lease
	}
	if g.hasMove {
		duration = max(duration, slices.Max(g.times)+g.timing.lease)
	}
	return duration
}

func (g *generator) drawFleet() string {
	candidateCount := min(pick(g, 2, 2, 2, 3, 4, 8), g.shape.maxCandidates)
	if g.IsDense {
		candidateCount = min(pick(g, 2, 3, 4, 8), g.shape.maxCandidates)
	}
	if g.HasGenerations {
		candidateCount = 2
	}
	acceptorsPerRack, podRoundTrip, zoneRoundTrip, regionRoundTrip := pick(g, 1, 1, 2), pick(g, 0.25, 0.25, 2), pick(g, 0.6, 4), pick(g, 2, 2*g.timing.lease)
	if g.HasTransitions {
		acceptorsPerRack, podRoundTrip = 3, pick(g, 0.25, 0.25, 30, maxRoundTripMs)
		zoneRoundTrip = max(podRoundTrip, pick(g, 0.6, 30, maxRoundTripMs))
		regionRoundTrip = max(zoneRoundTrip, pick(g, 30.0, maxRoundTripMs))
	}
	return fmt.Sprintf(`topology:
  zones: %s
  vms: 1
  acceptors_per_rack: %d
  rtt_ms: {rack: 0.1, pod: %g, zone: %g, region: %g}
volumes: {count: %d, candidates: %d, generations: %t, skew: {sigma: %g}, secondary: {same_pod: 0.5, other_pod: 0.25, other_zone: 0.25}}
clocks: {drift: %s, ppm: 10000, wall_offset_s: %g}
`, g.shape.zones, acceptorsPerRack, podRoundTrip, zoneRoundTrip, regionRoundTrip,
		g.volumeCount, candidateCount, g.HasGenerations, pick(g, 0.0, 3), pick(g, "extremes", "extremes", "uniform"), g.limitWallError(5, 0.25))
}

// limitWallError returns seconds for one seed in four. For the others it returns leaseShare of a lease,
// so that the wall clocks stay within the conditions of token_order.
func (g *generator) limitWallError(seconds, leaseShare float64) float64 {
	if g.seed%4 == 0 {
		return seconds
	}
	return g.timing.lease * leaseShare
}

func (g *generator) drawWorkload() []string {
	workload := []string{fmt.Sprintf(
		"lookups: {replica_poll_s: %g, vm_per_s: %g, hot: {keys: 1, share: 0.5}, missing_share: 0.02, timeout_ms: %d, retry: {after_ms: 100, backoff: 2, limit: 1}}",
		pick(g, 3.0, 3, 3, 0), pick(g, 0.5, 2), pick(g, 100, 500, 3000))}
	if g.IsDense && g.drawChance(0.8) {
		workload = append(workload, fmt.Sprintf("churn: {handover_per_s: %g}", pick(g, 0.8, 4)))
	} else if g.drawChance(0.3) {
		rate := pick(g, 0.1, 0.5)
		workload = append(workload, fmt.Sprintf("churn: {create_per_s: %g, delete_per_s: %g, handover_per_s: %g}", rate/2, rate/2, rate))
	}
	return workload
}

func pick[Value any](g *generator, values ...Value) Value { return values[g.random.IntN(len(values))] }

func (g *generator) drawChance(probability float64) bool { return g.random.Float64() < probability }

// drawTime returns the start of an event: uniform, or shortly after an earlier start or end, or
// around the expiry or the end of the restart wait that follows one.
func (g *generator) drawTime() float64 {
	at := g.random.Float64() * g.faultWindow
	if len(g.times) > 0 && g.drawChance(0.6) {
		offset := pick(g, 0, 0, g.timing.lease-g.timing.renew*g.random.Float64(), g.timing.lease*1.01)
		if g.HasFailover && g.drawChance(0.5) {
			offset = g.failoverTimeout * pick(g, 0.33, 0.8, 1, 3.5) // a fallback, a lapse, a report or a revocation
		}
		near := pick(g, g.times...) + offset + pick(g, 0, 0.0005, 0.01, 0.3)*g.random.Float64()
		if near <= 2*g.faultWindow {
			at = near
		}
	}
	g.times = append(g.times, at)
	return at
}

// drawDuration returns a duration on the scale of a round trip, the failover timeout, a renewal or a lease.
func (g *generator) drawDuration() float64 {
	if g.HasFailover && g.drawChance(0.5) {
		return g.failoverTimeout * (0.3 + 2*g.random.Float64())
	}
	return 0.001 + pick(g, 0.05, 0.5, g.timing.renew, g.timing.lease, 1.5*g.timing.lease)*(0.5+g.random.Float64())
}

// drawVolumes defines a volume set. Most of them are the one hot volume, so that faults combine.
func (g *generator) drawVolumes() string {
	definition := pick(g, "hot: true", "hot: true", "hot: true", "count: 1", "share: 0.5", "held_in: a/p0/r0", "replica_in: a/p0/r1", "")
	if definition == "" {
		return scenario.SetAll
	}
	g.setCount++
	name := fmt.Sprintf("v%d", g.setCount)
	g.step.VolumeSets = append(g.step.VolumeSets, fmt.Sprintf("%s: {%s}", name, definition))
	return name
}

func (g *generator) defineHosts(definition string) string {
	g.setCount++
	name := fmt.Sprintf("h%d", g.setCount)
	g.step.HostSets = append(g.step.HostSets, fmt.Sprintf("%s: {%s}", name, definition))
	return name
}

// drawHosts returns a location, a built-in set or a new host set.
func (g *generator) drawHosts() string {
	switch draw := g.random.IntN(20); {
	case draw < 5:
		return g.defineHosts("holder_of: " + g.drawVolumes())
	case draw < 7:
		return g.defineHosts("count: 1, other_replica_of: " + g.drawVolumes())
	case draw < 12:
		return g.defineHosts(fmt.Sprintf("cell_of: %s, part: %s", g.drawVolumes(), pick(g, "minority", "minority", "majority", "all")))
	case draw < 16:
		return g.defineHosts(pick(g, "count: 1", "count: 1", "count: 2", "share: 0.5", "busiest: 1", "role: vm"))
	case draw < 19:
		return pick(g, g.shape.pods...) + pick(g, "/r0", "/r1", "")
	default:
		return scenario.SetAll
	}
}
