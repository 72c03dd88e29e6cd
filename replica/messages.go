package replica

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

const messageFormat = 1

type method string

const (
	methodPing        method = "ping"
	methodGetReport   method = "get-report"
	methodOpenSession method = "open-session"
	methodUpdate      method = "update"
)

type request struct {
	Method method `json:"method"`
	Volume string `json:"volume,omitzero"`
	// Session has only a token for methodOpenSession.
	Session Session `json:"session,omitzero"`
	Update  update  `json:"update,omitzero"`
	// FirstCopyCount is the sender's anonymousMembers.countFirstCopies, for methodGetReport.
	FirstCopyCount int `json:"first_copy_count,omitzero"`
}

type response struct {
	Incarnation string  `json:"incarnation,omitzero"`
	Session     Session `json:"session,omitzero"`
	Report      report  `json:"report,omitzero"`
}

// report is what a copy tells the others about itself.
type report struct {
	state
	// ServerName is the volease.Config.Name of the copy's client.
	ServerName string `json:"server_name,omitzero"`
	// IsChanging means that the generation is no answer for G4 yet.
	IsChanging bool         `json:"is_changing,omitzero"`
	Counter    writeCounter `json:"counter"`
	Version    dataVersion  `json:"version"`
	// server is the name under which Copy.collectReports has reached the copy.
	server string
	// EqualVersions had equal data at the end of this copy's last term.
	EqualVersions []dataVersion `json:"equal_versions,omitzero"`
}

// update is a primary's change to the state of another copy. The zero value only tests the session.
// One with a Checkpoint has neither a Set nor a Resynchronization.
type update struct {
	// Begun raises the write counter of a copy that has received writes by a resynchronization.
	Begun position `json:"begun,omitzero"`
	// Acknowledged tells the copy the outcome of the last write.
	Acknowledged      position           `json:"acknowledged,omitzero"`
	Set               *replicaSet        `json:"set,omitzero"`
	Checkpoint        *checkpoint        `json:"checkpoint,omitzero"`
	Resynchronization *resynchronization `json:"resynchronization,omitzero"`
	// Inherited is the primary's Term.inheritedWrite.
	Inherited position `json:"inherited,omitzero"`
	// IsAcknowledgment makes the copy sync Acknowledged, which is then the only other field.
	IsAcknowledgment bool `json:"is_acknowledgment,omitzero"`
}

func (u update) isSessionTest() bool {
	return u.Set == nil && u.Checkpoint == nil && u.Resynchronization == nil && !u.IsAcknowledgment
}

// resynchronization announces that the primary will overwrite Regions.
type resynchronization struct {
	Regions      bitmap `json:"regions"`
	IsRebuild    bool   `json:"is_rebuild,omitzero"`
	IsRolledBack bool   `json:"is_rolled_back,omitzero"`
	// MayBeComplete defers IsRebuild to the first write. It requires IsRolledBack.
	MayBeComplete bool `json:"may_be_complete,omitzero"`
}

// mirroredWrite describes one call of Term.Write.
type mirroredWrite struct {
	Extent       Extent   `json:"extent"`
	Position     position `json:"position"`
	Acknowledged position `json:"acknowledged"`
	// Finished is the last write up to which the primary had none in progress. A primary that acknowledges in any order omits it.
	Finished position `json:"finished,omitzero"`
	// Inherited is the primary's Term.inheritedWrite.
	Inherited position `json:"inherited,omitzero"`
}

// sessionPayload travels in Session.ID, which every transport forwards. At most one field is set.
type sessionPayload struct {
	Write  *mirroredWrite `json:"write,omitzero"`
	Report *report        `json:"report,omitzero"`
	Update *update        `json:"update,omitzero"`
}

func encodeMessage(value any) []byte {
	data, err := json.Marshal(versionedFile[any]{messageFormat, value})
	if err != nil {
		panic(err)
	}
	return data
}

func decodeMessage[T any](data []byte) (T, error) {
	var message versionedFile[T]
	if err := json.Unmarshal(data, &message); err != nil {
		return message.Value, fmt.Errorf("replica: decode a message of %d bytes: %w", len(data), err)
	}
	if message.Format != messageFormat {
		return message.Value, fmt.Errorf("replica: a message has format %d, expected %d", message.Format, messageFormat)
	}
	return message.Value, nil
}

func (s Session) addPayload(payload sessionPayload) Session {
	s.ID += "." + base64.RawURLEncoding.EncodeToString(encodeMessage(payload))
	return s
}

func (s Session) splitPayload() (Session, sessionPayload, error) {
	id, text, hasPayload := strings.Cut(s.ID, ".")
	if !hasPayload {
		return s, sessionPayload{}, nil
	}
	s.ID = id
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return s, sessionPayload{}, fmt.Errorf("replica: decode Session.ID: %w", err)
	}
	payload, err := decodeMessage[sessionPayload](data)
	return s, payload, err
}

// transport carries requests to the other copies.
type transport interface {
	sendRequest(ctx context.Context, server string, r request) (response, error)
	// limitCall returns the context for a call that transfers byteCount bytes of the volume. Its cause at the timeout is ErrNoProgress.
	limitCall(ctx context.Context, timeout time.Duration, byteCount int64) (context.Context, context.CancelFunc)
	canPing() bool
}

// callTransport is HostConfig.Call.
type callTransport func(ctx context.Context, server string, message []byte) ([]byte, error)

func (call callTransport) sendRequest(ctx context.Context, server string, r request) (response, error) {
	data, err := call(ctx, server, encodeMessage(r))
	if err != nil {
		return response{}, err
	}
	return decodeMessage[response](data)
}

func (callTransport) limitCall(ctx context.Context, timeout time.Duration, _ int64) (context.Context, context.CancelFunc) {
	return WithProgressTimeout(ctx, timeout)
}

func (callTransport) canPing() bool { return true }

// HandleCall answers a message from HostConfig.Call of another server. Call it concurrently, because it can wait for the disk.
func (h *Host) HandleCall(ctx context.Context, message []byte) ([]byte, error) {
	r, err := decodeMessage[request](message)
	if err != nil {
		return nil, err
	}
	if r.Method == methodPing {
		return encodeMessage(response{Incarnation: h.incarnation}), nil
	}
	c := h.findCopy(r.Volume)
	if c == nil {
		return nil, fmt.Errorf("replica: the server has no copy of volume %q", r.Volume)
	}
	if err := ctx.Err(); err != nil { // A late methodOpenSession would end the session of its repetition.
		return nil, err
	}
	answer, err := c.handleRequest(ctx, r)
	if err != nil {
		return nil, err
	}
	answer.Incarnation = h.incarnation
	return encodeMessage(answer), nil
}
