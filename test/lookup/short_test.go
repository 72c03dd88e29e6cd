//go:build !long

package lookup

const watchingClientCount = 2000
