//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// handoverLimit is far below the keep-alive timeout, for which an absent client would delay it.
const handoverLimit = 2 * time.Second

func TestAbsentClient(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"killed while waiting":    testClientKilledWhileWaiting,
		"killed between requests": testClientKilledBetweenRequests,
		"request cancelled":       testCancelledKeepAlive,
		"hung after a wait":       testUnreportedGrant,
		"one process per request": testPollingWithCurl,
	})
}

// contest is a volume that a Go client holds, and an agent that is about to become its standby.
type contest struct {
	*agentProcess
	volume string
	lease  *volease.Lease
}

func (c *cluster) startContest(t *testing.T) contest {
	volume := c.createVolume(t)
	return contest{c.startAgent(t, "agent"), volume, c.startStandby(t, "holder", volume)().lease}
}

func (c contest) waitForRegistration(t *testing.T, isRegistered bool) {
	testenv.WaitUntil(t, handoverLimit, fmt.Sprint("HasStandby is ", isRegistered), func() bool { return c.lease.HasStandby() == isRegistered })
}

// repeatWithCurl sends requests on one connection: one at once, and then at the given rate.
func (c contest) repeatWithCurl(t *testing.T, rate, body string) *testenv.Process {
	curl := buildCurlCommand(t, c.socket, "KeepAlive?[1-100]", body)
	return testenv.StartProcess(t, exec.Command(curl.Path, append(curl.Args[1:], "--rate", rate)...))
}

// waitForSecondResponse waits until the connection has carried several requests. A client that is killed
// right after its first response looks like one that opens a connection for each request.
func waitForSecondResponse(t *testing.T, client *testenv.Process) {
	testenv.WaitUntil(t, testTimeout, "the client has two responses", func() bool { return strings.Count(client.GetOutput(), "STATE_STANDBY") >= 2 })
}

func testClientKilledWhileWaiting(t *testing.T, c *cluster) {
	a := c.startContest(t)
	body := fmt.Sprintf(`{"leaseIds": ["%d"], "wait": true}`, a.acquireLease(t, a.volume, true).LeaseId)
	client := a.repeatWithCurl(t, "100/s", body)
	waitForSecondResponse(t, client)
	a.waitForRegistration(t, true)
	client.Kill()
	a.waitForRegistration(t, false)
	// The restarted client does not have to wait for the keep-alive timeout either.
	testenv.WaitUntil(t, handoverLimit, "the volume can be claimed", func() bool { return a.acquireLease(t, a.volume, true).State == stateStandby })
}

func testClientKilledBetweenRequests(t *testing.T, c *cluster) {
	a := c.startContest(t)
	client := a.repeatWithCurl(t, "2/s", fmt.Sprintf(`{"leaseIds": ["%d"]}`, a.acquireLease(t, a.volume, true).LeaseId))
	waitForSecondResponse(t, client)
	a.waitForRegistration(t, true)
	client.Kill()
	a.waitForRegistration(t, false)
}

func testCancelledKeepAlive(t *testing.T, c *cluster) {
	a := c.startContest(t)
	standby := a.acquireLease(t, a.volume, true)
	a.waitForRegistration(t, true)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Second, cancel)
	if _, err := a.KeepAlive(ctx, &voleasev1.KeepAliveRequest{LeaseIds: []uint64{standby.LeaseId}, Wait: true}); err == nil {
		t.Fatal("KeepAlive returned before its cancellation")
	}
	a.waitForRegistration(t, false)
	// The lease ID stays valid, and the next request resumes the standby.
	requireNoError(t, a.lease.Release(newContext(t)))
	_, next := a.keepAliveWhile(t, standby, stateStandby)
	expectLease(t, next, stateHeld, 0)
}

func testUnreportedGrant(t *testing.T, c *cluster) {
	requireTimedPromise(t, func() func() error {
		a := c.startContest(t)
		standby, waitForGrant := a.acquireLease(t, a.volume, true), c.startStandby(t, "live", a.volume)
		expectLease(t, a.sendKeepAlive(t, standby), stateStandby, 0)
		return func() error {
			start := time.Now()
			if err := a.lease.Transfer(newContext(t), "agent"); err != nil {
				return err
			}
			waitForGrant()
			if delay := time.Since(start); delay > handoverLimit {
				return fmt.Errorf("the live standby won after %v, expected at most %v", delay, handoverLimit)
			}
			a.WaitForOutput("suspended the standbys", testTimeout)
			expectLease(t, a.sendKeepAlive(t, standby), stateStandby, 0)
			return nil
		}
	})
}

// Neither the end of a process that sent one request, nor a long polling interval, is a departure.
func testPollingWithCurl(t *testing.T, c *cluster) {
	a := c.startContest(t)
	output := testenv.RunCommand(t, testTimeout, buildCurlCommand(t, a.socket, "Acquire", fmt.Sprintf(`{"volumeIds": [%q], "standby": true}`, a.volume)))
	_, rest, _ := strings.Cut(output, `"leaseId":`)
	leaseID, _, _ := strings.Cut(rest, ",")
	a.waitForRegistration(t, true)
	requireNoError(t, a.lease.Release(newContext(t)))
	c.waitForHolder(t, a.volume, "agent")
	time.Sleep(handoverLimit)
	expectSubstrings(t, testenv.RunCommand(t, testTimeout, buildCurlCommand(t, a.socket, "KeepAlive", `{"leaseIds": [`+leaseID+`]}`)), "STATE_HELD")
}
