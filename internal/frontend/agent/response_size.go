package agent

import "google.golang.org/protobuf/encoding/protowire"

// countFittingElements returns how many leading elements of a repeated field fit in maxResponseBytes.
// getSize returns the encoded size of an element without its tag and length.
func countFittingElements[T any](elements []T, getSize func(T) int) int {
	totalBytes := 0
	for i, element := range elements {
		if totalBytes += 1 + protowire.SizeBytes(getSize(element)); totalBytes > maxResponseBytes {
			return i
		}
	}
	return len(elements)
}
