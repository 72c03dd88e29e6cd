//go:build !long

package protocol

const (
	massExpiryVolumeCount  = 2_000
	randomNetworkSeedCount = 40
)
