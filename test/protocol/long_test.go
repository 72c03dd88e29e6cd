//go:build long

package protocol

const (
	massExpiryVolumeCount  = 40_000
	randomNetworkSeedCount = 3000
)
