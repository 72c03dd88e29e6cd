// Package agent serves the API of api/volease/v1 on top of one volease.Client.
//
// It extends P2 across the process boundary:
//   - Every deadline given to a client passes, on the client's own clocks, before the lease's
//     deadline does. A dead or paused agent therefore cannot extend a client's term.
//     With fast failover, that is where a suspension would begin. The deadline of a lease in a
//     session is the earlier of its own and the session's, and holds only within one epoch.
//   - The leases of a session whose heartbeats stop are released after the session's deadline.
//   - The agent releases a lease only after its client has confirmed its stop, or after the
//     last deadline given to that client has passed. This also applies to Drain and Shutdown.
//   - A lease that no request names for its keep-alive timeout is released.
//   - A standby whose client is gone is suspended: it stops competing, a lease that was never
//     reported to it is released, and the next request that names it resumes it.
//   - A lease ID is random and covers one acquisition, so no other client inherits a lease.
//   - With sole_writer, the exit of the client's process confirms its stop, and its restarted
//     process may take the lease over under a new ID.
//
// The caller owns the volease.Client, does not acquire leases on it directly, and closes it
// after Agent.Close.
package agent
