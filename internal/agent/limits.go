package agent

import "time"

// Size limits. docs/agent.md lists them.
const (
	maxBatchSize = 20_000
	// maxMessageBytes admits maxBatchSize volume IDs of the maximum length.
	maxMessageBytes = 20 << 20
	maxHeaderBytes  = 16 << 10
	// maxLeaseCount includes standbys, and ended leases that no client was told about yet.
	maxLeaseCount = 200_000
	// maxLookupCount bounds the volumes in all running Lookup and Watch calls.
	maxLookupCount     = 500_000
	maxConnectionCount = 8192
	// maxConcurrentProbes bounds the goroutines of one Transfer or Drain call. A dead standby takes
	// 300 ms per lease, so this asks maxBatchSize of them within releaseTimeout.
	maxConcurrentProbes = 4096
)

const (
	minKeepAliveTimeout = time.Second
	// maxKeepAliveTimeout, which is also the default, moves a hung client's volumes within
	// the 15 s that P4 allows for a crashed holder.
	maxKeepAliveTimeout = 10 * time.Second
	// minKeepAliveDelay bounds the request rate of a waiting client near a deadline.
	minKeepAliveDelay = 5 * time.Millisecond
	// reconnectTimeout is the time in which a client can replace a cancelled request or a
	// closed connection without a suspension of its standbys.
	reconnectTimeout = 100 * time.Millisecond
	// unreportedGrantTimeout is how long a grant is kept for a client that waits for grants but
	// has no request running. Another standby then still wins within the 1 s of P5.
	unreportedGrantTimeout = 500 * time.Millisecond
	// minSweepInterval bounds the CPU time spent on scanning for timeouts.
	minSweepInterval = 100 * time.Millisecond
	// releaseTimeout bounds the wait for a cell's acknowledgement of a release or a transfer,
	// and for the standbys' confirmations before a drain.
	releaseTimeout = 2 * time.Second
	// flushTimeout bounds the wait for running requests at the end of a shutdown.
	flushTimeout = 200 * time.Millisecond
	// ioTimeout bounds reading a request's header, and writing one Watch message.
	ioTimeout = 5 * time.Second
)
