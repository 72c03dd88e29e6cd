package agent

import (
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// These bound what an element takes in JSON beyond its size in protobuf: keys, punctuation, digits and names of enum values.
const (
	volumeIDOverhead    = 4
	listedLeaseOverhead = 88
	observationOverhead = 144
)

func estimateVolumeIDSize(volume string) int { return len(volume) + volumeIDOverhead }

func estimateListedLeaseSize(lease *voleasev1.ListedLease) int {
	return proto.Size(lease) + listedLeaseOverhead
}

// estimateObservationSize counts two strings twice, because JSON may escape each of their characters.
func estimateObservationSize(observation *voleasev1.Observation) int {
	return proto.Size(observation) + observationOverhead + len(observation.ServiceAddress) + len(observation.Error)
}

// countFittingElements returns how many leading elements of a repeated field fit in maxResponseBytes.
// estimateSize returns an upper bound for the bytes of an element in either encoding.
func countFittingElements[T any](elements []T, estimateSize func(T) int) int {
	totalBytes := 0
	for i, element := range elements {
		if totalBytes += estimateSize(element); totalBytes > maxResponseBytes {
			return i
		}
	}
	return len(elements)
}
