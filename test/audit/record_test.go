//go:build long

package audit

import (
	"bytes"
	"encoding/json"
	"log"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// instant is a reading of CLOCK_BOOTTIME, which all processes share.
type instant = time.Duration

const never instant = 1 << 62

func readClock() instant {
	var now unix.Timespec
	exitOnError(unix.ClockGettime(unix.CLOCK_BOOTTIME, &now))
	return instant(now.Nano())
}

func exitOnError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// The kinds of event. Start is read before the call that an event describes, and End after it, so
// that a pause of the recording process only widens the interval.
const (
	kindRequest    = "request"    // The client asks for the volume, with the minimum token Token.
	kindHeld       = "held"       // The lease was valid in [Start, End], and promised until Deadline.
	kindSuspended  = "suspended"  // The lease was invalid throughout [Start, End], and had not ended.
	kindRelease    = "release"    // The client stopped at Start, and will release or transfer to Server.
	kindEnded      = "ended"      // The request was over by End. Start is the last passed validity check.
	kindLookup     = "lookup"     // A lookup named Server, or nobody.
	kindWatch      = "watch"      // A watch named Server, or nobody.
	kindWatchStart = "watchStart" // The client began to watch the volume at Start.
	kindWrapper    = "wrapper"    // The `volease run` named Server ran in [Start, End]. Detail is reasonExpired after exit code 4.
	kindWatchEnd   = "watchEnd"   // The agent stream that began at Start was over by End.
	kindConfirm    = "confirm"    // The standby Server, or any, confirmed that it waits, unless Detail is reasonNoStandby.
	kindContract   = "contract"   // A call broke the API contract in Detail.

	reasonExpired   = "expired"
	reasonDraining  = "REASON_DRAINING"
	reasonNoStandby = "no standby"
)

type event struct {
	Kind     string
	Volume   int
	Server   string  `json:",omitempty"`
	Rank     int     `json:",omitempty"`
	Token    uint64  `json:",omitempty"`
	Start    instant `json:",omitempty"`
	End      instant `json:",omitempty"`
	Deadline instant `json:",omitempty"`
	Detail   string  `json:",omitempty"`
}

// recorder appends events to a file without buffering, so that they survive SIGKILL.
type recorder struct {
	mutex sync.Mutex
	file  *os.File
}

func openRecorder(path string) *recorder {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	return &recorder{file: file}
}

func (r *recorder) record(events ...event) {
	if len(events) == 0 {
		return
	}
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	for _, e := range events {
		exitOnError(encoder.Encode(e))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, err := r.file.Write(buffer.Bytes())
	exitOnError(err)
}

func (r *recorder) recordWatchStart(volumes []int, start instant) {
	var events []event
	for _, volume := range volumes {
		events = append(events, event{Kind: kindWatchStart, Volume: volume, Start: start})
	}
	r.record(events...)
}

// clientSpec is the input of one client process.
type clientSpec struct {
	Role        string
	Name        string
	ConfigFile  string
	Listen      string
	Location    string
	Socket      string
	UsesGRPC    bool
	UsesSession bool
	RecordFile  string
	Seed        uint64
	// FailoverTimeout is that of the Go client, or of the agent.
	FailoverTimeout time.Duration
	// CancelAfter, if not 0, is when a Go client withdraws the requests that it made at its start.
	CancelAfter time.Duration
	VolumeIDs   []string
	// Claimed and Watched are indexes into VolumeIDs.
	Claimed, Watched []int
	// Candidates has the names of the servers that compete for each volume.
	Candidates [][]string
}

const (
	roleGoClient         = "go-client"
	roleAgentClient      = "agent-client"
	roleUnreliableClient = "unreliable-client"
	roleCommand          = "command"
	specVariable         = "AUDIT_CLIENT_SPEC"
)

// runClient is the main function of every client process.
func runClient(specFile string) {
	data, err := os.ReadFile(specFile)
	exitOnError(err)
	var spec clientSpec
	exitOnError(json.Unmarshal(data, &spec))
	map[string]func(clientSpec, *recorder){
		roleGoClient: runGoClient, roleAgentClient: runAgentClient, roleUnreliableClient: runUnreliableClient, roleCommand: runCommand,
	}[spec.Role](spec, openRecorder(spec.RecordFile))
}
