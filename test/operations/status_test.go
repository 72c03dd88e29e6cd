package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Two acceptors of p0 restart while p1 and p2 are down. They become ready only in the cells that lie within p0, which then depend on them.
func TestStatusCountsVotesPerCell(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		directory := t.TempDir()
		topology := "schema: 1\ntiming: {lease_duration: 3s}\nacceptors:\n"
		for index := range 15 {
			topology += fmt.Sprintf("  - {name: a%d, address: \"127.0.1.%d:7400\", location: z/p%d/r%d}\n", index, index+1, index/5, index%5)
		}
		topologyFile := filepath.Join(t.TempDir(), "topology.yaml")
		requireNoError(t, os.WriteFile(topologyFile, []byte(topology), 0o600))
		start := func(arguments ...string) *testenv.Process {
			command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), arguments...)
			command.Dir, command.Env = directory, append(os.Environ(), "VOLEASE_CONFIG="+bootstrap.AdminFile)
			return testenv.StartProcess(t, command)
		}
		startAcceptor := func(index int) *testenv.Process {
			name := fmt.Sprint("a", index)
			return start("acceptor", "--config", bootstrap.FormatAcceptorFile(name), "--state-directory", name, "--keyring-file", "keyring.yaml")
		}
		testenv.RunCommand(t, testTimeout, exec.Command(testenv.BuildBinary(t, "cmd/volease"), "cluster", "init", topologyFile, "--dir", directory))
		var acceptors []*testenv.Process
		for index := range 15 {
			acceptors = append(acceptors, startAcceptor(index))
		}
		requireResult(t, start("cluster", "start"), 0)
		requireResult(t, start("status", "--wait", "50s"), 0)
		for _, acceptor := range slices.Concat(acceptors[:2], acceptors[5:]) {
			acceptor.Kill()
		}
		for index := range 2 {
			startAcceptor(index)
		}
		volume := strings.TrimSpace(requireResult(t, start("volume", "create", "vol-1", "--replica", "z/p0/r0"), 0))
		var explanation struct {
			Cell    placement.CellID
			Members []diagnosis.Member
		}
		testenv.WaitUntil(t, testTimeout, "all members of the cell vote", func() bool {
			requireNoError(t, json.Unmarshal([]byte(requireResult(t, start("explain", volume, "--json"), 3)), &explanation))
			return !slices.ContainsFunc(explanation.Members, func(member diagnosis.Member) bool { return !member.Record.CanVote })
		})
		acceptors[3].Kill()
		acceptors[4].Kill()
		requireResult(t, start("run", volume, "--config", bootstrap.ServerFile, "--", "true"), 0)

		var status struct {
			CellsWithoutMajority []placement.CellID `json:"cells_without_majority"`
		}
		requireNoError(t, json.Unmarshal([]byte(requireResult(t, start("status", "--json"), 1, "refilling")), &status))
		if slices.Contains(status.CellsWithoutMajority, explanation.Cell) {
			t.Errorf("cell %d has just granted a lease, but is among the cells without a majority %v", explanation.Cell, status.CellsWithoutMajority)
		}
	})
}

func TestOutdatedKeyIsNotBlamedOnTheCluster(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t)
	volume := startHolder(t, cluster, "server-1")
	settings, err := config.Load(cluster.GetPath(bootstrap.AdminFile))
	requireNoError(t, err)
	outdated, err := keyring.Load(settings.KeyringFile)
	requireNoError(t, err)
	outdated.PrimaryID++
	outdated.Keys[0].ID++
	path := filepath.Join(t.TempDir(), "keyring.yaml")
	requireNoError(t, outdated.Save(path))
	for _, arguments := range [][]string{{"status"}, {"explain", volume}, {"ok-to-stop", "acceptor-0"}} {
		output := requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, append(arguments, "--keyring-file", path)...), 1, "reject the key", path)
		if strings.Contains(output, "majority") {
			t.Errorf("%s reports on majorities that it cannot see:\n%s", arguments[0], output)
		}
	}
}

func TestStatusDoesNotClaimThatEveryVolumeHasAPrimary(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	const limitation = "not checked"
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0, limitation)
	acceptors[0].waitForResponse(t, "/", http.StatusOK, limitation)
}

// The package's limit must only raise the host's.
func TestInstallationKeepsLargerSocketBufferLimit(t *testing.T) {
	testenv.RequireProgram(t, "systemd-analyze")
	testenv.RunInNamespace(t, func() {
		const script = `set -e
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /proc/sys/net/core
mkdir -p /run/systemd/system /run/sysctl.d /run/bin
cp deploy/sysctl.conf /run/sysctl.d/zz-volease.conf
ln -s /bin/true /run/bin/systemctl
ln -s /bin/true /run/bin/systemd-sysusers
echo 9999999 >/proc/sys/net/core/rmem_max
echo 212992 >/proc/sys/net/core/wmem_max
PATH=/run/bin:$PATH sh deploy/debian/postinst configure
cat /proc/sys/net/core/rmem_max /proc/sys/net/core/wmem_max`
		command := exec.Command("sh", "-c", script)
		command.Dir = testenv.FindModuleRoot(t)
		if output := testenv.RunCommand(t, time.Minute, command); output != "9999999\n4194304\n" {
			t.Errorf("rmem_max and wmem_max are %q, expected the first unchanged and the second raised", output)
		}
	})
}
