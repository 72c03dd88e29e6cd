package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runOnAdminHost runs script with the guide's variables, in the working directory.
func runOnAdminHost(t *testing.T, script string) string {
	t.Helper()
	variables := regexp.MustCompile("(?s)```bash\n(acceptors=.*?)```").FindStringSubmatch(readProjectFile(t, "docs/guides/kubernetes.md"))[1]
	command := exec.Command("bash", "-ec", variables+script)
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(testenv.BuildBinary(t, "cmd/volease"))+":"+os.Getenv("PATH"))
	return testenv.RunCommand(t, testTimeout, command)
}

// storageDaemon is a standby for one volume on the agent of its node.
type storageDaemon struct {
	client  voleasev1.AgentServiceClient
	leaseID uint64
}

func startStorageDaemon(t *testing.T, on node, volume string) storageDaemon {
	t.Helper()
	client := agent.NewUnixClient(on.directory + "/run/volease/agent.sock")
	response, err := client.Acquire(t.Context(), &voleasev1.AcquireRequest{VolumeIds: []string{volume}, Standby: true})
	requireNoError(t, err)
	request := &voleasev1.KeepAliveRequest{LeaseIds: []uint64{response.Leases[0].LeaseId}, Wait: true}
	go func() {
		for err := error(nil); err == nil && response.Leases[0].State != voleasev1.State_STATE_ENDED; {
			response, err = client.KeepAlive(t.Context(), request)
		}
	}()
	return storageDaemon{client, request.LeaseIds[0]}
}

func (d storageDaemon) getLease(t *testing.T) *voleasev1.Lease {
	t.Helper()
	response, err := d.client.KeepAlive(t.Context(), &voleasev1.KeepAliveRequest{LeaseIds: []uint64{d.leaseID}})
	requireNoError(t, err)
	return response.Leases[0]
}

func (d storageDaemon) waitForGrant(t *testing.T) (token uint64) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the lease is held", func() bool { return d.getLease(t).State == voleasev1.State_STATE_HELD })
	return d.getLease(t).Token
}

func writeTopology(t *testing.T) (acceptorNodes []node) {
	t.Helper()
	topology := "schema: 1\ntiming: {lease_duration: 2s}\nacceptors:\n"
	for i := 1; i <= 6; i++ {
		added := node{fmt.Sprint("a", i), fmt.Sprintf("127.0.%d.1", i), t.TempDir()}
		topology += fmt.Sprintf("  - {name: %s, address: '%s:7400', location: p0/r%d}\n", added.name, added.ip, i)
		acceptorNodes = append(acceptorNodes, added)
	}
	requireNoError(t, os.WriteFile("topology.yaml", []byte(topology), 0o644))
	return acceptorNodes
}

func TestDeploymentRestartAndKeyUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole deployment for 15 s")
	}
	for _, path := range []string{"docs/guides/kubernetes.md", "deploy/Containerfile", "deploy/kubernetes/acceptor.yaml", "deploy/kubernetes/agent.yaml", "deploy/kubernetes/controller.yaml"} {
		readProjectFile(t, path) // The cache of "go test" does not see the reads of the child process.
	}
	testenv.RunInNamespace(t, func() {
		t.Chdir(t.TempDir())
		acceptorNodes := writeTopology(t)
		generation := regexp.MustCompile("(?s)```sh\n(volease cluster init.*?\n)(.*?)```").FindStringSubmatch(readProjectFile(t, "docs/guides/kubernetes.md"))
		runOnAdminHost(t, generation[1]+generation[2])

		var pods []*pod
		for _, on := range acceptorNodes {
			pods = append(pods, startPod(t, "acceptor", on))
		}
		pods = append(pods, startPod(t, "controller", node{"c1", "127.0.7.1", t.TempDir()}))
		testenv.WaitUntil(t, testTimeout, "an acceptor is live", pods[0].isLive)
		if pods[0].isReady() {
			t.Error("an acceptor is ready before cluster start")
		}
		runOnAdminHost(t, "volease cluster start")
		first := startPod(t, "agent", node{"s1", "127.0.1.2", testenv.CreateShortDirectory(t)})
		second := startPod(t, "agent", node{"s2", "127.0.2.2", testenv.CreateShortDirectory(t)})
		pods = append(pods, first, second)
		for _, p := range pods {
			p.waitUntilReady(t)
		}

		volume := strings.TrimSpace(runOnAdminHost(t, "volease volume create vol-0a1b2c --replica p0/r1 --replica p0/r2 2>/dev/null"))
		primary := startStorageDaemon(t, first.node, volume)
		token, standby := primary.waitForGrant(t), startStorageDaemon(t, second.node, volume)

		runOnAdminHost(t, "volease key add\n"+generation[2])
		for _, p := range pods {
			p.projectObjects(t)
		}

		// Without a controller, only the node's state directory lets the new pod vote.
		pods[len(acceptorNodes)].terminate(t)
		runOnAdminHost(t, "volease ok-to-stop --wait 50s a1")
		pods[0].terminate(t)
		startPod(t, "acceptor", acceptorNodes[0]).waitUntilReady(t)
		testenv.WaitUntil(t, testTimeout, "all acceptors have the new key", func() bool {
			return strings.Count(runOnAdminHost(t, "volease status"), "1*,2") == len(acceptorNodes)
		})
		if lease := primary.getLease(t); lease.Token != token {
			t.Fatalf("lease = {%v}, expected the token %d", lease, token)
		}

		testenv.RunCommand(t, testTimeout, first.buildCommand(t, "drain"))
		if first.isReady() || standby.waitForGrant(t) <= token {
			t.Errorf("after the drain, isReady = %t and the standby has {%v}, expected false and a token above %d", first.isReady(), standby.getLease(t), token)
		}
		first.terminate(t)
		startPod(t, "agent", first.node).waitUntilReady(t)
	})
}
