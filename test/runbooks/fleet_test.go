package runbooks

import (
	"bufio"
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	commandTimeout = 3 * time.Minute
	adminHost      = "admin"
	// The limits of P4 and P5.
	grantLimit    = 5 * time.Second
	handoverLimit = time.Second

	deploymentSection = "First deployment"
	changeSection     = "Adding and retiring acceptors"
	recoverySection   = "Lost majority"
	backupSection     = "Backups and admin hosts"
)

var testTiming = placement.Timing{LeaseDuration: 3 * time.Second, RenewInterval: 500 * time.Millisecond}

var restartWait = testTiming.LeaseDuration * 101 / 100

// shellPrelude and the programs in testdata/bin replace remote commands with local ones.
const shellPrelude = `
scp() {
  local target=${*: -1}
  local directory=hosts/${target%%:*}
  mkdir -p "$directory"
  cp "${@:1:$#-1}" "$directory/${target##*/}"
}
chown() { :; }
ln() { command ln "${@/#\/etc\/volease\//admin-}"; }
export -f chown
`

// network places the hosts of a fleet.
type network interface {
	allocateAddress(host string) netip.AddrPort
	newCommand(host, program string, arguments ...string) *exec.Cmd
}

type loopbackNetwork struct{ t *testing.T }

func (n loopbackNetwork) allocateAddress(string) netip.AddrPort { return testenv.FindFreeAddress(n.t) }

func (loopbackNetwork) newCommand(_, program string, arguments ...string) *exec.Cmd {
	return exec.Command(program, arguments...)
}

// fleet is an admin host's directory and the processes that its runbooks start.
type fleet struct {
	t         *testing.T
	directory string
	network   network
	// binary is the admin host's, and the content of volease.deb.
	binary string
	// upgradedHosts have installed binary. The others have initialBinary.
	upgradedHosts   map[string]bool
	initialBinary   string
	socketDirectory string
	topology        placement.Topology
	processes       map[string]*testenv.Process
	// controllerArguments is the command of the service on the admin hosts.
	controllerArguments []string
	// serviceMutex guards upgradedHosts and processes while a block controls several services at once.
	serviceMutex sync.Mutex
}

// deployFleet runs the first deployment of a new fleet.
func deployFleet(t *testing.T, rackCounts []int, variables ...string) *fleet {
	t.Helper()
	f := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), rackCounts)
	f.runBlock(deploymentSection, 0, variables...)
	return f
}

// newFleet writes the topology of pods with the given numbers of racks. The acceptor in rack r of
// pod p is named "pPrR", or "pPrR.new". The names of servers start with s, and of VM hosts with v.
func newFleet(t *testing.T, binary string, rackCounts []int) *fleet {
	t.Helper()
	testenv.RequireProgram(t, "bash")
	f := &fleet{
		t: t, directory: t.TempDir(), network: loopbackNetwork{t}, socketDirectory: testenv.CreateShortDirectory(t),
		binary: binary, initialBinary: binary, upgradedHosts: map[string]bool{}, controllerArguments: []string{"controller"},
		topology: placement.Topology{Timing: testTiming}, processes: map[string]*testenv.Process{},
	}
	f.addPods(rackCounts)
	requireNoError(t, os.WriteFile(f.getPath("volease.deb"), nil, 0o600))
	return f
}

func (f *fleet) getPath(elements ...string) string {
	return filepath.Join(append([]string{f.directory}, elements...)...)
}

func (f *fleet) writeFile(content string, elements ...string) {
	requireNoError(f.t, os.WriteFile(f.getPath(elements...), []byte(content), 0o600))
}

func (f *fleet) addPods(rackCounts []int) {
	for pod, rackCount := range rackCounts {
		for rack := range rackCount {
			f.addAcceptors(fmt.Sprintf("p%dr%d", pod, rack))
		}
	}
}

func (f *fleet) addAcceptors(names ...string) {
	for _, name := range names {
		f.topology.Acceptors = append(f.topology.Acceptors, placement.Acceptor{
			Name: name, Address: f.network.allocateAddress(name), Location: strings.Replace(strings.TrimSuffix(name, ".new"), "r", "/r", 1),
		})
	}
	f.saveTopology()
}

func (f *fleet) removeAcceptors(names ...string) {
	f.topology.Acceptors = slices.DeleteFunc(f.topology.Acceptors, func(a placement.Acceptor) bool { return slices.Contains(names, a.Name) })
	f.saveTopology()
}

func (f *fleet) saveTopology() {
	data, err := f.topology.Encode()
	requireNoError(f.t, err)
	requireNoError(f.t, os.WriteFile(f.getPath("topology.yaml"), data, 0o600))
}

func (f *fleet) getSocketPath(host string) string {
	return filepath.Join(f.socketDirectory, host+".sock")
}

// startService starts the controller of an admin host, the agent of a server or VM host, or else the host's acceptor.
func (f *fleet) startService(host string) {
	f.serviceMutex.Lock()
	defer f.serviceMutex.Unlock()
	if _, err := os.Stat(f.getPath("cluster", "signing.key")); err != nil && host == adminHost {
		f.runVolease(2, "signing.key", f.controllerArguments...) // systemd would repeat this until the key exists.
		delete(f.processes, host)
		return
	}
	if strings.HasPrefix(host, adminHost) {
		f.processes[host] = f.startVoleaseOn(host, f.controllerArguments...)
		return
	}
	binary := f.initialBinary
	if f.upgradedHosts[host] {
		binary = f.binary
	}
	if file, isAgent := map[byte]string{'s': "server.yaml", 'v': "lookup.yaml"}[host[0]]; isAgent {
		f.processes[host] = testenv.StartProcess(f.t, f.network.newCommand(host, binary, "agent",
			"--config", f.getPath("hosts", host, file), "--name", host, "--location", "p0/r0", "--socket", f.getSocketPath(host)))
		f.processes[host].WaitForOutput("agent is listening", commandTimeout)
		return
	}
	f.processes[host] = testenv.StartProcess(f.t, f.network.newCommand(host, binary, "acceptor",
		"--config", f.getPath("hosts", host, "acceptor.yaml"), "--state-directory", f.getPath("hosts", host, "state")))
}

func (f *fleet) killAcceptors(names ...string) {
	for _, name := range names {
		f.processes[name].Kill()
	}
}

func (f *fleet) startServices(hosts ...string) {
	for _, host := range hosts {
		f.startService(host)
	}
}

// controlService does what dpkg or systemctl would do for the service on host.
func (f *fleet) controlService(verb, host string) {
	f.serviceMutex.Lock()
	process := f.processes[host]
	if verb == "install" {
		f.upgradedHosts[host] = true
	}
	f.serviceMutex.Unlock()
	if process != nil && slices.Contains([]string{"restart", "disable", "stop"}, verb) {
		process.Signal(os.Interrupt)
		if code := process.WaitForExit(commandTimeout); code != 0 {
			f.t.Errorf("the service on %s exited with code %d after SIGINT", host, code)
		}
	}
	if verb == "restart" || verb == "enable" || verb == "start" {
		f.startService(host)
	}
}

// joinAcceptorNames separates the names with spaces.
func (f *fleet) joinAcceptorNames() string {
	var names []string
	for _, acceptor := range f.topology.Acceptors {
		names = append(names, acceptor.Name)
	}
	return strings.Join(names, " ")
}

func (f *fleet) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir = f.directory
	programDirectory := filepath.Join(testenv.FindModuleRoot(f.t), "test", "runbooks", "testdata", "bin")
	command.Env = append(os.Environ(), "PATH="+programDirectory+":"+filepath.Dir(f.binary)+":"+os.Getenv("PATH"),
		"VOLEASE_CONFIG="+f.getPath("cluster", "admin.yaml"), "acceptors="+f.joinAcceptorNames(), "servers=s1 s2", "vm_hosts=v1",
		"socket_directory="+f.socketDirectory, "GORACE=atexit_sleep_ms=0") // By default, the race detector delays each exit by 1 s.
	return command
}

func (f *fleet) startVolease(arguments ...string) *testenv.Process {
	return testenv.StartProcess(f.t, f.newCommand(f.binary, arguments...))
}

// startVoleaseOn is startVolease on adminHost, or on a host from copyAdminHost.
func (f *fleet) startVoleaseOn(host string, arguments ...string) *testenv.Process {
	if host == adminHost {
		return f.startVolease(arguments...)
	}
	arguments = append([]string{"--config", f.getPath("hosts", host, "admin.yaml")}, arguments...)
	return testenv.StartProcess(f.t, f.network.newCommand(host, f.binary, arguments...))
}

// copyAdminHost gives host, whose name starts with "admin", a backup of the cluster directory and the topology.
func (f *fleet) copyAdminHost(host string) {
	f.runScript(`cp -a cluster $copy; cp topology.yaml $copy; sed -i 's/^topology_file:.*/topology_file: topology.yaml/' $copy/admin.yaml`, "copy=hosts/"+host)
}

func (f *fleet) requireFailureOn(host string, arguments ...string) {
	f.t.Helper()
	process := f.startVoleaseOn(host, arguments...)
	code := process.WaitForExit(commandTimeout)
	if f.t.Logf("volease %q on %s:\n%s", arguments, host, process.GetOutput()); code != 1 {
		f.t.Fatalf("the exit code is %d, expected 1", code)
	}
}

func (f *fleet) requireHealthy() {
	f.t.Helper()
	f.runVolease(0, ": ok", "status", "--wait", "1m")
}

// runVolease requires the exit code and that the output contains expectedOutput.
func (f *fleet) runVolease(expectedCode int, expectedOutput string, arguments ...string) {
	f.t.Helper()
	process := f.startVolease(arguments...)
	if code := process.WaitForExit(commandTimeout); code != expectedCode || !strings.Contains(process.GetOutput(), expectedOutput) {
		f.t.Fatalf("volease %q exited with code %d, expected %d and %q; output:\n%s", arguments, code, expectedCode, expectedOutput, process.GetOutput())
	}
}

// runBlock runs one sh block of a section of docs/runbooks, and requires its success.
func (f *fleet) runBlock(section string, index int, variables ...string) string {
	f.t.Helper()
	code, output := f.tryBlock(section, index, variables...)
	if code != 0 {
		f.t.Fatalf("block %d of %q exited with code %d:\n%s", index, section, code, output)
	}
	return output
}

// runBlockForHosts is runBlock for a block that the runbook repeats for each of the space-separated hosts.
func (f *fleet) runBlockForHosts(section string, index int, hosts string) {
	f.t.Helper()
	for host := range strings.FieldsSeq(hosts) {
		f.runBlock(section, index, "host="+host)
	}
}

func (f *fleet) tryBlock(section string, index int, variables ...string) (exitCode int, output string) {
	f.t.Helper()
	exitCode, output = f.tryScript(loadBlock(f.t, section, index), variables...)
	f.t.Logf("%s, block %d:\n%s", section, index, output)
	return exitCode, output
}

// runScript requires the success of script, which may use the functions of shellPrelude.
func (f *fleet) runScript(script string, variables ...string) {
	f.t.Helper()
	if code, output := f.tryScript(script, variables...); code != 0 {
		f.t.Fatalf("script %q exited with code %d:\n%s", script, code, output)
	}
}

// runOnHosts runs script in the directory of each of hosts.
func (f *fleet) runOnHosts(script string, hosts ...string) {
	f.t.Helper()
	for _, host := range hosts {
		f.runScript("cd hosts/" + host + "\n" + script)
	}
}

func (f *fleet) tryScript(script string, variables ...string) (exitCode int, output string) {
	f.t.Helper()
	requests, shellRequests, err := os.Pipe()
	requireNoError(f.t, err)
	defer requests.Close()
	shellAnswers, answers, err := os.Pipe()
	requireNoError(f.t, err)
	defer answers.Close()
	defer shellAnswers.Close()

	command := f.newCommand("bash", "-e", "-c", shellPrelude+script)
	command.Env, command.ExtraFiles = append(command.Env, variables...), []*os.File{shellRequests, shellAnswers}
	shell := testenv.StartProcess(f.t, command)
	requireNoError(f.t, shellRequests.Close())
	requireNoError(f.t, requests.SetReadDeadline(time.Now().Add(commandTimeout)))
	var handlers sync.WaitGroup
	for scanner := bufio.NewScanner(requests); scanner.Scan(); {
		verb, host, _ := strings.Cut(scanner.Text(), " ")
		handlers.Go(func() {
			defer fmt.Fprintln(answers)
			f.controlService(verb, host)
		})
	}
	handlers.Wait()
	exitCode = shell.WaitForExit(commandTimeout)
	return exitCode, shell.GetOutput()
}

func loadBlock(t *testing.T, section string, index int) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(testenv.FindModuleRoot(t), "docs", "runbooks", "*.md"))
	requireNoError(t, err)
	var text []byte
	for _, path := range paths {
		page, err := os.ReadFile(path)
		requireNoError(t, err)
		if _, rest, found := bytes.Cut(page, []byte("\n## "+section+"\n")); found {
			text = rest
		}
	}
	text, _, _ = bytes.Cut(text, []byte("\n## "))
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(text, -1)
	if index >= len(blocks) {
		t.Fatalf("section %q has %d sh blocks, expected more than %d", section, len(blocks), index)
	}
	return string(blocks[index][1])
}

// prepareChange edits the topology, reviews the plan and starts the new acceptors.
func (f *fleet) prepareChange(added, removed string) {
	f.t.Helper()
	f.addAcceptors(strings.Fields(added)...)
	f.removeAcceptors(strings.Fields(removed)...)
	f.runBlock(changeSection, 0)
	if added != "" {
		f.runBlock(changeSection, 1, "new_acceptors="+added)
	}
}

// finishChange applies the topology, and stops the retired acceptors.
func (f *fleet) finishChange(retired string) {
	f.t.Helper()
	f.runBlock(changeSection, 2)
	f.runBlockForHosts(changeSection, 3, retired)
	f.runVolease(0, "needs no further change", "map", "plan")
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
