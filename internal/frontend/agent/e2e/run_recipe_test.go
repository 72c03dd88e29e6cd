//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRunRecipe(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){"qemu-nbd": testQemuRecipe})
}

// The first command line of docs/guides/run.md must use the host's name, and serve a client beside a dead connection.
func testQemuRecipe(t *testing.T, c *cluster) {
	testenv.RequireProgram(t, "qemu-nbd")
	document, err := os.ReadFile(filepath.Join(testenv.FindModuleRoot(t), "docs", "guides", "run.md"))
	requireNoError(t, err)
	hostName, err := os.Hostname()
	requireNoError(t, err)
	volume, image, socket := c.createVolume(t), filepath.Join(t.TempDir(), "disk.img"), filepath.Join(testenv.CreateShortDirectory(t), "nbd.sock")
	requireNoError(t, os.WriteFile(image, make([]byte, 1<<20), 0o600))
	// The file system of the temporary directory may lack O_DIRECT.
	replacer := strings.NewReplacer("volease", c.binary, `"$ID"`, volume, "server.yaml", c.configFile, "--cache=none", "", "/shared/disk.img", "--socket "+socket+" "+image)
	line := regexp.MustCompile(`(?m)^volease run .*qemu-nbd.*$`).Find(document)
	testenv.StartProcess(t, exec.Command("sh", "-c", "exec "+replacer.Replace(string(line))))
	c.waitForHolder(t, volume, hostName)

	var deadConnection net.Conn
	testenv.WaitUntil(t, testTimeout, "the server listens", func() bool {
		deadConnection, err = net.Dial("unix", socket)
		return err == nil
	})
	defer deadConnection.Close()
	testenv.RunCommand(t, testTimeout, exec.Command(testenv.RequireProgram(t, "qemu-io"), "-f", "raw", "-c", "read 0 512", "nbd+unix:///?socket="+socket))
}
