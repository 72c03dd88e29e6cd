package replica

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// ErrFenced means that a later term or session has replaced the caller's.
var ErrFenced = errors.New("replica: the request is fenced")

// Session is one unbroken stream of writes to a Fence. It ends with the next session, or with the process
// that has the Fence. Tokens order terms only, so a writer opens a new session after each write whose outcome
// it does not know: that write can then no longer arrive late and replace a newer one.
type Session struct {
	Token uint64 `json:"token"`
	ID    string `json:"id"`
}

// Fence keeps the writes of an earlier term or session away from a resource, also across restarts. A Copy has its own.
type Fence struct {
	directory *os.File
	path      string
	// mutex is held for reading during each write.
	mutex sync.RWMutex
	// current has the stored token. Its ID is empty before the first session.
	current Session
}

// OpenFence loads the fence in the file at path, which need not exist and must not be a symbolic link. Only one Fence
// may use a file. The directory must exist. It stays open until the Fence is garbage collected, so that no other
// directory that takes its path receives a token. While another has its path, OpenSession fails for a new token.
func OpenFence(path string) (*Fence, error) {
	directoryPath, name := filepath.Split(path)
	directory, err := openDirectory(directoryPath + ".")
	if err != nil {
		return nil, fmt.Errorf("replica: load %s: %w", path, err)
	}
	fence, err := loadFence(directory, cmp.Or(name, "."))
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return fence, nil
}

func loadFence(directory *os.File, path string) (*Fence, error) {
	token, err := loadValue[uint64](directory, path)
	if err != nil {
		return nil, err
	}
	return &Fence{directory: directory, path: path, current: Session{Token: token}}, nil
}

// Token returns the highest token of any session, for volease.WithMinToken.
func (f *Fence) Token() uint64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.current.Token
}

// OpenSession waits for the writes in progress, stores token, and begins a session that replaces every earlier one.
// It returns ErrFenced if a session has had a higher token.
func (f *Fence) OpenSession(token uint64) (Session, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if token < f.current.Token {
		return Session{}, fmt.Errorf("%w: token %d is below %d", ErrFenced, token, f.current.Token)
	}
	if token > f.current.Token {
		if err := storeValue(f.directory, f.path, token); err != nil {
			return Session{}, err
		}
	}
	f.current = Session{Token: token, ID: rand.Text()}
	return f.current, nil
}

// Admit runs write, or returns ErrFenced if session has ended. The writes of one session run concurrently.
func (f *Fence) Admit(session Session, write func() error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if session.ID == "" || session != f.current {
		return fmt.Errorf("%w: session %q of token %d has ended", ErrFenced, session.ID, session.Token)
	}
	return write()
}

// admitToken runs write, or returns ErrFenced if a session has had another token since the first with token.
func (f *Fence) admitToken(token uint64, write func() error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if token != f.current.Token {
		return fmt.Errorf("%w: token %d is not the current token %d", ErrFenced, token, f.current.Token)
	}
	return write()
}
