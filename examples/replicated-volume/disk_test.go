package main

import (
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// overwriteSectors changes all but the first sector of the data file in directory, as another program would.
func overwriteSectors(t *testing.T, directory string) {
	t.Helper()
	runScript(t, directory, "yes | dd of=data bs=512 seek=1 count=2047 iflag=fullblock conv=notrunc")
}

func TestUnreadableBlockOfSoleCopyIsReportedToTheVM(t *testing.T) {
	qemuIO := testenv.RequireProgram(t, "qemu-io")
	v := createTestVolume(t)
	c, primaryIndex, _, secondary := v.startCopies()
	secondary.Kill()
	c.writeValue("one", 0)
	overwriteSectors(t, v.directories[primaryIndex])
	for _, err := range []error{c.Read(newContext(t), make([]byte, 512), 512), c.Write(newContext(t), []byte("part"), 512)} {
		if !errors.Is(err, rpc.ErrInvalidRequest) || !strings.Contains(err.Error(), "cannot read") {
			t.Errorf("the request returned %v, expected a disk error that is not repeated", err)
		}
	}
	c.requireValue("one", 0)
	testenv.RunCommand(t, testTimeout, exec.Command(qemuIO, "-f", "raw", "-c", "read 0 512", "nbd+unix:///?socket="+startNBDServer(t, c)))
}

// The primary becomes the sole copy by a write to another block, reads the block, and restarts. The other copy returns afterwards.
func TestUnreadableBlockOfSoleCopyIsRepaired(t *testing.T) {
	v := createTestVolume(t)
	c, primaryIndex, primary, secondary := v.startCopies()
	expected := strings.Repeat("data", 2048)
	c.writeValue(expected, 8192)
	secondary.Kill()
	c.writeValue("one", 0)
	c.requireValue(expected, 8192)
	primary.Kill()
	runScript(t, v.directories[primaryIndex], "dd if=/dev/zero of=data bs=8192 seek=1 count=1 conv=notrunc")
	c, _, _, _ = v.startCopies()
	c.requireValue(expected, 8192)
	c.requireValue("one", 0)
}

func TestRolledBackDataFileIsNeitherServedNorCopied(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"running primary", "stopped primary", "stopped secondary"} {
		t.Run(role, func(t *testing.T) {
			v := createTestVolume(t)
			c, index, primary, secondary := v.startCopies()
			if role == "stopped secondary" {
				index = 1 - index
			}
			c.writeValue(strings.Repeat("o", volumeSize), 0)
			runScript(t, v.directories[index], "cp data backup")
			expected := strings.Repeat("n", volumeSize)
			c.writeValue(expected, 0)
			if role != "running primary" {
				stopProcess(t, secondary)
				stopProcess(t, primary)
			}
			runScript(t, v.directories[index], "dd if=backup of=data bs=1M conv=notrunc")
			if role != "running primary" {
				v.startCopy(0)
				v.startCopy(1)
			}
			requireNoError(t, c.volume.WaitForCopies(newContext(t)))
			c.requireValue("nnn", 0) // The scrub must repair the rest.
			v.waitForEqualCopies(c)
			c.requireValue(expected, 0)
		})
	}
}

func TestIdleSecondaryWithLostDataExits(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string]string{
		"rm data": "replaced or unlinked", "rm data.checksums": "replaced or unlinked", "rm -r \"$PWD\"": "replaced or unlinked",
		"truncate -s 4096 data": "has 4096 of 1048577 bytes",
	} {
		t.Run(script, func(t *testing.T) {
			v := createTestVolume(t)
			_, primaryIndex, primary, secondary := v.startCopies()
			runScript(t, v.directories[1-primaryIndex], script)
			requireFailure(t, secondary, expected)
			primary.WaitForOutput("the session with the other copy has ended", testTimeout)
			if strings.HasPrefix(script, "truncate") {
				runScript(t, v.directories[1-primaryIndex], "rm data.failed") // The size alone must prevent the start.
				requireFailure(t, v.startCopy(1-primaryIndex), expected)
			}
		})
	}
}

func TestTruncatedSecondaryServesNoTerm(t *testing.T) {
	v := createTestVolume(t)
	c, primaryIndex, primary, secondary := v.startCopies()
	c.writeValue("one", 0)
	runScript(t, v.directories[1-primaryIndex], "truncate -s 4096 data")
	primary.Kill()
	requireFailure(t, secondary, "is truncated")
}

func TestCopyWithDamagedDataFileYieldsAndDoesNotRestart(t *testing.T) {
	t.Parallel()
	binary := testenv.BuildBinary(t, "cmd/volease")
	for _, fault := range []struct{ name, script, expected string }{
		{"truncated", "truncate -s 4096 data", "is truncated"},
		{"truncated and extended", ": >data; truncate -s 1048577 data", "is truncated"},
		{"unlinked", "rm data", "replaced or unlinked"},
		{"replaced", "mv data old; truncate -s 1048577 data", "replaced or unlinked"},
	} {
		t.Run(fault.name, func(t *testing.T) {
			v := createTestVolume(t)
			c, primaryIndex, primary, secondary := v.startCopies()
			v.delayedMethod.Store("mirror-write") // This forces an advance, so one copy can win alone.
			c.writeValue("one", 0)
			v.waitForEqualCopies(c)
			sendWrite := c.openSession()
			secondary.Kill()
			runScript(t, v.directories[primaryIndex], fault.script)
			if sendWrite(strings.Repeat("t", 512), 0) == nil {
				t.Fatal("the damaged copy acknowledged a write as the sole copy")
			}
			requireFailure(t, primary, fault.expected)
			testenv.WaitUntil(t, testTimeout, "an acceptor has counted a failed lease", func() bool {
				output, _ := exec.CommandContext(t.Context(), binary, "status", "--json", "--config", v.cluster.ReadOnlyConfigFile()).Output() // The output is judged.
				return regexp.MustCompile(`"failed_lease_count": ?[1-9]`).Match(output)
			})
			requireFailure(t, v.startCopy(primaryIndex), fault.expected)
			v.startCopy(1 - primaryIndex)
			c.requireValue("one", 0)
		})
	}
}
