package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// maxDrawAttempts bounds rejection sampling before a fallback is tried.
const maxDrawAttempts = 64

// ErrNoPlacement means that too few servers are eligible for the candidates of a volume.
var ErrNoPlacement = errors.New("too few eligible servers")

// Volume is a volume's name and the servers that compete for it.
type Volume struct {
	Name string
	// Candidates holds the first primary, the secondary, then the further candidates.
	Candidates []HostIndex
}

// scope is the location of a secondary relative to its primary.
type scope int

const (
	scopeSamePod scope = iota
	scopeOtherPod
	scopeOtherZone
	scopeCount
)

// VolumeGenerator draws volume names and replica placements. Equal call sequences give equal
// results. It is not safe for concurrent use.
type VolumeGenerator struct {
	fleet  *Fleet
	random *rand.Rand
	names  *nameGenerator
	// primaryWeights is cumulative over all servers, scopeWeights over the scopes.
	primaryWeights, scopeWeights []float64
	// podServers includes the added servers.
	podServers [][]HostIndex
	// scopePods holds, for each pod and scope, the pods that may hold a secondary.
	scopePods [][scopeCount][]int
	// partners holds the secondaries of each primary when volumes.secondary.peers is set.
	partners [][]HostIndex
}

func newVolumeGenerator(fleet *Fleet) (*VolumeGenerator, error) {
	volumes, seed := &fleet.Scenario.Volumes, fleet.Scenario.Seed
	names, err := newNameGenerator(volumes, NewRandom(seed, "names", 0))
	if err != nil {
		return nil, err
	}
	secondary := volumes.Secondary
	g := &VolumeGenerator{
		fleet: fleet, random: NewRandom(seed, "replicas", 0), names: names,
		primaryWeights: drawPrimaryWeights(volumes.Skew, fleet.ServerCount, NewRandom(seed, "skew", 0)),
		scopeWeights:   []float64{secondary.SamePod, secondary.SamePod + secondary.OtherPod, secondary.SamePod + secondary.OtherPod + secondary.OtherZone},
		podServers:     make([][]HostIndex, len(fleet.Pods)),
		scopePods:      make([][scopeCount][]int, len(fleet.Pods)),
		partners:       make([][]HostIndex, fleet.ServerCount),
	}
	for index, host := range fleet.Hosts[:fleet.ServerCount] {
		g.podServers[host.Pod] = append(g.podServers[host.Pod], HostIndex(index))
	}
	for podIndex, pod := range fleet.Pods {
		for otherIndex, other := range fleet.Pods {
			relation := scopeOtherZone
			if otherIndex == podIndex {
				relation = scopeSamePod
			} else if other.Zone == pod.Zone {
				relation = scopeOtherPod
			}
			g.scopePods[podIndex][relation] = append(g.scopePods[podIndex][relation], otherIndex)
		}
	}
	return g, nil
}

// drawPrimaryWeights returns cumulative log-normal weights. Capping lowers the mean and so the
// cap, which is why it is iterated.
func drawPrimaryWeights(skew Skew, serverCount int, random *rand.Rand) []float64 {
	weights := make([]float64, serverCount)
	for index := range weights {
		weights[index] = math.Exp(skew.Sigma * random.NormFloat64())
	}
	for iteration := 0; skew.MaxTimesMean > 0 && iteration < 50; iteration++ {
		total := 0.0
		for _, weight := range weights {
			total += weight
		}
		for index := range weights {
			weights[index] = min(weights[index], skew.MaxTimesMean*total/float64(serverCount))
		}
	}
	for index := 1; index < serverCount; index++ {
		weights[index] += weights[index-1]
	}
	return weights
}

// GenerateVolume returns a volume with a new unique name. See DrawCandidates for isEligible.
func (g *VolumeGenerator) GenerateVolume(isEligible func(HostIndex) bool) (Volume, error) {
	candidates, err := g.DrawCandidates(isEligible)
	if err != nil {
		return Volume{}, err
	}
	name, err := g.names.generateName()
	return Volume{Name: name, Candidates: candidates}, err
}

// DrawCandidates returns volumes.candidates distinct servers for which isEligible holds; nil
// stands for the initial servers. Only the first is in the primary's rack. The error wraps
// ErrNoPlacement.
func (g *VolumeGenerator) DrawCandidates(isEligible func(HostIndex) bool) ([]HostIndex, error) {
	if isEligible == nil {
		isEligible = func(host HostIndex) bool { return int(host) < g.fleet.InitialServerCount }
	}
	primary, isFound := g.drawPrimary(func(host HostIndex) bool { return g.fleet.AcceptsReplicas(host) && isEligible(host) })
	candidateCount := g.fleet.Scenario.Volumes.CandidateCount
	candidates := append(make([]HostIndex, 0, candidateCount), primary)
	isAllowed := func(host HostIndex) bool {
		return g.fleet.Hosts[host].Rack != g.fleet.Hosts[primary].Rack && !slices.Contains(candidates, host) && g.fleet.AcceptsReplicas(host) && isEligible(host)
	}
	for isFound && len(candidates) < candidateCount {
		var partner HostIndex
		partner, isFound = g.drawPartner(primary, isAllowed)
		candidates = append(candidates, partner)
	}
	if !isFound {
		return nil, fmt.Errorf("%w: a volume needs a primary and %d servers outside its rack", ErrNoPlacement, candidateCount-1)
	}
	return candidates, nil
}

func (g *VolumeGenerator) drawPrimary(isEligible func(HostIndex) bool) (HostIndex, bool) {
	for range maxDrawAttempts {
		if host := HostIndex(drawWeighted(g.primaryWeights, g.random)); isEligible(host) {
			return host, true
		}
	}
	return g.scanServers(isEligible)
}

// drawPartner reuses the primary's earlier partners once it has volumes.secondary.peers of them.
func (g *VolumeGenerator) drawPartner(primary HostIndex, isAllowed func(HostIndex) bool) (HostIndex, bool) {
	peerLimit, partners := g.fleet.Scenario.Volumes.Secondary.PeerLimit, g.partners[primary]
	for attempt := 0; peerLimit > 0 && len(partners) >= peerLimit && attempt < maxDrawAttempts; attempt++ {
		if host := partners[g.random.IntN(len(partners))]; isAllowed(host) {
			return host, true
		}
	}
	host, isFound := g.drawInScope(g.fleet.Hosts[primary].Pod, isAllowed)
	if isFound && len(partners) < peerLimit && !slices.Contains(partners, host) {
		g.partners[primary] = append(partners, host)
	}
	return host, isFound
}

// drawInScope falls back to the narrower scopes, and then to any allowed server.
func (g *VolumeGenerator) drawInScope(pod int, isAllowed func(HostIndex) bool) (HostIndex, bool) {
	for relation := drawWeighted(g.scopeWeights, g.random); relation >= 0; relation-- {
		pods := g.scopePods[pod][relation]
		for attempt := 0; len(pods) > 0 && attempt < maxDrawAttempts; attempt++ {
			servers := g.podServers[pods[g.random.IntN(len(pods))]]
			if host := servers[g.random.IntN(len(servers))]; isAllowed(host) {
				return host, true
			}
		}
	}
	return g.scanServers(isAllowed)
}

// scanServers returns the first allowed server from a random offset.
func (g *VolumeGenerator) scanServers(isAllowed func(HostIndex) bool) (HostIndex, bool) {
	offset := g.random.IntN(g.fleet.ServerCount)
	for step := range g.fleet.ServerCount {
		if host := HostIndex((offset + step) % g.fleet.ServerCount); isAllowed(host) {
			return host, true
		}
	}
	return 0, false
}
