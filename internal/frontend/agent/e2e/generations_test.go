package e2e

import (
	"testing"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (a *agentProcess) acquireAsReplica(t testing.TB, volume string, replica *voleasev1.Replica) *voleasev1.Lease {
	t.Helper()
	response, err := a.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: []string{volume}, Standby: true, Replicas: []*voleasev1.Replica{replica}})
	requireNoError(t, err)
	return response.Leases[0]
}

// waitForQuestion returns the first question of a standby that differs from previous.
func (a *agentProcess) waitForQuestion(t testing.TB, lease *voleasev1.Lease, previous uint64) uint64 {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the agent asks for the peer's generation", func() bool {
		lease = a.sendKeepAlive(t, lease)
		expectLease(t, lease, stateStandby, 0)
		return lease.PeerQuestion != 0 && lease.PeerQuestion != previous
	})
	return lease.PeerQuestion
}

func (a *agentProcess) waitForDecision(t testing.TB, lease *voleasev1.Lease) *voleasev1.Lease {
	t.Helper()
	if lease.State == stateStandby {
		_, lease = a.keepAliveWhile(t, lease, stateStandby)
	}
	return lease
}

func TestGenerations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a := c.startAgent(t, "a")
	b := c.startAgent(t, "b")
	volume := c.createVolume(t)
	lease := a.acquireAsReplica(t, volume, &voleasev1.Replica{})
	ids := []uint64{lease.LeaseId}
	answerQuestion := func(question uint64) {
		_, err := a.AnswerPeerQuestion(newContext(t), &voleasev1.AnswerPeerQuestionRequest{
			LeaseIds: ids, PeerQuestions: []uint64{question}, Generations: []*voleasev1.Generation{{}},
		})
		requireNoError(t, err)
	}
	outdated := a.waitForQuestion(t, lease, 0)
	unanswered := a.waitForQuestion(t, lease, outdated)
	answerQuestion(outdated)
	answerQuestion(a.waitForQuestion(t, lease, unanswered))
	lease = a.waitForDecision(t, lease)
	expectLease(t, lease, stateHeld, 0)

	next := &voleasev1.Generation{Token: lease.Token + 1, Sequence: 1}
	publication := &voleasev1.PublishGenerationRequest{LeaseIds: ids, Generations: []*voleasev1.Generation{next}}
	_, err := a.PublishGeneration(newContext(t), publication)
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Fatalf("a generation with another token returned %v, expected invalid_argument", err)
	}
	next.Token = lease.Token
	response, err := a.PublishGeneration(newContext(t), publication)
	if err != nil || !response.Leases[0].GenerationPublished {
		t.Fatalf("PublishGeneration returned {%v} and %v, expected generation_published", response, err)
	}

	a.Kill()
	expectLease(t, b.waitForDecision(t, b.acquireAsReplica(t, volume, &voleasev1.Replica{})), stateEnded, voleasev1.Reason_REASON_STALE)
	expectLease(t, b.waitForDecision(t, b.acquireAsReplica(t, volume, &voleasev1.Replica{Force: true})), stateHeld, 0)

	for _, request := range []*voleasev1.AcquireRequest{
		{VolumeIds: []string{volume}, Replicas: []*voleasev1.Replica{{}}},
		{VolumeIds: []string{volume}, Replicas: []*voleasev1.Replica{{}, {}}, Standby: true},
	} {
		_, err := b.Acquire(newContext(t), request)
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("Acquire of {%v} returned %v, expected invalid_argument", request, err)
		}
	}
}
