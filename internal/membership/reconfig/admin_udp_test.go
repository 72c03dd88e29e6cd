package reconfig_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// tcpOnlyEnvironment is an admin host whose UDP probes all fail.
type tcpOnlyEnvironment struct{ reconfig.Environment }

func (e tcpOnlyEnvironment) QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]reconfig.Report, error) {
	reports, err := e.Environment.QueryAcceptors(acceptors)
	for member, report := range reports {
		report.IsUDPUnreachable = true
		reports[member] = report
	}
	return reports, err
}

func failUDPProbes(run procedure) procedure {
	return func(environment reconfig.Environment) (reconfig.Result, error) {
		return run(tcpOnlyEnvironment{environment})
	}
}

func TestVersionWithoutCellChangeNeedsNoUDP(t *testing.T) {
	for name, run := range map[string]procedure{"deny": denyServer, "recommit": recommitMap} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			change := c.startChange("ABFGH", reconfig.Request{})
			change.waitForBarrier()
			change.isKilled = true
			requireError(t, change.waitForExit(), errKilled)
			if result := c.runToSuccess(failUDPProbes(run)); !hasJointCell(result.Map) || len(result.Lagging) > 0 {
				t.Errorf("joint cell: %t, lagging acceptors: %v, expected true and none", hasJointCell(result.Map), result.Lagging)
			}
		})
	}
}

func TestDenyWithoutUDPWithholdsUnstartedChange(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.commitUnstartedChange("ABFGH")
	deny := c.startCommand(failUDPProbes(denyServer))
	c.world.RunFor(settleTime)
	if isPushed := hasJointCell(c.selectAcceptors("A")[0].catchUp.GetMap()); deny.isDone || isPushed {
		t.Errorf("command ended: %t (%v), joint version pushed: %t, expected neither", deny.isDone, deny.err, isPushed)
	}
}
