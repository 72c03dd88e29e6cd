package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// answerQuestion answers the open question of lease for each key of answers.
func (a *agentProcess) answerQuestion(t testing.TB, lease *voleasev1.Lease, question uint64, answers map[string]*voleasev1.Generation) {
	t.Helper()
	request := &voleasev1.AnswerPeerQuestionRequest{}
	for copyID, generation := range answers {
		request.LeaseIds = append(request.LeaseIds, lease.LeaseId)
		request.PeerQuestions = append(request.PeerQuestions, question)
		request.CopyIds = append(request.CopyIds, copyID)
		request.Generations = append(request.Generations, generation)
	}
	_, err := a.AnswerPeerQuestion(newContext(t), request)
	requireNoError(t, err)
}

func (a *agentProcess) answerUntilDecided(t testing.TB, lease *voleasev1.Lease, answers map[string]*voleasev1.Generation) *voleasev1.Lease {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the standby is granted or ends", func() bool {
		if lease = a.sendKeepAlive(t, lease); lease.PeerQuestion != 0 {
			a.answerQuestion(t, lease, lease.PeerQuestion, answers)
		}
		return lease.State != stateStandby
	})
	return lease
}

func TestPeerQuestionNeedsEveryCopyOfSet(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a := c.startAgent(t, "a")
	lease := a.acquireAsReplica(t, c.createVolume(t), &voleasev1.Replica{OtherCopyIds: []string{"b", "c"}})
	question := a.waitForQuestion(t, lease, 0)
	a.answerQuestion(t, lease, question, map[string]*voleasev1.Generation{"b": {}, "replaced": {}, "": {}})
	a.waitForQuestion(t, lease, question)
	lease = a.answerUntilDecided(t, lease, map[string]*voleasev1.Generation{"b": {Token: 1, Sequence: 1}, "c": {}})
	if lease.State != stateEnded || lease.Token != 0 {
		t.Errorf("the lease is {%v} after an answer with a higher generation, expected its end without a grant", lease)
	}
}

func TestUpdatedStandbySurvivesPublicationAndTakesOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a, b := c.startAgent(t, "a"), c.startAgent(t, "b")
	volume := c.createVolume(t)
	held := a.acquireAsReplica(t, volume, &voleasev1.Replica{OtherCopyIds: []string{"b", "c"}})
	held = a.answerUntilDecided(t, held, map[string]*voleasev1.Generation{"b": {}, "c": {}})
	expectLease(t, held, stateHeld, 0)
	standby := b.acquireAsReplica(t, volume, &voleasev1.Replica{OtherCopyIds: []string{"a", "c"}})
	testenv.WaitUntil(t, testTimeout, "the holder knows the standby", func() bool {
		a.sendKeepAlive(t, held)
		b.sendKeepAlive(t, standby)
		listing, err := a.ListLeases(newContext(t), &voleasev1.ListLeasesRequest{})
		return err == nil && listing.Leases[0].HasStandby
	})

	next := &voleasev1.Generation{Token: held.Token, Sequence: 1}
	updateReplica := func(agent *agentProcess, lease *voleasev1.Lease, replica *voleasev1.Replica) (bool, error) {
		response, err := agent.UpdateReplica(newContext(t), &voleasev1.UpdateReplicaRequest{LeaseIds: []uint64{lease.LeaseId}, Replicas: []*voleasev1.Replica{replica}})
		return err == nil && response.Leases[0].ReplicaUpdated, err
	}
	if isUpdated, err := updateReplica(b, standby, &voleasev1.Replica{Generation: next, OtherCopyIds: []string{"a"}}); !isUpdated {
		t.Fatalf("the standby was not updated; error: %v", err)
	}
	if isUpdated, err := updateReplica(a, held, &voleasev1.Replica{Generation: next}); isUpdated || err != nil {
		t.Errorf("UpdateReplica of a held lease returned %t and %v, expected no effect", isUpdated, err)
	}
	for _, invalid := range []*voleasev1.Replica{
		{}, {Generation: next, Force: true}, {Generation: next, SoleCopy: true, OtherCopyIds: []string{"a"}},
		{Generation: next, OtherCopyIds: []string{""}}, {Generation: next, OtherCopyIds: strings.Split("123456789", "")},
	} {
		if _, err := updateReplica(b, standby, invalid); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("UpdateReplica with {%v} returned %v, expected invalid_argument", invalid, err)
		}
	}

	response, err := a.PublishGeneration(newContext(t), &voleasev1.PublishGenerationRequest{LeaseIds: []uint64{held.LeaseId}, Generations: []*voleasev1.Generation{next}})
	if err != nil || !response.Leases[0].GenerationPublished {
		t.Fatalf("PublishGeneration returned {%v} and %v, expected generation_published", response, err)
	}
	a.Kill()
	expectLease(t, b.waitForDecision(t, standby), stateHeld, 0)
}

// removeSecondaryWithoutInput advances the generation twice, and the primary's agent stops receiving in between. With usesProbe, each
// publication needs the grant of a spare volume first. It returns an error unless the secondary, which has the first, takes over.
func removeSecondaryWithoutInput(t *testing.T, usesProbe bool) error {
	t.Helper()
	c := startCluster(t, 6*time.Second)
	a, b := c.startAgent(t, "a"), c.startAgent(t, "b")
	volume, spareVolume := c.createVolume(t), c.createVolume(t)
	held := a.answerUntilDecided(t, a.acquireAsReplica(t, volume, &voleasev1.Replica{OtherCopyIds: []string{"b"}}), map[string]*voleasev1.Generation{"b": {}})
	expectLease(t, held, stateHeld, 0)
	publishGeneration := func(generation *voleasev1.Generation) bool {
		if usesProbe {
			probe := a.acquireLease(t, spareVolume, false)
			if probe.State != stateHeld {
				return false
			}
			_, err := a.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{probe.LeaseId}})
			requireNoError(t, err)
		}
		response, err := a.PublishGeneration(newContext(t), &voleasev1.PublishGenerationRequest{LeaseIds: []uint64{held.LeaseId}, Generations: []*voleasev1.Generation{generation}})
		requireNoError(t, err)
		return response.Leases[0].GenerationPublished
	}
	shared := &voleasev1.Generation{Token: held.Token, Sequence: 1}
	if !publishGeneration(shared) {
		t.Fatal("the first generation was not published")
	}
	dropUDPInput(t, a.Process, false)
	if publishGeneration(&voleasev1.Generation{Token: held.Token, Sequence: 2}) {
		t.Fatal("an agent without input has reported generation_published")
	}
	a.Kill()
	if lease := b.waitForDecision(t, b.acquireAsReplica(t, volume, &voleasev1.Replica{Generation: shared, OtherCopyIds: []string{"a"}})); lease.State != stateHeld {
		return fmt.Errorf("the secondary has every acknowledged write and got {%v}, expected a grant", lease)
	}
	return nil
}

func TestAgentThatOnlyTransmitsLeavesSecondaryCurrent(t *testing.T) {
	t.Parallel()
	t.Run("steps of the guide", func(t *testing.T) {
		t.Parallel()
		testenv.ExpectFailure(t, 1320, removeSecondaryWithoutInput(t, false))
	})
	t.Run("workaround", func(t *testing.T) {
		t.Parallel()
		requireNoError(t, removeSecondaryWithoutInput(t, true))
	})
}

func TestExplainNamesStaleCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a, b := c.startAgent(t, "a"), c.startAgent(t, "b")
	volume := c.createVolume(t)
	held := a.waitForDecision(t, a.acquireAsReplica(t, volume, &voleasev1.Replica{SoleCopy: true}))
	_, err := a.PublishGeneration(newContext(t), &voleasev1.PublishGenerationRequest{
		LeaseIds: []uint64{held.LeaseId}, Generations: []*voleasev1.Generation{{Token: held.Token, Sequence: 1}},
	})
	requireNoError(t, err)
	a.Kill()
	expectLease(t, b.waitForDecision(t, b.acquireAsReplica(t, volume, &voleasev1.Replica{})), stateEnded, voleasev1.Reason_REASON_STALE)
	var output []byte
	testenv.WaitUntil(t, testTimeout, "the records of a have expired", func() bool {
		output, _ = exec.Command(c.binary, "explain", volume, "--config", c.configFile).Output() // It exits with 3.
		return strings.Contains(string(output), "The lease is free")
	})
	expectSubstrings(t, string(output), "Refused as stale: b (generation 0.0, ")
}
