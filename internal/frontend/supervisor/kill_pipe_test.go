package supervisor

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestKillPipeKeepsWriterAboveReaders(t *testing.T) {
	t.Parallel()
	pipe, err := createKillPipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { pipeReader(pipe.writer).close(); pipeReader(pipe.spareReader).close() }()
	for range 20 {
		reader, err := pipe.openReader()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(reader.close)
		if int(reader) >= pipe.spareReader || pipe.spareReader >= pipe.writer {
			t.Fatalf("reader = %d, spareReader = %d, writer = %d, expected ascending descriptors", reader, pipe.spareReader, pipe.writer)
		}
	}
}

// The kernel limits the descriptors in flight for all processes of a user together.
func TestGuardKeepsNoDescriptorsInFlight(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t)
	wrapper := testenv.StartProcess(t, buildWrapperCommand("renewed", "/bin/sh", "-c", daemonScript))
	_, guardPID := readPIDs(t, wrapper)
	directory := "/proc/" + strconv.Itoa(guardPID) + "/fdinfo/"
	descriptors, err := listIDs(directory)
	if err != nil || len(descriptors) == 0 {
		t.Fatalf("descriptors of the guard = %v, %v", descriptors, err)
	}
	for _, descriptor := range descriptors {
		info, err := os.ReadFile(directory + strconv.Itoa(descriptor))
		if _, count, isSocket := strings.Cut(string(info), "scm_fds: "); ignoreExited(err) != nil || isSocket && count[0] != '0' {
			t.Errorf("descriptor %d has the fdinfo %q, %v, expected no queued descriptors", descriptor, info, err)
		}
	}
}
