//go:build long

package lookup

const watchingClientCount = 60_000
