//go:build long

package replicas

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Each rule matches packets to the primary's TCP port, so its lease is renewed all the time.
func TestWritesContinueWhenRequestsDoNotReachPrimary(t *testing.T) {
	runInNamespace(t, nil, func(d *deployment) {
		d.requireNoError(setEphemeralPorts("40000 49999"))
		d.startPair()
		for _, fault := range []struct {
			name, rule      string
			expectsHandover bool
		}{
			{"established connections are dead", "ip saddr 127.0.0.1 tcp sport < 50000 drop", false},
			{"large packets are dropped", "meta length > 1500 drop", true},
			{"all packets are dropped", "drop", true},
		} {
			primary, _ := d.waitUntilHealthy()
			before, err := d.client.Lookup(t.Context(), d.volume)
			d.requireNoError(errors.Join(err, setEphemeralPorts("50000 60000")))
			d.runCommand("nft", fmt.Sprintf("table ip fault { chain input { type filter hook input priority 0; ip daddr %s tcp dport 8000 %s; }; }", primary.ip, fault.rule))
			d.load.takeLongestGap()
			d.load.waitForWrites()
			after, err := d.client.Lookup(t.Context(), d.volume)
			if err != nil || (after.Server != before.Server) != fault.expectsHandover {
				t.Errorf("%s: the primary was %s and is %q, with the error %v; expected a handover: %t", fault.name, before.Server, after.Server, err, fault.expectsHandover)
			}
			gap := d.load.takeLongestGap()
			t.Logf("%s: the longest stall is %d ms", fault.name, gap.Milliseconds())
			if gap < time.Second/2 || gap > 15*time.Second {
				t.Errorf("%s: writes stalled for %s, expected 0.5 s to 15 s", fault.name, gap)
			}
			d.runCommand("nft", "delete table ip fault")
		}
		d.requireNoError(d.load.stopAndVerify())
	})
}

// setEphemeralPorts affects only the test's network namespace.
func setEphemeralPorts(portRange string) error {
	return os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte(portRange), 0)
}

// Each MiB needs 0.84 s on the link, and the peer timeout is at most 0.5 s with the default lease duration.
func TestSlowLinkKeepsSecondaryCurrent(t *testing.T) {
	runInNamespace(t, nil, func(d *deployment) {
		d.runCommand("ip", "link", "set", "lo", "mtu", "1500")
		d.mountCopiesInMemory()
		d.createPair()
		d.runCommand("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
		d.runCommand("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "10mbit")
		d.runCommand("nft", `table ip shaping { chain output { type filter hook output priority 0; ip saddr `+serverNetwork+` tcp dport 8000 meta priority set "1:1"; }; }`)
		socket, pattern := d.startConnector(), 0
		testenv.StartDelayMonitor(t).RequireTimedPromise(t, maxPromptDelay, func() func() error {
			primary, _ := d.waitForCopies()
			pattern++
			return func() error { return d.checkSlowWrite(primary, socket, pattern) }
		})
	})
}

func (d *deployment) checkSlowWrite(primary *node, socket string, pattern int) error {
	logSize, startTime := len(d.readFile(primary.name+".log")), time.Now()
	d.runCommand("qemu-io", "-f", "raw", "-c", fmt.Sprintf("write -P %d 0 4M", pattern), "nbd+unix:///?socket="+socket)
	if output := d.readFile(primary.name + ".log")[logSize:]; bytes.Contains(output, []byte("sole copy")) || !d.hasEqualFiles("data") || time.Since(startTime) < 3*time.Second {
		return fmt.Errorf("the write took %s, expected at least 3 s and a current secondary:\n%s", time.Since(startTime), output)
	}
	return nil
}
