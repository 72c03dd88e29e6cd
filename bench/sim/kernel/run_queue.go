package kernel

import "time"

// minRunQueueDelay exceeds the usual lookahead, by which the times of two shards may differ.
const minRunQueueDelay = 200 * time.Microsecond

// RunQueue makes nodes on different hosts share Cores in order of their wake-ups, like the processes of a run on
// one machine. It needs Config.IsSequential.
type RunQueue struct {
	Cores  float64
	idleAt time.Duration
}

type runQueueMember struct {
	runQueue *RunQueue
	// hasCore is set from when the node is queued until it runs out of work.
	hasPriority, hasCore bool
}

// JoinRunQueue charges the node's work to queue. With hasPriority it does not wait for the others.
func (n *Node) JoinRunQueue(queue *RunQueue, hasPriority bool) {
	n.runQueueMember = runQueueMember{runQueue: queue, hasPriority: hasPriority}
}

func (q *RunQueue) addWork(now, cost time.Duration) {
	q.idleAt = max(q.idleAt, now) + time.Duration(float64(cost)/q.Cores)
}

// acquireCore reports whether the node may run now. Otherwise it is busy until its turn.
func (n *Node) acquireCore(now time.Duration) bool {
	q := n.runQueue
	if q == nil || n.hasPriority || n.hasCore || q.idleAt <= now+minRunQueueDelay {
		return true
	}
	n.hasCore, n.busyUntil = true, q.idleAt
	q.addWork(now, n.host.shard.world.config.Cost.Wake)
	return false
}

// chargeRunQueue must follow each iteration.
func (n *Node) chargeRunQueue(now time.Duration, isTimerDue bool) {
	if n.runQueue != nil {
		n.runQueue.addWork(now, n.cost)
		n.hasCore = isTimerDue || n.hasQueuedWork()
	}
}
