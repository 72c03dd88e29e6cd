//go:build long

package replicas

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	blockSize       = 4096
	blocksPerWriter = 512
	writerCount     = 2
	volumeSize      = writerCount * blocksPerWriter * blockSize
)

var errLostWrite = errors.New("an acknowledged write is lost")

// writer is one qemu-io process. It verifies a block before each overwrite, so no loss is hidden by a later write.
type writer struct {
	input      io.Writer
	output     *bufio.Reader
	firstBlock int
	// patterns holds the last acknowledged byte value of each block.
	patterns [blocksPerWriter]uint8
}

func startWriter(t *testing.T, socket string, index int) *writer {
	t.Helper()
	command := exec.Command("qemu-io", "--format", "raw", "nbd+unix:///?socket="+socket)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		t.Fatal(err)
	}
	testenv.StartProcess(t, command)
	return &writer{input: input, output: bufio.NewReader(output), firstBlock: index * blocksPerWriter}
}

// runCommand runs qemu-io's read or write command with the pattern of block.
func (w *writer) runCommand(name string, block int) error {
	command := fmt.Sprintf("%s -P %d %d %d", name, w.patterns[block], (w.firstBlock+block)*blockSize, blockSize)
	fmt.Fprintln(w.input, command)
	for {
		line, err := w.output.ReadString('\n')
		switch {
		case err != nil:
			return fmt.Errorf("qemu-io: %s: %w", command, err)
		case strings.Contains(line, "Pattern verification failed"):
			return fmt.Errorf("%w: %s: %s", errLostWrite, command, line)
		case strings.Contains(line, "failed"):
			return fmt.Errorf("qemu-io: %s: %s", command, line)
		case strings.Contains(line, "ops/sec"):
			return nil
		}
	}
}

// workload is the running writers.
type workload struct {
	t             *testing.T
	isStopping    atomic.Bool
	finishedCount atomic.Int32

	mutex       sync.Mutex
	err         error
	writeCount  int
	lastWriteAt time.Time
	longestGap  time.Duration
}

func startWorkload(t *testing.T, socket string) *workload {
	t.Helper()
	l := &workload{t: t}
	for index := range writerCount {
		w := startWriter(t, socket, index)
		go func() {
			err := l.runWriter(w, rand.New(rand.NewPCG(*seed, uint64(index))))
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.err = errors.Join(l.err, err)
			l.finishedCount.Add(1)
		}()
	}
	return l
}

func (l *workload) runWriter(w *writer, random *rand.Rand) error {
	for !l.isStopping.Load() {
		block := random.IntN(blocksPerWriter)
		if err := w.runCommand("read", block); err != nil {
			return err
		}
		w.patterns[block]++
		if err := w.runCommand("write", block); err != nil {
			return err
		}
		l.recordWrite()
	}
	for block := range blocksPerWriter {
		if err := w.runCommand("read", block); err != nil {
			return err
		}
	}
	return nil
}

func (l *workload) recordWrite() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeCount++
	l.longestGap = max(l.longestGap, time.Since(l.lastWriteAt))
	l.lastWriteAt = time.Now()
}

func (l *workload) getProgress() (writeCount int, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writeCount, l.err
}

// takeLongestGap returns the longest time between two acknowledged writes since the last call.
func (l *workload) takeLongestGap() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	gap := l.longestGap
	l.longestGap = 0
	return gap
}

// waitForWrites waits until writes that began after the call have been acknowledged, or a writer has failed.
func (l *workload) waitForWrites() {
	l.t.Helper()
	initialCount, _ := l.getProgress()
	testenv.WaitUntil(l.t, timeout, "writes are acknowledged", func() bool {
		count, err := l.getProgress()
		return err != nil || count >= initialCount+10*writerCount
	})
}

// stopAndVerify reads every block once more, and returns the writers' errors.
func (l *workload) stopAndVerify() error {
	l.isStopping.Store(true)
	testenv.WaitUntil(l.t, timeout, "all blocks are verified", func() bool { return l.finishedCount.Load() == writerCount })
	writeCount, err := l.getProgress()
	l.t.Logf("%d writes were acknowledged", writeCount)
	return err
}
