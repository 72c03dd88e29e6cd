package history

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"unsafe"
)

// A log is a sequence of chunks. Each chunk starts with a header of little-endian words:
// magic and version, kind, size in bytes, and the number of committed payload bytes.
// The committed count is stored after the payload, so a killed writer leaves no partial record.
const (
	logMagic        = 0x31_48_4c_56 // "VLH1"; the last byte is the format version
	chunkHeaderSize = 64            // keeps slots aligned to cache lines
	maxChunkSize    = 4 << 20       // exceeded only by a chunk for one larger record

	headerMagic     = 0
	headerKind      = 1
	headerSize      = 2
	headerCommitted = 3
	headerFailed    = 4 // non-zero in the first chunk: records were lost
)

type chunkKind int64

const (
	chunkEvents  chunkKind = iota // varint records, each starting with an eventKind
	chunkLookups                  // varint records of single lookups
	chunkSlots                    // fixed-size records that are updated in place
	chunkKindCount
)

// words is a view of 64 aligned bytes: a chunk header or a slot.
type words [8]atomic.Int64

func viewWords(data []byte) *words {
	return (*words)(unsafe.Pointer(&data[:chunkHeaderSize][0])) //nolint:gosec // chunks and slots are 8-byte aligned
}

// storage provides zeroed, 8-byte aligned chunks that never move.
type storage interface {
	// allocate returns a chunk of at least size bytes.
	allocate(size int) ([]byte, error)
	close() error
}

// chunkWriter appends to the newest chunk of one kind.
type chunkWriter struct {
	data []byte
	used int
	// lastTime is the base for the time deltas in the chunk.
	lastTime Time
}

func (w *chunkWriter) commit(byteCount int) {
	w.used += byteCount
	viewWords(w.data)[headerCommitted].Store(int64(w.used - chunkHeaderSize))
}

// chunk is the committed payload of one chunk.
type chunk struct {
	kind    chunkKind
	payload []byte
}

// splitChunks appends the chunks in data. Zero bytes at the end are a chunk whose writer
// was killed before it wrote the header.
func splitChunks(chunks []chunk, data []byte) ([]chunk, error) {
	for offset := 0; offset < len(data); {
		rest := data[offset:]
		if len(rest) < chunkHeaderSize {
			return nil, fmt.Errorf("truncated chunk header at offset %d", offset)
		}
		readWord := func(index int) int64 { return int64(binary.LittleEndian.Uint64(rest[8*index:])) }
		magic, kind := readWord(headerMagic), chunkKind(readWord(headerKind))
		size, committed := readWord(headerSize), readWord(headerCommitted)
		switch {
		case magic == 0 && committed == 0:
			return chunks, nil
		case magic != logMagic:
			return nil, fmt.Errorf("unsupported magic or version %#x at offset %d", magic, offset)
		case readWord(headerFailed) != 0:
			return nil, fmt.Errorf("the recorder could not allocate storage and lost records")
		case kind < 0 || kind >= chunkKindCount || size < chunkHeaderSize || size > int64(len(rest)) ||
			committed < 0 || committed > size-chunkHeaderSize:
			return nil, fmt.Errorf("invalid chunk at offset %d: kind %d, size %d, committed %d", offset, kind, size, committed)
		}
		chunks = append(chunks, chunk{kind, rest[chunkHeaderSize : chunkHeaderSize+committed]})
		offset += int(size)
	}
	return chunks, nil
}
