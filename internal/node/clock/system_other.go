//go:build !amd64

package clock

// readSystemClock returns the kernel clock clockID in nanoseconds.
func readSystemClock(clockID int32) int64 { return readBySystemCall(clockID) }
