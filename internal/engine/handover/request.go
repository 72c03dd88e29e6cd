package handover

import (
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The defaults of Job.
const (
	DefaultRate    = 2000
	DefaultTimeout = 30 * time.Second
)

// Goal is the condition that a Request is to establish.
type Goal uint8

// The values of Goal.
const (
	GoalTransfer   Goal = iota // Server holds the lease or, if that is empty, another server than now
	GoalEvict                  // Server does not hold the lease
	GoalRebalance              // the holder's rank is at most Rank, which is that of the standby Server
	GoalRemoveCopy             // Server is not in the volume's replica set
	GoalDrain                  // this process has handed its term over; Server is empty
	GoalDeleted                // the volume is deleted; one lookup decides, and no holder is asked
)

// Request asks for one change of one volume.
type Request struct {
	Volume placement.VolumeRef
	Server string
	Goal   Goal
	Rank   uint8
}

// isSatisfiedBy reports whether the holder in answer needs no request.
func (r *Request) isSatisfiedBy(answer lookup.Answer) bool {
	switch r.Goal {
	case GoalTransfer:
		return answer.Holder == r.Server
	case GoalEvict:
		return answer.Holder != r.Server
	case GoalRebalance:
		return answer.Holder == r.Server || answer.Description.Rank <= r.Rank
	default:
		return false
	}
}

func (r *Request) getAction() wire.Flags {
	if r.Goal == GoalRemoveCopy {
		return wire.FlagRemoveCopy
	}
	return wire.FlagHandOver
}

// getTarget returns the server that the holder is told, or "" for its first standby.
func (r *Request) getTarget() string {
	if r.Goal == GoalEvict {
		return ""
	}
	return r.Server
}

// Outcome is how a Request has ended. Its values are part of the commands' output.
type Outcome string

// The first five values of Outcome are successes.
const (
	OutcomeMoved          Outcome = "moved"
	OutcomeRemoved        Outcome = "removed"
	OutcomeUnchanged      Outcome = "unchanged"       // the goal held already
	OutcomePlanned        Outcome = "planned"         // a dry run would have asked the holder
	OutcomeDeleted        Outcome = "deleted"         // the volume is deleted, so it needs no primary
	OutcomeNoPrimary      Outcome = "no_primary"      // no lookup has shown a holder to ask
	OutcomeNotOptedIn     Outcome = "not_opted_in"    // the holder's program does not accept the request
	OutcomeNoStandby      Outcome = "no_standby"      // the holder keeps the lease, because no such standby has confirmed
	OutcomeRefused        Outcome = "refused"         // the holder's application has failed, or has kept the lease
	OutcomeOtherSuccessor Outcome = "other_successor" // the term has ended, but the next holder is not the expected one
	OutcomeNoSuccessor    Outcome = "no_successor"    // the term has ended, and no lookup has shown the next
	OutcomeTimeout        Outcome = "timeout"         // the holder has not finished, and may still do so
)

// IsSuccess reports whether the goal has been observed, or has been planned in a dry run.
func (o Outcome) IsSuccess() bool {
	return o == OutcomeMoved || o == OutcomeRemoved || o == OutcomeUnchanged || o == OutcomePlanned || o == OutcomeDeleted
}

// Result is the end of a Request.
type Result struct {
	Request
	Outcome Outcome
	// Holder is the server that held the lease first. Successor is the one that was observed after it, or planned.
	Holder, Successor string
	// Token is that of the latest observed term.
	Token uint64
	// ErrorText comes from the holder's application.
	ErrorText string
}

// Job is a list of requests that share a rate.
type Job struct {
	// Requests should be in the order of SortRequests.
	Requests []Request
	// Rate bounds the requests per second that reach holders.
	Rate int
	// Timeout ends a running request once that long has passed since its start and since the job's latest success.
	Timeout  time.Duration
	IsDryRun bool
	// OnResult is called once per request, and then OnDone once. Neither may call the engine.
	OnResult func(Result)
	OnDone   func()
}

// NewDrain returns a job, without its callbacks, that hands over this process's terms of volumes. Only the successors pace it.
func NewDrain(volumes []placement.VolumeRef, timeout time.Duration) Job {
	job := Job{Requests: BuildRequests(volumes, GoalDrain, ""), Rate: math.MaxInt, Timeout: timeout}
	SortRequests(job.Requests)
	return job
}

// BuildRequests returns one request per volume.
func BuildRequests(volumes []placement.VolumeRef, goal Goal, server string) []Request {
	requests := make([]Request, len(volumes))
	for index, volume := range volumes {
		requests[index] = Request{Volume: volume, Goal: goal, Server: server}
	}
	return requests
}
