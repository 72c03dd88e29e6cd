package redlocksystem

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"strconv"
	"time"
)

// connection speaks the part of RESP2 that Redlock needs. A client library builds and
// parses every command once per instance, which doubles Redlock's CPU per acquisition and
// would flatter volease. Here one encoded pipeline goes to all instances.
type connection struct {
	net.Conn
	reader *bufio.Reader
}

// dialInstance retries until a starting instance listens, for at most 5 s.
func dialInstance(address string) (*connection, error) {
	deadline := time.Now().Add(5 * time.Second)
	for {
		socket, err := net.Dial("tcp", address)
		if err == nil {
			return &connection{Conn: socket, reader: bufio.NewReaderSize(socket, 64<<10)}, nil
		}
		if time.Now().After(deadline) {
			return nil, err
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// appendCommand appends arguments as an array of bulk strings.
func appendCommand(pipeline []byte, arguments ...string) []byte {
	pipeline = fmt.Appendf(pipeline, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		pipeline = strconv.AppendInt(append(pipeline, '$'), int64(len(argument)), 10)
		pipeline = append(append(append(pipeline, "\r\n"...), argument...), "\r\n"...)
	}
	return pipeline
}

// readLine returns the next line without its terminator. It is valid until the next read.
func (c *connection) readLine() ([]byte, error) {
	line, err := c.reader.ReadSlice('\n')
	if err == nil && line[0] == '-' {
		err = fmt.Errorf("the Valkey server replied %q", line)
	}
	return bytes.TrimSuffix(line, []byte("\r\n")), err
}

// countCreations reads one reply of SET NX per key, and adds a vote for each success.
func (c *connection) countCreations(votes []int) error {
	for index := range votes {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		if string(line) == "+OK" {
			votes[index]++
		}
	}
	return nil
}

// countRenewals reads the reply of renewScript, and adds a vote for each extended key.
func (c *connection) countRenewals(votes []int) error {
	if _, err := c.readLine(); err != nil { // the length of the bulk string
		return err
	}
	results, err := c.readLine()
	for index, result := range results {
		if result == '1' {
			votes[index]++
		}
	}
	return err
}
