package scenario

import (
	"hash/fnv"
	"math/rand/v2"
	"sort"
)

// NewRandom returns the random stream for one purpose and index. Streams are independent, so
// adding draws to one does not change the others.
func NewRandom(seed uint64, purpose string, index uint64) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	mixer := rand.NewPCG(seed, hash.Sum64())
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()+index*0x9e3779b97f4a7c15))
}

// drawWeighted returns an index with a probability proportional to its weight.
func drawWeighted(cumulativeWeights []float64, random *rand.Rand) int {
	lastIndex := len(cumulativeWeights) - 1
	target := random.Float64() * cumulativeWeights[lastIndex]
	return sort.Search(lastIndex, func(index int) bool { return cumulativeWeights[index] > target })
}
