// Package rpc carries the store's calls over HTTP. A call is a POST to /METHOD, with a Message as JSON in a header and
// its data as the body. It has no authentication.
package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	// MaxTransferSize is the limit for one read or write. The connector splits larger ones.
	MaxTransferSize = 1 << 20
	// maxBodySize leaves room for the statuses of 50,000 volumes.
	maxBodySize   = 64 << 20
	messageHeader = "Store-Message"
)

var (
	// ErrInvalidRequest is the only error after which a call is not repeated.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrNoResponse means that the server is down, or that the network has not delivered the call or its response.
	ErrNoResponse = errors.New("no response")
)

// Message is the argument and the result of every method. Each uses a few of the fields.
type Message struct {
	// Volume keeps a wrong or reused address from reaching the copy of another volume.
	Volume string `json:"volume,omitzero"`
	// Caller identifies the calling process. It keeps a wrong --peer from letting a copy confirm itself.
	Caller string `json:"caller,omitzero"`
	// Token names the term for which a request is meant.
	Token   uint64          `json:"token,omitzero"`
	Session replica.Session `json:"session,omitzero"`
	Offset  int64           `json:"offset,omitzero"`
	Size    int64           `json:"size,omitzero"`
	// Server is the server that an operator's command names.
	Server string `json:"server,omitzero"`
	// ServerName is a server's name in lookups.
	ServerName string           `json:"server_name,omitzero"`
	Placement  Placement        `json:"placement,omitzero"`
	Members    []replica.CopyID `json:"members,omitzero"`
	Data       []byte           `json:"-"`
}

// Placement lists the addresses of the servers that should have a copy of a volume.
type Placement struct {
	// Version orders the placements of a volume. It has the token of the primary that made the change.
	Version volease.Generation `json:"version"`
	Servers []string           `json:"servers"`
}

func encodeMessage(header http.Header, message Message) error {
	encoded, err := json.Marshal(message)
	header.Set(messageHeader, string(encoded))
	header.Set("Content-Type", "application/octet-stream")
	return err
}

func decodeMessage(header http.Header, body []byte) (Message, error) {
	message := Message{Data: body}
	if err := json.Unmarshal([]byte(header.Get(messageHeader)), &message); err != nil {
		return Message{}, fmt.Errorf("header %s: %w", messageHeader, err)
	}
	return message, nil
}

func readBody(body io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > maxBodySize {
		return nil, fmt.Errorf("Content-Length is %d, expected 0 to %d", size, maxBodySize)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(body, data)
	return data, err
}
