package voleasesystem

import (
	"context"
	"strconv"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// server is one simulated storage server. Its name is its index, and so is a volume's.
type server struct {
	index    int
	client   *volease.Client
	leaseSet *volease.LeaseSet
}

// recordGrants copies grants to the ledger until the client is closed.
func (s *server) recordGrants(environment workload.Environment) {
	for {
		events, err := s.leaseSet.Next(context.Background())
		if err != nil {
			return
		}
		for _, event := range events {
			if event.Err != nil {
				continue // The ledger finds lost leases from their deadlines.
			}
			volume, err := strconv.Atoi(event.ID.Name())
			if err != nil {
				environment.Fail(err)
				return
			}
			environment.Ledger.RecordGrant(volume, s.index, term{lease: event.Lease, client: s.client})
		}
	}
}

// term implements ledger.Term.
type term struct {
	lease  *volease.Lease
	client *volease.Client
}

// GetDeadline converts from the client's clock to the reference clock. It repeats the readings
// if the goroutine was descheduled between them, which in an overloaded process can last longer
// than the drift margin. The remaining error can only make the deadline later.
func (t term) GetDeadline() time.Duration {
	const maxConversionError = 100 * time.Microsecond
	for {
		before := ledger.Now()
		clientNow := t.client.Now()
		if after := ledger.Now(); after-before <= maxConversionError {
			return after + t.lease.Deadline().Sub(clientNow)
		}
	}
}

// CanResume implements ledger.SuspendableTerm.
func (t term) CanResume() bool { return t.lease.Err() == nil && t.client.Now() < t.lease.Expiry() }
