// Package platform names the parts of a node's environment that a test harness may
// substitute: its clock, its datagrams, its TCP connections and its file writes. The zero Platform is
// production, and cmd/volease links no other implementation.
package platform

import (
	"context"
	"net"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Platform is a node's environment. A nil field selects the production behaviour.
type Platform struct {
	// Clock replaces the clock of the node's role. A clock whose rate differs from the
	// system's should implement transport.SleepScaler.
	Clock clock.Clock
	// ReadWallClock replaces time.Now for an acceptor's floor of fencing tokens.
	ReadWallClock func() time.Time
	// Filter intercepts every datagram.
	Filter transport.Filter
	// DialContext opens the node's outgoing TCP connections.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// RunWrite wraps each write to an acceptor's state directory after its start.
	RunWrite func(write func() error) error
}
