package node

import (
	"bytes"
	"slices"
	"testing"
)

func TestMarkersSurviveOnlyAnIntactTrailer(t *testing.T) {
	const content = "payload"
	expected := []marker{{host: 3, sentAfter: -5}, {host: 4000, sentAfter: 20e9}}
	datagram := appendMarkers([]byte(content), expected)
	if payload, actual := cutMarkers(datagram); string(payload) != content || !slices.Equal(actual, expected) {
		t.Fatalf("cutMarkers returned %q and %v, expected %q and %v", payload, actual, content, expected)
	}
	for index := range datagram {
		if _, markers := cutMarkers(datagram[:index]); markers != nil {
			t.Errorf("the first %d bytes have the markers %v", index, markers)
		}
		corrupt := bytes.Clone(datagram)
		corrupt[index] ^= 1
		if _, markers := cutMarkers(corrupt); index >= len(content) && markers != nil {
			t.Errorf("a datagram with a corrupt byte %d has the markers %v", index, markers)
		}
	}
}
