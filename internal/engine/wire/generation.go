package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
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

// MaxVolumeGenerationSize bounds the encoding of one VolumeGeneration.
const MaxVolumeGenerationSize = len(placement.VolumeKey{}) + binary.MaxVarintLen32 + 2*binary.MaxVarintLen64

// VolumeGeneration is one entry of an export or import of generations in the control API (G6).
type VolumeGeneration struct {
	Key        placement.VolumeKey
	Cell       placement.CellID
	Generation paxoslease.Generation
}

// GenerationDigests has a hash of the set of volume keys in each cell of an export. That of an empty set is 0.
type GenerationDigests map[placement.CellID]uint64

// ComputeGenerationDigests ignores the order of entries and the values of their generations.
func ComputeGenerationDigests(entries []VolumeGeneration) GenerationDigests {
	digests := GenerationDigests{}
	for _, entry := range entries {
		hash := sha256.Sum256(entry.Key[:])
		digests[entry.Cell] += binary.LittleEndian.Uint64(hash[:])
	}
	return digests
}

// EncodeVolumeGenerations returns the key, the cell and the generation of each entry.
func EncodeVolumeGenerations(entries []VolumeGeneration) []byte {
	var buffer []byte
	for _, entry := range entries {
		buffer = appendGeneration(appendVarints(append(buffer, entry.Key[:]...), uint64(entry.Cell)), entry.Generation)
	}
	return buffer
}

// DecodeVolumeGenerations is the inverse of EncodeVolumeGenerations. Every entry must have a generation.
func DecodeVolumeGenerations(encoded []byte) ([]VolumeGeneration, error) {
	var entries []VolumeGeneration
	for d := (decoder{rest: encoded}); len(d.rest) > 0; {
		var entry VolumeGeneration
		copy(entry.Key[:], d.readBytes(len(entry.Key)))
		entry.Cell = placement.CellID(d.readVarint(placement.MaxCellCount - 1))
		if entry.Generation = d.readGeneration(); d.hasFailed || !entry.Generation.IsSet {
			return nil, fmt.Errorf("entry %d of the generations is malformed", len(entries))
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
