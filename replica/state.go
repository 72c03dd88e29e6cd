package replica

import (
	"context"
	"os"
	"sync"

	"github.com/jinhae-cloud/volease"
)

// state is what a copy stores about its data. The zero value describes an empty or restored disk.
type state struct {
	HasGeneration bool               `json:"has_generation"`
	Generation    volease.Generation `json:"generation"`
	IsSoleCopy    bool               `json:"is_sole_copy"`
	Advance       pendingAdvance     `json:"advance,omitzero"`
}

// pendingAdvance states, if IsPending is set, that the copy has acknowledged no write and served nothing alone since it had
// the generation Previous. It must be cleared before either.
type pendingAdvance struct {
	IsPending bool               `json:"is_pending"`
	Previous  volease.Generation `json:"previous"`
}

// stateFile is a durable state.
type stateFile struct {
	directory *os.File
	path      string
	mutex     sync.Mutex
	current   state
	// err is set for good once a write has failed, because the file may then have either value.
	err error
	// onChange, if set, is called after each write.
	onChange context.CancelFunc
}

func (f *stateFile) get() (state, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current, f.err
}

func (f *stateFile) setChangeHandler(onChange context.CancelFunc) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.onChange = onChange
}

// update stores what change makes of the state, unless change fails.
func (f *stateFile) update(change func(*state) error) (state, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := f.current
	if err := change(&next); err != nil {
		return state{}, err
	}
	if f.err == nil && next != f.current {
		f.err = storeValue(f.directory, f.path, next)
		f.current = next
		if f.onChange != nil {
			f.onChange()
		}
	}
	return f.current, f.err
}
