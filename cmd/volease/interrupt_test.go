package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const interruptTimeout = 20 * time.Second

func TestClusterInitEndsOnSIGTERMWhileBlocked(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	topologyFile := filepath.Join(directory, "topology.yaml")
	if err := syscall.Mkfifo(topologyFile, 0o600); err != nil {
		t.Fatal(err)
	}
	process := testenv.StartProcess(t, exec.Command(testenv.BuildBinary(t, "cmd/volease"), "cluster", "init", topologyFile, "--dir", directory))
	writer, err := os.OpenFile(topologyFile, os.O_WRONLY, 0) // This returns once the command has opened the file.
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	process.Signal(syscall.SIGTERM)
	if code := process.WaitForExit(interruptTimeout); code != 1 {
		t.Errorf("the exit code is %d, expected 1", code)
	}
}

func TestVolumeImportEndsOnSIGTERMWhileBlocked(t *testing.T) {
	t.Parallel()
	testenv.BuildBinary(t, "cmd/volease")
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	listFile := filepath.Join(t.TempDir(), "list.csv")
	if err := syscall.Mkfifo(listFile, 0o600); err != nil {
		t.Fatal(err)
	}
	process := testenv.StartProcess(t, buildVolumeCommand(t, cluster, "import", listFile))
	writer, err := os.OpenFile(listFile, os.O_WRONLY, 0) // This returns once the command has opened the file.
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	process.Signal(syscall.SIGTERM)
	if code := process.WaitForExit(interruptTimeout); code != 1 {
		t.Errorf("the exit code is %d, expected 1", code)
	}
}

func TestStreamingCommandsEndOnSIGTERMWithFullPipe(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	var ids strings.Builder
	for range 4000 { // Their lines exceed every default size of a pipe.
		ids.WriteString(cluster.GenerateVolumeID(strings.Repeat("v", 255)).String() + "\n")
	}
	for name, expectedCode := range map[string]int{"watch": 0, "lookup": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), name, "-", "--config", cluster.ReadOnlyConfigFile())
			command.Stdin = strings.NewReader(ids.String())
			command.Stdout = writer
			command.Stderr = writer
			process := testenv.StartProcess(t, command)
			defer writer.Close()
			testenv.WaitUntil(t, interruptTimeout, "the command has begun a long write", func() bool {
				byteCount, err := unix.IoctlGetInt(int(reader.Fd()), unix.TIOCINQ)
				return err == nil && byteCount >= 4096
			})
			process.Signal(syscall.SIGTERM)
			if code := process.WaitForExit(interruptTimeout); code != expectedCode {
				t.Errorf("the exit code is %d, expected %d", code, expectedCode)
			}
		})
	}
}
