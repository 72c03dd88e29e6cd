package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// recorderVariable holds the arguments of TestRecorderProcess, one per line.
const recorderVariable = "VOLEASE_TEST_RECORDER"

// The kinds of clients. All but clientWithoutSession use a session.
const (
	clientGRPC           = "grpc"
	clientHTTP           = "http"
	clientC              = "c"
	clientWithoutSession = "grpc-without-session"
)

// leaseRecord is what a client has recorded of one lease, in a shared file. Instants are on CLOCK_MONOTONIC_RAW. A Go
// client records each deadline as it gets it, so its record covers every valid instant even if it is paused or killed.
type leaseRecord struct {
	firstValidAt, validUntil, resumedAt, token, hasEnded atomic.Int64
}

func readRawClock() int64 { return hostclock.Now().MonotonicRaw }

func mapRecords(t testing.TB, path string, count int) []leaseRecord {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	defer file.Close()
	size := count * int(unsafe.Sizeof(leaseRecord{}))
	requireNoError(t, file.Truncate(int64(size)))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Munmap(memory)) })
	return unsafe.Slice((*leaseRecord)(unsafe.Pointer(&memory[0])), count)
}

// createMemoryFile returns a path that other processes can open. A write to the mapping of a file on a busy disk
// could block a client for longer than its session timeout.
func createMemoryFile(t testing.TB) string {
	t.Helper()
	descriptor, err := unix.MemfdCreate("records", unix.MFD_CLOEXEC)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Close(descriptor)) })
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
}

// recorder is a client process that waits as a standby for its volumes. It ignores STATE_ENDED, so only deadlines stop it.
type recorder struct {
	*testenv.Process
	kind    string
	records []leaseRecord
}

func compileC(t testing.TB, source string) (binary string) {
	t.Helper()
	binary = filepath.Join(t.TempDir(), "program")
	testenv.RunCommand(t, testTimeout, exec.Command(testenv.RequireProgram(t, "cc"), "-O2", "-Wall", "-Wextra", "-Werror", "-pthread",
		"-I", filepath.Join(testenv.FindModuleRoot(t), "include"), "-o", binary, source))
	return binary
}

func startRecorder(t testing.TB, cBinary, kind, socket string, volumes []string) *recorder {
	t.Helper()
	arguments := []string{socket, filepath.Join(t.TempDir(), "volumes.json"), createMemoryFile(t), fmt.Sprint(len(volumes))}
	encoded, _ := json.Marshal(volumes) // Encoding strings cannot fail.
	requireNoError(t, os.WriteFile(arguments[1], encoded, 0o600))
	records, command := mapRecords(t, arguments[2], len(volumes)), exec.Command(cBinary, arguments...)
	if kind != clientC {
		command = exec.Command(os.Args[0], "-test.run=^TestRecorderProcess$")
		command.Env = append(os.Environ(), recorderVariable+"="+strings.Join(append(arguments, kind), "\n"))
	}
	process := testenv.StartProcess(t, command)
	testenv.RaisePriority(process.PID())
	return &recorder{process, kind, records}
}

func (r *recorder) countRecords(matches func(*leaseRecord) bool) (count int) {
	for i := range r.records {
		if matches(&r.records[i]) {
			count++
		}
	}
	return count
}

func (r *recorder) waitForAll(t testing.TB, description string, matches func(*leaseRecord) bool) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "each lease of the client "+r.kind+" "+description, func() bool { return r.countRecords(matches) == len(r.records) })
}

// waitUntilValid waits until each lease has been valid after the call began.
func (r *recorder) waitUntilValid(t testing.TB) {
	t.Helper()
	now := readRawClock()
	r.waitForAll(t, "is valid", func(record *leaseRecord) bool {
		return record.validUntil.Load() > now && record.firstValidAt.Load() != 0
	})
}

func hasEnded(record *leaseRecord) bool { return record.hasEnded.Load() != 0 }

// epochDeadline is a deadline that holds in one epoch. That is 0 for a lease without a session.
type epochDeadline struct {
	epoch    uint64
	deadline int64
}

func newEpochDeadline(epoch uint64, sentAt int64, validForMs uint32) epochDeadline {
	return epochDeadline{epoch, sentAt + int64(validForMs)*int64(time.Millisecond)}
}

// recordingClient follows docs/guides/agent.md.
type recordingClient struct {
	voleasev1.AgentServiceClient
	mutex   sync.Mutex
	session epochDeadline
	leases  []epochDeadline
	records []leaseRecord
}

// TestRecorderProcess is the child process of startRecorder. It runs until it is killed, and does nothing as a test.
func TestRecorderProcess(t *testing.T) {
	arguments := strings.Split(os.Getenv(recorderVariable), "\n")
	if len(arguments) == 1 {
		return
	}
	socket, kind, request := arguments[0], arguments[4], &voleasev1.AcquireRequest{Standby: true}
	encoded, err := os.ReadFile(arguments[1])
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &request.VolumeIds))
	count := len(request.VolumeIds)
	client := &recordingClient{AgentServiceClient: newGRPCClient(socket), leases: make([]epochDeadline, count), records: mapRecords(t, arguments[2], count)}
	if kind == clientHTTP {
		client.AgentServiceClient = newJSONClient(socket)
	}
	if kind != clientWithoutSession {
		request.SessionId = rand.Uint64()
		go client.sendHeartbeats(t, request.SessionId)
	}
	response, err := client.Acquire(t.Context(), request)
	requireNoError(t, err)
	var ids []uint64
	for _, lease := range response.Leases {
		ids = append(ids, lease.LeaseId)
	}
	client.sendKeepAlives(t, ids)
	time.Sleep(time.Hour)
}

const retryInterval = 20 * time.Millisecond

func (c *recordingClient) sendHeartbeats(t *testing.T, sessionID uint64) {
	t.Helper()
	for {
		sentAt := readRawClock()
		response, err := c.Heartbeat(t.Context(), &voleasev1.HeartbeatRequest{SessionId: sessionID})
		if err != nil {
			time.Sleep(retryInterval)
			continue
		}
		c.applyChange(func() { c.session = newEpochDeadline(response.Epoch, sentAt, response.ValidForMs) })
	}
}

// sendKeepAlives returns when all leases have ended.
func (c *recordingClient) sendKeepAlives(t *testing.T, ids []uint64) {
	t.Helper()
	for {
		sentAt := readRawClock()
		response, err := c.KeepAlive(t.Context(), &voleasev1.KeepAliveRequest{LeaseIds: ids, Wait: true})
		if err != nil {
			time.Sleep(retryInterval)
			continue
		}
		c.applyChange(func() {
			for i, lease := range response.Leases {
				if validForMs := lease.ValidForMs + lease.ValidInEpochMs; validForMs != 0 {
					c.leases[i] = newEpochDeadline(lease.Epoch, sentAt, validForMs)
					c.records[i].token.Store(int64(lease.Token))
				} else if lease.State == stateEnded {
					c.records[i].hasEnded.Store(1)
				}
			}
		})
		if !slices.ContainsFunc(response.Leases, func(lease *voleasev1.Lease) bool { return lease.State != stateEnded }) {
			return
		}
	}
}

func (c *recordingClient) applyChange(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	now := readRawClock()
	for i, lease := range c.leases {
		record, deadline := &c.records[i], lease.deadline
		if lease.epoch != 0 {
			deadline = min(deadline, c.session.deadline)
		}
		if lease.epoch != c.session.epoch || deadline <= now {
			continue
		}
		if !record.firstValidAt.CompareAndSwap(0, now) && record.validUntil.Load() < now {
			record.resumedAt.Store(now)
		}
		record.validUntil.Store(max(record.validUntil.Load(), deadline))
	}
}
