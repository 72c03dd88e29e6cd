//go:build long

package moves

const randomSeedCount = 200
