package paxoslease_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// searchState is a state of one of the two models of generations.
type searchState[State any] interface {
	comparable
	visitSuccessors(visit func(step string, next State))
	// findViolation returns "" if the state keeps every promise.
	findViolation() string
}

// searchAllStates fails with a shortest trace if a state that is reachable from initial has a violation.
func searchAllStates[State searchState[State]](t *testing.T, initial State) {
	t.Helper()
	type node struct {
		state  State
		step   string
		parent int
	}
	nodes := []node{{state: initial}}
	visited := map[State]bool{initial: true}
	for index := 0; index < len(nodes); index++ {
		if violation := nodes[index].state.findViolation(); violation != "" {
			var trace []string
			for ; index > 0; index = nodes[index].parent {
				trace = append(trace, fmt.Sprintf("%s: %+v", nodes[index].step, nodes[index].state))
			}
			slices.Reverse(trace)
			t.Fatalf("%s after:\n%s", violation, strings.Join(trace, "\n"))
		}
		nodes[index].state.visitSuccessors(func(step string, next State) {
			if !visited[next] {
				visited[next] = true
				nodes = append(nodes, node{next, step, index})
			}
		})
	}
	t.Logf("%d states", len(nodes))
}

// packedGeneration is a small paxoslease.Generation in one byte.
type packedGeneration uint8

var firstGeneration = packGeneration(paxoslease.Generation{IsSet: true})

func packGeneration(g paxoslease.Generation) packedGeneration {
	if !g.IsSet {
		return 0
	}
	return packedGeneration(1 + g.Token<<5 + g.Sequence)
}

func (p packedGeneration) unpack() paxoslease.Generation {
	if p == 0 {
		return paxoslease.Generation{}
	}
	return paxoslease.Generation{Token: uint64(p-1) >> 5, Sequence: uint64(p-1) & 31, IsSet: true}
}

type packedRecord struct {
	highest packedGeneration
}

func (p packedRecord) unpack() paxoslease.GenerationRecord {
	return paxoslease.GenerationRecord{Highest: p.highest.unpack()}
}

func (p *packedRecord) observeAcceptance(generation packedGeneration, isRenewal bool) {
	record := p.unpack()
	record.ObserveAcceptance(generation.unpack(), paxoslease.CellKnowledge{}, isRenewal)
	*p = packedRecord{packGeneration(record.Highest)}
}

func TestRemovingGenerationRuleFailsSearch(t *testing.T) {
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, old, replacement, search, violation string }{
		{"the sequence number is ignored", "cmp.Compare(g.Sequence, other.Sequence)", "0", "Restarts", staleGrant},
		{"the token is ignored", "cmp.Compare(g.Token, other.Token)", "0", "Restarts", staleGrant},
		{"an advance keeps the old token", "Token: token, Sequence", "Token: g.Token, Sequence", "Restarts", staleGrant},
		{"nobody is refused", "!isForced && r.Highest.Exceeds(candidate)", "false", "Restarts", staleGrant},
		{"an equal generation is refused", "r.Highest.Exceeds(candidate)", "!candidate.Exceeds(r.Highest)", "Restarts", freeze},
		{"a propose sets the generation", "!isRenewal || ", "", "Restarts", staleGrant},
		{"a renewal lowers the generation", "generation.Exceeds(r.Highest)", "true", "Restarts", staleGrant},
		{"the counter ignores the generation", "return c.Generation.Token", "return 0", "Restarts", ""},
		{"unknown counts as known", "return hasKnowingMajority ||", "return true ||", "Restarts", staleGrant},
		{"no answer confirms", "peerAnswer.IsSet && ", "", "Restarts", staleGrant},
		{"any answer confirms", " && !peerAnswer.Exceeds(c.Generation)", "", "Restarts", staleGrant},
		{"answers are ignored", "peerAnswer.IsSet && ", "false && ", "Restarts", freeze},
		{"the flag is ignored", "c.IsSoleCopy || ", "", "Restarts", freeze},
		{"an override is refused", "!isForced && ", "", "Overrides", freeze},
		{"an override needs proof", " || c.IsForced", "", "Overrides", freeze},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "internal/engine/paxoslease/generation.go", Old: m.old, New: m.replacement}},
			Package: "internal/engine/paxoslease", Tests: "^TestGenerationSearchWith" + m.search + "$", ExpectedOutput: m.violation + " after:",
		})
	}
	mutation.Run(t, mutants)
}
