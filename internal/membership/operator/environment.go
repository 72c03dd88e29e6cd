package operator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// failedAcceptorTimeout is how long callAll waits for an acceptor whose previous call has failed.
const failedAcceptorTimeout = 200 * time.Millisecond

// callAll calls all acceptors concurrently, and passes their results to observe until that returns true. The other calls
// continue, so a late answer makes the next callAll wait for its acceptor again.
func callAll[T any](s *session, acceptors []placement.Acceptor, call func(control.Client, placement.Acceptor) (T, error), observe func(index int, value T) (isDone bool)) {
	type outcome struct {
		control.Result[T]
		index int
	}
	outcomes, awaited, client := make(chan outcome, len(acceptors)), map[int]bool{}, s.client
	for index, acceptor := range acceptors {
		if _, hasFailed := s.failures.Load(acceptor.ID); !hasFailed {
			awaited[index] = true
		}
		s.calls.Go(func() {
			value, err := call(client, acceptor)
			if err == nil {
				s.failures.Delete(acceptor.ID)
			} else if s.ctx.Err() == nil {
				s.failures.Store(acceptor.ID, err)
			}
			outcomes <- outcome{control.Result[T]{Value: value, Err: err}, index}
		})
	}
	timeout := time.After(failedAcceptorTimeout)
	for pendingCount := len(acceptors); pendingCount > 0 && (timeout != nil || len(awaited) > 0); {
		select {
		case <-timeout:
			timeout = nil
		case received := <-outcomes:
			pendingCount--
			delete(awaited, received.index)
			if received.Err == nil && observe(received.index, received.Value) {
				return
			}
		}
	}
}

// Send implements consensus.Environment.
func (s *session) Send(acceptors []placement.Acceptor, request consensus.Request, observe func(consensus.Reply) bool) error {
	s.result.IsChanged = s.result.IsChanged || request.Phase == consensus.PhaseAccept
	encoded := control.NewCommitRequest(request)
	callAll(s, acceptors, func(client control.Client, acceptor placement.Acceptor) (consensus.Reply, error) {
		return client.SendCommitRequest(s.ctx, acceptor, encoded)
	}, func(_ int, reply consensus.Reply) bool { return observe(reply) })
	return context.Cause(s.ctx)
}

// StoreMap implements consensus.Environment.
func (s *session) StoreMap(signed placement.SignedMap) error {
	if err := s.client.StoreMapFile(s.MapFile, signed); err != nil {
		return fmt.Errorf("store version %d in map_file: %w", signed.Map.Version, err)
	}
	if s.OnMap != nil {
		s.OnMap(signed.Map)
	}
	return nil
}

func checkWritable(path string) error {
	path, err := atomicfile.ResolveSymlinks(path)
	if err := errors.Join(err, unix.Faccessat(unix.AT_FDCWD, filepath.Dir(path), unix.W_OK, unix.AT_EACCESS)); err != nil {
		return fmt.Errorf("the directory of map_file %s is not writable: %w", path, err)
	}
	return nil
}

// Now implements controller.Environment.
func (*session) Now() clock.Instant { return clock.NewAcceptorClock().Now() }

// Sleep implements controller.Environment.
func (s *session) Sleep(duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-s.ctx.Done():
	}
	return context.Cause(s.ctx)
}
