//go:build !long

package protocol

const (
	seedCount                = 8
	largeTakeoverVolumeCount = 10_000
	massExpiryVolumeCount    = 2_000
	randomNetworkSeedCount   = 40
)
