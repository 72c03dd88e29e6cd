package supervisor

import (
	"os/exec"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The reader is armed after the writer's close, so only the second signal can kill the group.
func TestKillPipeSignalsAgainWhenSpareReaderCloses(t *testing.T) {
	process := testenv.StartProcess(t, exec.Command("sleep", "60"))
	pipe, err := createKillPipe()
	if err != nil {
		t.Fatal(err)
	}
	reader, err := pipe.openReader()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.close()
	pipeReader(pipe.writer).close()
	if err := reader.arm(process.PID()); err != nil {
		t.Fatal(err)
	}
	pipeReader(pipe.spareReader).close()
	expectExitCode(t, process, -1)
}
