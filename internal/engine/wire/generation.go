package wire

import (
	"math"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// appendGeneration encodes no generation as 0, and any other as its token plus 1 and its sequence number.
func appendGeneration(buffer []byte, generation paxoslease.Generation) []byte {
	if !generation.IsSet {
		return append(buffer, 0)
	}
	return appendVarints(buffer, generation.Token+1, generation.Sequence)
}

func (d *decoder) readGeneration() paxoslease.Generation {
	encodedToken := d.readVarint(paxoslease.MaxCounter + 1)
	if encodedToken == 0 {
		return paxoslease.Generation{}
	}
	return paxoslease.Generation{Token: encodedToken - 1, Sequence: d.readVarint(math.MaxUint64), IsSet: true}
}
