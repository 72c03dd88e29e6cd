package operations

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestInstallationKeepsGatewayEntriesThroughLossOfCarrier(t *testing.T) {
	testenv.RequireProgram(t, "systemd-analyze")
	testenv.RunInNamespace(t, func() {
		const script = `set -e
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /proc/sys/net/core
mkdir -p /run/systemd/system /run/sysctl.d /run/bin
cp deploy/sysctl.conf /run/sysctl.d/zz-volease.conf
ln -s /bin/true /run/bin/systemctl
ln -s /bin/true /run/bin/systemd-sysusers
PATH=/run/bin:$PATH sh deploy/debian/postinst configure
ip link add server up type veth peer name switch
ip link set switch up
until ip link show server | grep -q 'state UP'; do sleep 0.05; done
ip neighbour add 192.0.2.1 lladdr 02:00:00:00:00:01 dev server nud stale
ip neighbour add 2001:db8::1 lladdr 02:00:00:00:00:01 dev server nud stale
ip link set switch down
until ip link show server | grep -q 'state .*DOWN'; do sleep 0.05; done
ip link set switch up
ip neighbour show dev server`
		command := exec.Command("sh", "-c", script)
		command.Dir = testenv.FindModuleRoot(t)
		if output := testenv.RunCommand(t, time.Minute, command); strings.Count(output, "lladdr") != 2 {
			t.Errorf("the neighbour entries are %q, expected those for IPv4 and IPv6", output)
		}
	})
}
