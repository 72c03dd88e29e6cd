package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	transferTimeout = 5 * time.Second
	// maxConcurrentTransferCount keeps each volume's stall in a drain short.
	maxConcurrentTransferCount = 32
	maxQueuedReportCount       = 4096
)

func (s *server) addHandoverMethods(mux *http.ServeMux) {
	mux.Handle("POST /transfer", s.routeToCopy((*volumeCopy).serveTransfer).WithHeartbeats())
	mux.Handle("POST /drain", rpc.Method(s.serveDrain).WithHeartbeats())
	mux.Handle("POST /report-unreachable", s.routeToCopy((*volumeCopy).serveReport))
	mux.Handle("POST /get-placement", s.routeToCopy((*volumeCopy).servePlacement))
	mux.Handle("POST /look-up-primary", s.routeToCopy((*volumeCopy).serveLookup).WithHeartbeats())
	mux.Handle("POST /take-reports", rpc.Method(s.reports.serveTake))
}

// transferTerm hands term over to the current copy on the server called name, or to any if name is empty.
func transferTerm(ctx context.Context, term *replica.Term, name string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return term.Transfer(ctx, name)
}

// transferToPreferred is transferTerm, and selects any current copy if that on the server called name cannot take over.
func transferToPreferred(ctx context.Context, term *replica.Term, name string) error {
	if err := transferTerm(ctx, term, name); name == "" || !errors.Is(err, volease.ErrNoStandby) {
		return err
	}
	return transferTerm(ctx, term, "")
}

func (c *volumeCopy) serveTransfer(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err != nil {
		return rpc.Message{}, err
	}
	return rpc.Message{}, transferTerm(ctx, term, argument.Server)
}

// serveDrain hands over every term of the server. Its copies stay current.
func (s *server) serveDrain(ctx context.Context, _ rpc.Message) (rpc.Message, error) {
	var failureCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxConcurrentTransferCount)
	for _, c := range s.listCopies() {
		group.Go(func() error {
			if term := c.getHeldTerm(); term != nil {
				if err := transferTerm(ctx, term, ""); err != nil {
					failureCount.Add(1)
					return fmt.Errorf("%s: %w", c.volume, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return rpc.Message{}, fmt.Errorf("%d handovers have failed, among them that of %w", failureCount.Load(), err)
	}
	return rpc.Message{}, nil
}

func (c *volumeCopy) servePlacement(context.Context, rpc.Message) (rpc.Message, error) {
	return rpc.Message{Placement: c.placement.get()}, nil
}

// serveLookup looks the primary up for a VM host, whose own lookup needs a path to that server.
func (c *volumeCopy) serveLookup(ctx context.Context, _ rpc.Message) (rpc.Message, error) {
	holder, err := c.server.leases.Lookup(ctx, c.volume)
	return rpc.Message{Token: holder.Token, Server: holder.ServiceAddress, ServerName: holder.Server}, err
}

// serveReport takes a VM host's report that its requests do not reach the term argument.Token on the server argument.Server.
// A server that forwards the report names itself as the successor, because the VM host has reached it.
func (c *volumeCopy) serveReport(_ context.Context, argument rpc.Message) (rpc.Message, error) {
	if argument.Server != c.server.address {
		argument.ServerName = c.server.leases.Name()
		c.server.reports.add(argument)
	} else if term := c.getHeldTerm(); term != nil && term.Lease().Token() == argument.Token {
		go func() {
			if err := c.runWhileOpen(func() error { return transferToPreferred(c.ctx, term, argument.ServerName) }); err != nil {
				slog.Error("the VM host cannot reach this primary, and no other copy can take over", "volume", c.volume, "error", err)
			} else {
				slog.Warn("handed over, because the VM host cannot reach this primary", "volume", c.volume)
			}
		}()
	}
	return rpc.Message{}, nil
}

// reportQueue keeps the reports about other servers until they fetch them, because those may accept no connection.
type reportQueue struct {
	mutex   sync.Mutex
	reports []rpc.Message
}

// add drops the oldest report if the queue is full. VM hosts repeat theirs.
func (q *reportQueue) add(report rpc.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reports = append(q.reports[max(0, len(q.reports)+1-maxQueuedReportCount):], report)
}

func (q *reportQueue) serveTake(_ context.Context, argument rpc.Message) (result rpc.Message, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var taken []rpc.Message
	q.reports = slices.DeleteFunc(q.reports, func(report rpc.Message) bool {
		if report.Server == argument.Server {
			taken = append(taken, report)
		}
		return report.Server == argument.Server
	})
	result.Data, err = json.Marshal(taken)
	return result, err
}

// fetchReports handles the reports about this server that the server at address has received.
func (s *server) fetchReports(ctx context.Context, address string) error {
	result, err := s.transport.CallWithTimeout(ctx, s.peerTimeout, address, "take-reports", rpc.Message{Server: s.address})
	var reports []rpc.Message
	if err == nil {
		err = json.Unmarshal(result.Data, &reports)
	}
	for _, report := range reports {
		_, _ = s.routeToCopy((*volumeCopy).serveReport)(ctx, report) // A copy that has stopped has no term.
	}
	return err
}
