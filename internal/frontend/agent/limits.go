package agent

import "time"

// Size limits. agent.proto lists them.
const (
	maxBatchSize = 20_000
	// maxMessageBytes admits maxBatchSize volume IDs of the maximum length.
	maxMessageBytes = 20 << 20
	// maxLeaseIDMessageBytes admits maxBatchSize lease IDs in indented JSON.
	maxLeaseIDMessageBytes = 2 << 20
	// maxResponseBytes is below the 4 MiB that gRPC clients accept by default.
	maxResponseBytes = 4_000_000
	// maxElementCount bounds the values in all fields of a request. It is checked before decoding,
	// which can take 50 times the request's size.
	maxElementCount = 8 * maxBatchSize
	// maxRunningRequestBytes is the size of a requestQuota. The first quotaExemptBytes of a request
	// do not count, so small requests are never refused.
	maxRunningRequestBytes = 32 << 20
	quotaExemptBytes       = 16 << 10
	maxHeaderBytes         = 16 << 10
	// maxLeaseCount includes standbys. Ended leases that no client was told about yet are kept only below it.
	maxLeaseCount = 200_000
	// maxLookupCount bounds the volumes in all running Lookup and Watch calls.
	maxLookupCount     = 500_000
	maxConnectionCount = 8192
	maxSessionCount    = maxConnectionCount
	// reservedDescriptorCount is the part of RLIMIT_NOFILE that API connections leave unused.
	reservedDescriptorCount = 256
	// maxStreamCount admits one waiting KeepAlive per lease, and other calls, on one HTTP/2 connection.
	maxStreamCount = maxLeaseCount + 50_000
	// maxConcurrentProbes bounds the goroutines of one Transfer or Drain call. A dead standby takes
	// 300 ms per lease, so this asks maxBatchSize of them within 2 s.
	maxConcurrentProbes = 4096
)

const (
	minKeepAliveTimeout = time.Second
	// maxKeepAliveTimeout, which is also the default, moves a hung client's volumes within
	// the 15 s that P4 allows for a crashed holder.
	maxKeepAliveTimeout = 10 * time.Second
	// minKeepAliveDelay bounds the request rate of a waiting client near a deadline.
	minKeepAliveDelay = 5 * time.Millisecond
	// resumptionPollInterval is how often a waiting KeepAlive checks whether a suspended lease has resumed.
	resumptionPollInterval = 10 * time.Millisecond
	// minRepeatDelay is the time after which a waiting KeepAlive first repeats a change.
	minRepeatDelay = 200 * time.Millisecond
	// If grants arrive faster than a client's KeepAlive calls, the response waits for further ones, because each
	// costs the CPU time of its whole batch. The wait is the lesser of grantDelayPerStandby for each standby left
	// in the call, and grantDelayPerClaim for each claim in the table: at most 400 ms.
	grantDelayPerStandby = 50 * time.Microsecond
	grantDelayPerClaim   = 2 * time.Microsecond
	// reconnectTimeout is the time in which a client can replace a cancelled request or a
	// closed connection without a suspension of its standbys.
	reconnectTimeout = 100 * time.Millisecond
	// unreportedGrantTimeout is how long a grant is kept for a client that waits for grants but
	// has no request running. Another standby then still wins within the 1 s of P5.
	unreportedGrantTimeout = 500 * time.Millisecond
	// minSweepInterval bounds the CPU time spent on scanning for timeouts.
	minSweepInterval = 100 * time.Millisecond
	// minStallDuration is the least delay of a sweep that counts as a stall of the agent.
	minStallDuration = minKeepAliveTimeout / 3
	// maxSessionSweepDelay is the longest delay of a sweep of the sessions that shows no overload. A request waits for
	// the scheduler several times, so it is a small part of the shortest session timeout.
	maxSessionSweepDelay = 20 * time.Millisecond
	// heartbeatStepCount is the number of times that a Heartbeat response and the next request can wait for the scheduler.
	heartbeatStepCount = 6
	// queueDelayPerCall is the time for which a call can hold up the next on a saturated connection.
	queueDelayPerCall = 250 * time.Microsecond
	// releaseTimeout bounds the wait for a cell's acknowledgement of a release or a transfer.
	releaseTimeout = 2 * time.Second
	// ShutdownTimeout is how long after the start of a shutdown the agent may wait for clients and releases.
	ShutdownTimeout = maxKeepAliveTimeout + releaseTimeout
	// ExitTimeout is when the process exits with an unfinished shutdown, whose CPU time grows with the leases. The manual promises 13 s.
	ExitTimeout = ShutdownTimeout + 500*time.Millisecond
	// A drain repeats its lookups at intervals that grow with the time since its last progress.
	minDrainPollInterval = 10 * time.Millisecond
	maxDrainPollInterval = 500 * time.Millisecond
	// flushTimeout bounds the wait for running requests at the end of a shutdown.
	flushTimeout = 200 * time.Millisecond
	// minEvictionAge is the time in which a client can send its first or next request before the
	// connection limit closes its connection.
	minEvictionAge = 100 * time.Millisecond
	// bodyTimeout bounds reading a request's body beyond quotaExemptBytes.
	bodyTimeout = 30 * time.Second
	// ioTimeout bounds reading a request's header, and writing one Watch message.
	ioTimeout = 5 * time.Second
)
