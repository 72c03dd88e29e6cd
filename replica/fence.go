package replica

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// ErrFenced means that a later term or session has replaced the caller's.
var ErrFenced = errors.New("replica: the request is fenced")

// Session is one unbroken stream of writes to a Fence. It ends with the next session, or with the process
// that has the Fence. Tokens order terms only, so a writer opens a new session after each write whose outcome
// it does not know: that write can then no longer arrive late and replace a newer one.
type Session struct {
	Token uint64 `json:"token"`
	// ID is opaque. Between copies it also describes the call, such as the extent of a write, so forward each
	// call's own Session.
	ID string `json:"id"`
	// Server is the peer to which writePeer, readPeer or Resynchronize must send. It need not be forwarded.
	Server string `json:"-"`
}

// Fence keeps the writes of an earlier term or session away from a resource, also across restarts. A Copy has its own.
type Fence struct {
	// mutex is held for reading during each write.
	mutex      sync.RWMutex
	storeToken func(uint64) error
	token      atomic.Uint64
	// sessionID is empty while there is no session.
	sessionID string
}

// OpenFence loads the fence in the file at path, which need not exist and must not be a symbolic link. Only one Fence
// may use a file. The directory must exist. It stays open until the Fence is garbage collected, so that no other
// directory that takes its path receives a token. While another has its path, OpenSession fails for a new token.
func OpenFence(path string) (*Fence, error) {
	directoryPath, name := filepath.Split(path)
	parent, err := openDirectory(directoryPath + ".")
	if err != nil {
		return nil, fmt.Errorf("replica: load %s: %w", path, err)
	}
	var token uint64
	if err := errors.Join(parent.Sync(), parent.loadValue(cmp.Or(name, "."), map[int]any{fenceFormat: &token})); err != nil {
		return nil, errors.Join(err, parent.Close())
	}
	return newFence(token, func(token uint64) error { return parent.storeValue(name, fenceFormat, token, syncNow) }), nil
}

func newFence(token uint64, storeToken func(uint64) error) *Fence {
	f := &Fence{storeToken: storeToken}
	f.token.Store(token)
	return f
}

// Token returns the highest token of any session, for volease.WithMinToken.
func (f *Fence) Token() uint64 { return f.token.Load() }

// OpenSession waits for the writes in progress, stores token, and begins a session that replaces every earlier one.
// It returns ErrFenced if a session has had a higher token.
func (f *Fence) OpenSession(token uint64) (Session, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if token < f.Token() {
		return Session{}, fmt.Errorf("%w: token %d is below %d", ErrFenced, token, f.Token())
	}
	if token > f.Token() {
		if err := f.storeToken(token); err != nil {
			return Session{}, err
		}
		f.token.Store(token)
	}
	f.sessionID = rand.Text()
	return Session{Token: token, ID: f.sessionID}, nil
}

// Admit runs write, or returns ErrFenced if session has ended. The writes of one session run concurrently.
func (f *Fence) Admit(session Session, write func() error) error {
	return f.admitToken(session.Token, func() error {
		if session.ID == "" || session.ID != f.sessionID {
			return fmt.Errorf("%w: session %q of token %d has ended", ErrFenced, session.ID, session.Token)
		}
		return write()
	})
}

// admitToken runs write, or returns ErrFenced if a session has had another token since the first with token.
func (f *Fence) admitToken(token uint64, write func() error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if token != f.Token() {
		return fmt.Errorf("%w: token %d is not the current token %d", ErrFenced, token, f.Token())
	}
	return write()
}

// endSession waits for the writes in progress, and runs action before another session can begin.
func (f *Fence) endSession(action func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sessionID = ""
	return action()
}
