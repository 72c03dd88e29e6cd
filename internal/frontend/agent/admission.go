package agent

import (
	"context"
	"runtime"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// admissionsPerRound is the number of calls that one interceptor admits per round of the scheduler's run queue.
const admissionsPerRound = 16

// newAdmissionInterceptor keeps a flood of calls out of the run queue, in which it would delay the event loop, its beacons and
// every Heartbeat. A call takes a slot, and passes through the queue once. The longer that is, the fewer calls begin, and the
// others wait parked, in order. No slot is held during I/O or a wait, so no client can keep one.
func newAdmissionInterceptor() connect.UnaryInterceptorFunc {
	slots := make(chan struct{}, admissionsPerRound)
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if request.Spec().Procedure != voleasev1.AgentServiceHeartbeatProcedure {
				slots <- struct{}{}
				runtime.Gosched()
				<-slots
			}
			return next(ctx, request)
		}
	}
}
