package history

import (
	"encoding/binary"
	"errors"
)

var errTruncated = errors.New("truncated or malformed record")

// cursor reads varint records. After the first error it returns zero values.
type cursor struct {
	data []byte
	err  error
}

func (c *cursor) hasData() bool { return len(c.data) > 0 }

func (c *cursor) fail() { c.data, c.err = nil, errTruncated }

func (c *cursor) readVarint() int64 {
	value, length := binary.Varint(c.data)
	if length <= 0 {
		c.fail()
		return 0
	}
	c.data = c.data[length:]
	return value
}

func (c *cursor) readByte() byte {
	if !c.hasData() {
		c.fail()
		return 0
	}
	value := c.data[0]
	c.data = c.data[1:]
	return value
}

// readText reads a length and that many bytes.
func (c *cursor) readText() []byte {
	length := c.readVarint()
	if length < 0 || length > int64(len(c.data)) {
		c.fail()
		return nil
	}
	text := c.data[:length]
	c.data = c.data[length:]
	return text
}
