//go:build long

// Package install tests that volease, installed outside the checkout, runs the main job.
package install

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	buildTimeout = 10 * time.Minute
	module       = "github.com/jinhae-cloud/volease"
)

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.Command(testenv.RequireProgram(t, program), arguments...)
	command.Dir = directory
	return strings.TrimSpace(testenv.RunCommand(t, buildTimeout, command))
}

// newLowPriorityCommand is for a CPU-bound program, which must not delay the tests with real deadlines that run beside it.
func newLowPriorityCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.Command(testenv.RequireProgram(t, "nice"), append([]string{"-n", "19", testenv.RequireProgram(t, program)}, arguments...)...)
	command.Dir = t.TempDir()
	return command
}

func findOneFile(t *testing.T, elements ...string) string {
	t.Helper()
	matches, err := filepath.Glob(filepath.Join(elements...))
	if err != nil || len(matches) != 1 {
		t.Fatalf("%s matches %q, expected one file; error: %v", filepath.Join(elements...), matches, err)
	}
	return matches[0]
}

func TestDistribution(t *testing.T) {
	testenv.RequireProgram(t, "dpkg-deb")
	dist := t.TempDir()
	testenv.RunCommand(t, buildTimeout, newLowPriorityCommand(t, filepath.Join(testenv.FindModuleRoot(t), "deploy/build-dist.sh"), dist, "amd64", "arm64"))
	runProgram(t, dist, "sha256sum", "--check", "SHA256SUMS")
	t.Parallel() // The jobs have real deadlines, so they start after all builds.

	for architecture, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		t.Run("archive for "+architecture, func(t *testing.T) {
			prefix := t.TempDir()
			runProgram(t, prefix, "tar", "--extract", "--strip-components=1", "--file", findOneFile(t, dist, "*-linux-"+architecture+".tar.gz"))
			checkStaticBinary(t, filepath.Join(prefix, "bin/volease"), machine)
			checkStaticBinary(t, filepath.Join(prefix, "bin/volease-bench"), machine)
		})
	}
	t.Run("lintian", func(t *testing.T) {
		t.Parallel()
		testenv.RunCommand(t, buildTimeout, newLowPriorityCommand(t, "lintian", "--fail-on", "error,warning", "--suppress-tags", "statically-linked-binary",
			findOneFile(t, dist, "*_amd64.deb"), findOneFile(t, dist, "*_arm64.deb")))
	})
	t.Run("Debian package", func(t *testing.T) {
		t.Parallel()
		root := installPackage(t, findOneFile(t, dist, "*_"+runtime.GOARCH+".deb"))
		checkInstalledFiles(t, root)
		runMainJob(t, filepath.Join(root, "usr/bin"), filepath.Join(root, "usr/share/volease/scenarios"))
		checkRemovalDisablesUnit(t, root)
	})
}

func checkRemovalDisablesUnit(t *testing.T, root string) {
	t.Helper()
	runProgram(t, root, "systemctl", "--root", root, "enable", "volease-acceptor.service")
	link := findOneFile(t, root, "etc/systemd/system/*.wants/volease-acceptor.service")
	runProgram(t, root, "dpkg", "--root", root, "--log", os.DevNull, "--force-script-chrootless", "--remove", "volease")
	if _, err := os.Lstat(link); err == nil {
		t.Errorf("%s exists after the package was removed", link)
	}
}

func checkStaticBinary(t *testing.T, path string, expected elf.Machine) {
	t.Helper()
	binary, err := elf.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer binary.Close()
	if isDynamic := binary.Section(".interp") != nil; isDynamic || binary.Machine != expected {
		t.Errorf("%s is for %v (dynamic: %v), expected a static binary for %v", path, binary.Machine, isDynamic, expected)
	}
}

// installPackage installs the package, with its maintainer scripts, into a new root directory.
func installPackage(t *testing.T, path string) string {
	t.Helper()
	testenv.RequireProgram(t, "systemd-sysusers")
	if os.Geteuid() != 0 {
		testenv.SkipUnlessCI(t, "dpkg needs root")
	}
	root := t.TempDir()
	if err := os.MkdirAll(filepath.Join(root, "var/lib/dpkg"), 0o755); err != nil {
		t.Fatal(err)
	}
	runProgram(t, root, "dpkg", "--root", root, "--log", os.DevNull, "--force-script-chrootless", "--force-depends", "--install", path)
	return root
}

func checkInstalledFiles(t *testing.T, root string) {
	t.Helper()
	for path, expected := range map[string]string{
		"etc/passwd": "volease:x:",
		"usr/lib/systemd/system/volease-acceptor.service":   "Type=notify",
		"usr/lib/systemd/system/volease-controller.service": "Type=notify",
		"usr/lib/systemd/system/volease-agent.service":      "Type=notify",
		"usr/share/bash-completion/completions/volease":     "__start_volease",
		"usr/include/volease_lease.h":                       "#ifndef",
		"usr/include/volease/v1/agent.proto":                "package volease.v1",
		"usr/share/volease/alerts.yaml":                     "alert:",
	} {
		if content, err := os.ReadFile(filepath.Join(root, path)); !strings.Contains(string(content), expected) {
			t.Errorf("/%s does not contain %q; error: %v", path, expected, err)
		}
	}
}

// TestGoInstallFromGitURL installs the checkout's HEAD commit. Git maps the module's URL to the
// local repository, and the dependencies come from the local module cache.
func TestGoInstallFromGitURL(t *testing.T) {
	root := testenv.FindModuleRoot(t)
	runProgram(t, root, "go", "mod", "download")
	sourceCache := runProgram(t, root, "go", "env", "GOMODCACHE")
	commit := runProgram(t, root, "git", "rev-parse", "HEAD")
	binaryDirectory := t.TempDir()
	install := newLowPriorityCommand(t, "go", "install", module+"/cmd/...@"+commit)
	for name, value := range map[string]string{
		"GIT_ALLOW_PROTOCOL": "file",
		"GIT_CONFIG_COUNT":   "1",
		"GIT_CONFIG_KEY_0":   "url.file://" + root + ".insteadOf",
		"GIT_CONFIG_VALUE_0": "https://" + module,
		"GOPRIVATE":          module,
		"GOPROXY":            "file://" + sourceCache + "/cache/download",
		"GOSUMDB":            "off",
		"GOMODCACHE":         t.TempDir(),
		"GOFLAGS":            "-modcacherw -trimpath",
		"GOBIN":              binaryDirectory,
		"CGO_ENABLED":        "0",
	} {
		install.Env = append(install.Environ(), name+"="+value)
	}
	testenv.RunCommand(t, buildTimeout, install)
	t.Parallel()
	runMainJob(t, binaryDirectory, filepath.Join(root, "scenarios"))
}
