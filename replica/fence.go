package replica

import (
	"errors"
	"fmt"
	"sync"
)

// ErrFenced means that a later term or session has replaced the caller's.
var ErrFenced = errors.New("replica: the request is fenced")

// Fence keeps the writes of an earlier term away from a resource, also across restarts. A Copy has its own.
type Fence struct {
	path  string
	mutex sync.RWMutex
	token uint64
}

// OpenFence loads the fence in the file at path, which need not exist. Only one Fence may use a file.
func OpenFence(path string) (*Fence, error) {
	token, err := loadValue[uint64](path)
	if err != nil {
		return nil, err
	}
	return &Fence{path: path, token: token}, nil
}

// Token returns the highest token that has been admitted, for volease.WithMinToken.
func (f *Fence) Token() uint64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.token
}

// Admit runs write, or returns ErrFenced if a higher token has been admitted. Writes with one token run
// concurrently. A higher token waits for them, and is stored before its first write.
func (f *Fence) Admit(token uint64, write func() error) error {
	if token > f.Token() {
		if err := f.raiseToken(token); err != nil {
			return err
		}
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if token < f.token {
		return fmt.Errorf("%w: token %d is below %d", ErrFenced, token, f.token)
	}
	return write()
}

func (f *Fence) raiseToken(token uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if token <= f.token {
		return nil
	}
	if err := storeValue(f.path, token); err != nil {
		return err
	}
	f.token = token
	return nil
}
