package scenario

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	maxNameBytes     = 255
	tenantCount      = 20
	maxNameAttempts  = 1000
	hexAlphabet      = "0123456789abcdef"
	alnumAlphabet    = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	uuidLength       = 36
	placeholderKinds = "{hex:N}, {alnum:N}, {seq:N}, {uuid} or {tenant}"
)

var placeholderPattern = regexp.MustCompile(`\{(?:(hex|alnum|seq):([1-9][0-9]{0,2})|(uuid|tenant))\}|\{[^}]*\}`)

// shapePart is literal text followed by a placeholder, whose kind is empty in the last part.
type shapePart struct {
	literal string
	kind    string
	length  int
}

func parseShape(shape string) ([]shapePart, error) {
	if shape == "" || !utf8.ValidString(shape) {
		return nil, errors.New("expected non-empty UTF-8 text")
	}
	var parts []shapePart
	offset, byteCount := 0, 0
	for _, bounds := range placeholderPattern.FindAllStringIndex(shape, -1) {
		groups := placeholderPattern.FindStringSubmatch(shape[bounds[0]:bounds[1]])
		part := shapePart{literal: shape[offset:bounds[0]], kind: groups[1] + groups[3], length: uuidLength}
		if part.kind == "" {
			return nil, fmt.Errorf("unknown placeholder %s, expected %s", groups[0], placeholderKinds)
		}
		if length, err := strconv.Atoi(groups[2]); err == nil {
			part.length = length
		}
		parts = append(parts, part)
		offset, byteCount = bounds[1], byteCount+len(part.literal)+part.length
	}
	if byteCount += len(shape) - offset; byteCount > maxNameBytes {
		return nil, fmt.Errorf("names have %d bytes, the limit is %d", byteCount, maxNameBytes)
	}
	return append(parts, shapePart{literal: shape[offset:]}), nil
}

// nameGenerator produces unique volume names from weighted templates.
type nameGenerator struct {
	random            *rand.Rand
	shapes            [][]shapePart
	cumulativeWeights []float64
	sequences         []int
	tenants           [tenantCount]string
	// usedHashes may report a false duplicate, which only costs another draw.
	usedHashes map[uint64]struct{}
	buffer     []byte
}

func newNameGenerator(volumes *Volumes, random *rand.Rand) (*nameGenerator, error) {
	g := &nameGenerator{
		random:     random,
		sequences:  make([]int, len(volumes.Templates)),
		usedHashes: make(map[uint64]struct{}, volumes.Count),
	}
	totalWeight := 0.0
	for _, template := range volumes.Templates {
		parts, err := parseShape(template.Shape)
		if err != nil {
			return nil, err
		}
		totalWeight += template.Weight
		g.shapes, g.cumulativeWeights = append(g.shapes, parts), append(g.cumulativeWeights, totalWeight)
	}
	for index := range g.tenants {
		g.tenants[index] = string(g.appendUUID(nil))
	}
	return g, nil
}

func (g *nameGenerator) generateName() (string, error) {
	for range maxNameAttempts {
		g.buffer = g.appendName(g.buffer[:0], drawWeighted(g.cumulativeWeights, g.random))
		hash := fnv.New64a()
		hash.Write(g.buffer)
		if _, isUsed := g.usedHashes[hash.Sum64()]; !isUsed && len(g.buffer) <= maxNameBytes {
			g.usedHashes[hash.Sum64()] = struct{}{}
			return string(g.buffer), nil
		}
	}
	return "", fmt.Errorf("volumes.ids yields only about %d distinct names", len(g.usedHashes))
}

func (g *nameGenerator) appendName(name []byte, templateIndex int) []byte {
	for _, part := range g.shapes[templateIndex] {
		name = append(name, part.literal...)
		switch part.kind {
		case "hex":
			name = g.appendCharacters(name, hexAlphabet, part.length)
		case "alnum":
			name = g.appendCharacters(name, alnumAlphabet, part.length)
		case "seq":
			digits := strconv.Itoa(g.sequences[templateIndex])
			name = append(append(name, strings.Repeat("0", max(0, part.length-len(digits)))...), digits...)
		case "uuid":
			name = g.appendUUID(name)
		case "tenant":
			name = append(name, g.tenants[g.random.IntN(tenantCount)]...)
		}
	}
	g.sequences[templateIndex]++
	return name
}

func (g *nameGenerator) appendCharacters(name []byte, alphabet string, length int) []byte {
	for range length {
		name = append(name, alphabet[g.random.IntN(len(alphabet))])
	}
	return name
}

// appendUUID appends a version 4 UUID.
func (g *nameGenerator) appendUUID(name []byte) []byte {
	name = append(g.appendCharacters(name, hexAlphabet, 8), '-')
	name = append(g.appendCharacters(name, hexAlphabet, 4), "-4"...)
	name = append(g.appendCharacters(name, hexAlphabet, 3), '-')
	name = g.appendCharacters(name, "89ab", 1)
	name = append(g.appendCharacters(name, hexAlphabet, 3), '-')
	return g.appendCharacters(name, hexAlphabet, 12)
}
