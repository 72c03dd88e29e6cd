//go:build long

package protocol

const (
	seedCount                = 100
	largeTakeoverVolumeCount = 500_000
	massExpiryVolumeCount    = 40_000
	randomNetworkSeedCount   = 3000
)
