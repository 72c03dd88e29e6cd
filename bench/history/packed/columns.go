package packed

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

// maxRowCount limits one table of one machine.
const maxRowCount = 1 << 27

var errMalformed = errors.New("malformed table")

// table is rows of integers, stored by column.
type table [][]int64

func newTable(columnCount int) table { return make(table, columnCount) }

func (t table) appendRow(values ...int64) {
	for column := range t {
		t[column] = append(t[column], values[column])
	}
}

func (t table) getRowCount() int { return len(t[0]) }

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

// write stores each column as plain values or as differences, whichever has fewer bits, one
// byte position after another. Each position is a block of its own, so that the compressor
// builds an entropy code for it alone.
func (t table) write(encoder *zstd.Encoder) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(t.getRowCount()))
	if _, err := encoder.Write(header); err != nil {
		return err
	}
	for _, column := range t {
		values, isDelta := encodeColumn(column)
		var union uint64
		for _, value := range values {
			union |= value
		}
		width := (bits.Len64(union) + 7) / 8
		if _, err := encoder.Write([]byte{byte(width), byte(convertFlag(isDelta))}); err != nil {
			return err
		}
		plane := make([]byte, len(values))
		for position := range width {
			for index, value := range values {
				plane[index] = byte(value >> (8 * position))
			}
			if _, err := encoder.Write(plane); err != nil {
				return err
			}
			if err := encoder.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func encodeColumn(column []int64) (values []uint64, isDelta bool) {
	plain, deltas := make([]uint64, len(column)), make([]uint64, len(column))
	previous, savedBitCount := int64(0), 0
	for index, value := range column {
		plain[index], deltas[index], previous = encodeZigzag(value), encodeZigzag(value-previous), value
		savedBitCount += bits.Len64(plain[index]) - bits.Len64(deltas[index])
	}
	// Differences of independent values are smaller by a fraction of a bit, but less predictable.
	if savedBitCount > len(column) {
		return deltas, true
	}
	return plain, false
}

func (t table) read(reader io.Reader) error {
	var rowCount uint32
	if err := binary.Read(reader, binary.LittleEndian, &rowCount); err != nil {
		return err
	}
	if rowCount > maxRowCount {
		return errMalformed
	}
	plane := make([]byte, rowCount)
	for columnIndex := range t {
		var header [2]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		if header[0] > 8 {
			return errMalformed
		}
		column := make([]int64, rowCount)
		for position := range header[0] {
			if _, err := io.ReadFull(reader, plane); err != nil {
				return err
			}
			for index, value := range plane {
				column[index] |= int64(value) << (8 * position)
			}
		}
		previous := int64(0)
		for index, value := range column {
			column[index] = previous + (int64(uint64(value)>>1) ^ -(value & 1))
			previous = column[index] * int64(header[1])
		}
		t[columnIndex] = column
	}
	return nil
}

func convertFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}
