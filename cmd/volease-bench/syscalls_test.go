package main

import (
	"bufio"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

var tracedScenario = flag.String("traced-scenario", "", "scenario `file` that TestNodesWriteNoFile traces instead of its own; it must not restart hosts or change the map")

// tracedCalls are the system calls that can change a file, and those that create a thread or a
// process. A "?" marks the ones that some architectures lack.
const tracedCalls = "execve,clone,clone3,?open,?creat,openat,openat2,write,writev,pwrite64,pwritev,pwritev2," +
	"sendfile,splice,copy_file_range,mmap,msync,fsync,fdatasync,sync,syncfs,sync_file_range,fallocate,truncate,ftruncate," +
	"?rename,?renameat,renameat2,?unlink,unlinkat,?mkdir,mkdirat,?link,linkat,?symlink,symlinkat,io_uring_setup,io_setup"

var (
	// A line of a trace is "call(arguments) = result".
	callPattern  = regexp.MustCompile(`^(\w+)\((.*)\)\s+= (-?\w+)`)
	nodePattern  = regexp.MustCompile(`"node", "([a-z]+)-\d+"`)
	writePattern = regexp.MustCompile(`O_WRONLY|O_RDWR|O_CREAT|O_TRUNC`)
	// nonFilePattern matches a first argument that is a descriptor of something other than a file.
	nonFilePattern = regexp.MustCompile(`^\d+<(socket|pipe|anon_inode|UNIX|TCP|UDP)`)
)

// threadTrace is what one thread did.
type threadTrace struct {
	// role is set if the thread started a node.
	role        string
	children    []string
	fileChanges []string
}

func parseThreadTrace(t *testing.T, path string) *threadTrace {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	trace := &threadTrace{}
	scanner := bufio.NewScanner(file)
	for scanner.Scan() {
		match := callPattern.FindStringSubmatch(scanner.Text())
		switch {
		case match == nil:
		case match[1] == "execve":
			if node := nodePattern.FindStringSubmatch(match[2]); node != nil {
				trace.role = node[1]
			}
		case strings.HasPrefix(match[1], "clone"):
			trace.children = append(trace.children, match[3])
		case canChangeFile(match[1], match[2]):
			trace.fileChanges = append(trace.fileChanges, scanner.Text())
		}
	}
	if err := scanner.Err(); err != nil {
		t.Fatal(err)
	}
	return trace
}

func canChangeFile(call, arguments string) bool {
	switch {
	case strings.HasPrefix(call, "open"):
		return writePattern.MatchString(arguments)
	case call == "mmap":
		return strings.Contains(arguments, "PROT_WRITE, MAP_SHARED") && !strings.Contains(arguments, "</memfd:")
	default:
		return !nonFilePattern.MatchString(arguments)
	}
}

// collectFileChanges returns the changes of a thread and of all threads that it created.
func collectFileChanges(traces map[string]*threadTrace, trace *threadTrace) []string {
	changes := trace.fileChanges
	for _, child := range trace.children {
		if childTrace := traces[child]; childTrace != nil {
			changes = append(changes, collectFileChanges(traces, childTrace)...)
		}
	}
	return changes
}

// TestNodesWriteNoFile checks P8. Apart from the harness's history, the only file that any node
// changes is the state file of an acceptor while the cluster is started: for its ID, version 1, a promise, a proposal and version 2.
func TestNodesWriteNoFile(t *testing.T) {
	t.Parallel()
	strace := testenv.RequireProgram(t, "strace")
	run := newBenchRun(t, rackFailure+"churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 5}\n")
	if *tracedScenario != "" {
		run.scenarioPath = *tracedScenario
	}
	tracePrefix := filepath.Join(testenv.CreateMemoryDirectory(t), "thread")
	run.prefix = []string{strace, "-ff", "-o", tracePrefix, "--seccomp-bpf", "-y", "-s", "16", "-e", "signal=none", "-e", "trace=" + tracedCalls}
	report := run.waitForReport(run.start(), exitPromisesHeld)

	paths, err := filepath.Glob(tracePrefix + ".*")
	if err != nil {
		t.Fatal(err)
	}
	traces := map[string]*threadTrace{}
	for _, path := range paths {
		traces[strings.TrimPrefix(path, tracePrefix+".")] = parseThreadTrace(t, path)
	}
	nodeCount := 0
	for _, trace := range traces {
		if trace.role != "" {
			nodeCount++
			checkFileChanges(t, trace.role, collectFileChanges(traces, trace), run)
		}
	}
	if nodeCount != report.ProcessCount || report.TakeoverLagMs.Count == 0 {
		t.Errorf("traced %d of %d nodes, and %d takeovers", nodeCount, report.ProcessCount, report.TakeoverLagMs.Count)
	}
	t.Logf("traced %d nodes with %d threads during %d takeovers", nodeCount, len(traces), report.TakeoverLagMs.Count)
}

func checkFileChanges(t *testing.T, role string, changes []string, run *benchRun) {
	t.Helper()
	historyCount, renameCount := 0, 0
	var stateWrites []string
	for _, change := range changes {
		switch {
		case strings.Contains(change, filepath.Join(run.outputDirectory, "history")):
			historyCount++
		case role != "acceptor" || !strings.Contains(change, run.stateDirectory):
			t.Errorf("a process of role %s changed a file: %s", role, change)
		case strings.HasPrefix(change, "rename"):
			renameCount++
		case strings.Contains(change, "write"):
			stateWrites = append(stateWrites, change)
		}
	}
	if historyCount == 0 {
		t.Errorf("the trace of a process of role %s does not show its history, so it is incomplete", role)
	}
	if role == "acceptor" && (renameCount < 1 || renameCount > 5 || len(stateWrites) != renameCount) {
		t.Errorf("an acceptor made %d renames and these writes, expected 1 to 5 of each for the first start: %v", renameCount, stateWrites)
	}
}
