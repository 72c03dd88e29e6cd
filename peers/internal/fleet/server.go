package fleet

import (
	"context"
	"net/rpc"
	"os"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	serviceName = "Server"
	callTimeout = time.Minute
)

// ServerConfig describes one server process.
type ServerConfig struct {
	workload.Parameters
	Index int
	// Endpoint tells the server how to reach its cluster.
	Endpoint string
}

// Server is the client of one storage server. It lasts until the process exits.
type Server interface {
	// Acquire returns one term per key, in any order, once all are granted.
	Acquire(ctx context.Context, keys []string) ([]ledger.Term, error)
	// AddStandbys makes the server wait for the end of the current term of each key.
	AddStandbys(keys []string) error
}

// OpenFunc connects a Server to its cluster. fail ends the process with an error.
type OpenFunc func(ctx context.Context, config ServerConfig, fail context.CancelCauseFunc) (Server, error)

// Serve answers the parent process until that closes the standard input, or ctx ends.
func Serve(ctx context.Context, open OpenFunc) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{ctx: ctx, fail: fail, open: open}); err != nil {
		return err
	}
	inputClosed := make(chan struct{})
	go func() {
		server.ServeConn(pipePair{os.Stdin, os.Stdout})
		close(inputClosed)
	}()
	select {
	case <-inputClosed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// service has the methods that the parent calls, in the form that net/rpc requires.
type service struct {
	ctx  context.Context
	fail context.CancelCauseFunc
	open OpenFunc

	mutex   sync.Mutex
	server  Server
	batches [][]ledger.Term
}

func (s *service) Open(config ServerConfig, _ *struct{}) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.server, err = s.open(s.ctx, config, s.fail)
	return err
}

func (s *service) Acquire(keys []string, batchID *int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	terms, err := s.server.Acquire(ctx, keys)
	*batchID = len(s.batches)
	s.batches = append(s.batches, terms)
	return err
}

func (s *service) AddStandbys(keys []string, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.server.AddStandbys(keys)
}

func (s *service) ListTimesLeft(batchID int, timesLeft *[]time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, term := range s.batches[batchID] {
		*timesLeft = append(*timesLeft, term.GetDeadline()-ledger.Now())
	}
	return nil
}
