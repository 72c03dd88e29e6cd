//go:build !long

package failover

const randomSeedCount = 60
