package wire

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// maxDuration bounds every decoded duration, so that arithmetic on it cannot overflow.
const maxDuration = time.Hour

// decoder consumes primitive values. After the first error it is empty and returns zeros.
type decoder struct {
	rest      []byte
	hasFailed bool
}

var zeroBytes [MaxDataSize]byte

func (d *decoder) fail() { d.rest, d.hasFailed = nil, true }

func (d *decoder) readBytes(count int) []byte {
	if count > len(d.rest) {
		d.fail()
		return zeroBytes[:count]
	}
	value := d.rest[:count]
	d.rest = d.rest[count:]
	return value
}

func (d *decoder) readByte() byte { return d.readBytes(1)[0] }

func (d *decoder) readFixed64() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readVarint(limit uint64) uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 || value > limit {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

// readDelta reads a value that is encoded as its signed difference from previous.
func (d *decoder) readDelta(previous, limit uint64) uint64 {
	delta, size := binary.Varint(d.rest)
	value := previous + uint64(delta)
	if size <= 0 || value > limit {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

func (d *decoder) readDuration() time.Duration {
	return time.Duration(d.readVarint(uint64(maxDuration/time.Microsecond))) * time.Microsecond
}

func (d *decoder) readAddress() netip.AddrPort {
	address, ok := netip.AddrFromSlice(d.readBytes(int(d.readByte())))
	if !ok {
		d.fail()
	}
	return netip.AddrPortFrom(address, binary.LittleEndian.Uint16(d.readBytes(2)))
}

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(duration, 0), maxDuration)/time.Microsecond))
}

func appendAddress(buffer []byte, address netip.AddrPort) []byte {
	if address.Addr().Is4() {
		octets := address.Addr().As4()
		buffer = append(append(buffer, 4), octets[:]...)
	} else {
		octets := address.Addr().As16()
		buffer = append(append(buffer, 16), octets[:]...)
	}
	return binary.LittleEndian.AppendUint16(buffer, address.Port())
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}
