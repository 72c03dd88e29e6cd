package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"sync"
)

type eventKind byte

const (
	eventManifest eventKind = iota + 1
	eventCell
	eventFault
	eventCheckpoint
	eventFigure
	eventFaultEnd
	eventRunStart
	eventRunEnd
	eventVolume
	eventClock
	eventProcessStart
	eventProcessStop
	eventFirstVote
	eventCandidate
	eventWithdrawal
	eventUsage
	eventShare
	eventProbe
	eventCausalEdge
	eventFirstPrimaries
	eventDisturbance
	eventWallStep
	eventCopyState
	eventKindCount
)

const initialChunkSize = 1024

// Recorder writes one log. Its methods are safe for concurrent use and return no errors:
// a log that lost a record is marked, Close reports the cause, and reading it fails.
type Recorder struct {
	mutex      sync.Mutex
	storage    storage
	chunks     [][]byte
	writers    [chunkKindCount]chunkWriter
	faultCount int
	slotCount  int64
	err        error
}

// NewMemoryRecorder returns a Recorder that writes to the heap. See Snapshot and Save.
func NewMemoryRecorder() *Recorder { return &Recorder{storage: heapStorage{}} }

// NewFileRecorder returns a Recorder that writes a new file in the history subdirectory of
// outputDirectory. name is a prefix of the file name and need not be unique.
func NewFileRecorder(outputDirectory, name string) (*Recorder, error) {
	file, err := createLogFile(outputDirectory, name)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{storage: &fileStorage{file: file}}
	// The first chunk holds the failure flag, so it must exist before anything can fail.
	if recorder.reserve(chunkEvents, 1); recorder.err != nil {
		return nil, recorder.Close()
	}
	return recorder, nil
}

// Close releases the file and returns the first error. A log is complete without Close.
// Nothing may be recorded afterwards.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.storage.close())
}

// Save writes the log of a memory Recorder to the history subdirectory of outputDirectory.
func (r *Recorder) Save(outputDirectory string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file, err := createLogFile(outputDirectory, "memory")
	if err != nil {
		return err
	}
	for _, data := range r.chunks {
		if _, err := file.Write(data); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(r.err, file.Close())
}

// reserve returns the writer of kind with at least byteCount free bytes.
func (r *Recorder) reserve(kind chunkKind, byteCount int) *chunkWriter {
	writer := &r.writers[kind]
	if len(writer.data)-writer.used >= byteCount {
		return writer
	}
	size := max(min(2*len(writer.data), maxChunkSize), initialChunkSize, byteCount+chunkHeaderSize)
	data, err := r.storage.allocate(size)
	if err != nil {
		r.fail(err)
		data, _ = heapStorage{}.allocate(size)
	} else {
		r.chunks = append(r.chunks, data)
	}
	header := viewWords(data)
	header[headerKind].Store(int64(kind))
	header[headerSize].Store(int64(len(data)))
	header[headerMagic].Store(logMagic)
	*writer = chunkWriter{data: data, used: chunkHeaderSize}
	return writer
}

func (r *Recorder) fail(err error) {
	if r.err == nil {
		r.err = err
	}
	if len(r.chunks) > 0 {
		viewWords(r.chunks[0])[headerFailed].Store(1)
	}
}

// appendEvent writes kind, the time, the values and then a length-prefixed text. The
// caller holds the mutex.
func (r *Recorder) appendEvent(kind eventKind, at Time, text string, values ...int64) {
	writer := r.reserve(chunkEvents, 2+(len(values)+2)*binary.MaxVarintLen64+len(text))
	record := writer.data[writer.used:writer.used]
	record = append(record, byte(kind), byte(len(values)))
	record = binary.AppendVarint(record, int64(at-writer.lastTime))
	for _, value := range values {
		record = binary.AppendVarint(record, value)
	}
	record = append(binary.AppendVarint(record, int64(len(text))), text...)
	writer.lastTime = at
	writer.commit(len(record))
}

func (r *Recorder) recordEvent(kind eventKind, at Time, text string, values ...int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendEvent(kind, at, text, values...)
}

// appendJSON writes an infrequent event. The caller holds the mutex.
func (r *Recorder) appendJSON(kind eventKind, value any) {
	text, err := json.Marshal(value)
	if err != nil {
		r.fail(err)
		return
	}
	r.appendEvent(kind, 0, string(text))
}

func (r *Recorder) recordJSON(kind eventKind, value any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendJSON(kind, value)
}

// SetManifest describes the run. A later call on the same Recorder replaces an earlier one.
func (r *Recorder) SetManifest(manifest Manifest) { r.recordJSON(eventManifest, manifest) }

// MarkStart sets the scenario's time 0. Safety checks also cover the time before it.
func (r *Recorder) MarkStart(at Time) { r.recordEvent(eventRunStart, at, "") }

// MarkEnd ends the run. Call it before shutting any process down.
func (r *Recorder) MarkEnd(at Time) { r.recordEvent(eventRunEnd, at, "") }

// RecordCell records a cell's initial or changed membership. The first membership of a
// cell also applies before its At.
func (r *Recorder) RecordCell(change CellChange) { r.recordJSON(eventCell, change) }

// RecordVolume declares a volume. label identifies it in terms.jsonl and lookups.jsonl, so
// it is unique: normally the text of its ID. An empty label means "volume-INDEX".
func (r *Recorder) RecordVolume(volume VolumeIndex, cell int32, label string) {
	r.recordEvent(eventVolume, 0, label, int64(volume), int64(cell))
}

// RecordClock records a host's clock at power-on and at every change of its rate.
func (r *Recorder) RecordClock(change ClockChange) {
	r.recordEvent(eventClock, change.At, "", int64(change.Host), change.Local, int64(math.Float64bits(change.Rate)))
}

// RecordWallStep records a step of a host's wall clock.
func (r *Recorder) RecordWallStep(step WallStep) {
	r.recordEvent(eventWallStep, step.At, "", int64(step.Host), int64(step.Step))
}

// RecordStart records that a process runs. For an acceptor, at is read just before its
// engine is created; for a server, once its client is open and before it asks for a lease.
func (r *Recorder) RecordStart(at Time, host HostID, role Role) {
	r.recordEvent(eventProcessStart, at, "", int64(host), int64(role))
}

// RecordStop records that a process is about to be killed or to exit. It ends the server's
// candidacies. A stop of a process that is not running is ignored.
func (r *Recorder) RecordStop(at Time, host HostID, role Role) {
	r.recordEvent(eventProcessStop, at, "", int64(host), int64(role))
}

// RecordFirstVote records the first promise or acceptance that an acceptor sends after a start.
func (r *Recorder) RecordFirstVote(at Time, host HostID) {
	r.recordEvent(eventFirstVote, at, "", int64(host))
}

// RecordCandidate records that a server asks for a volume's lease whenever it is free and
// keeps it once granted. That lasts, across terms, until RecordWithdrawal or RecordStop.
// Repeated calls are harmless.
func (r *Recorder) RecordCandidate(at Time, host HostID, volume VolumeIndex) {
	r.recordEvent(eventCandidate, at, "", int64(host), int64(volume))
}

// RecordWithdrawal ends a candidacy: the volume is deleted, remirrored or abandoned, or
// released without asking again.
func (r *Recorder) RecordWithdrawal(at Time, host HostID, volume VolumeIndex) {
	r.recordEvent(eventWithdrawal, at, "", int64(host), int64(volume))
}

// BeginFault adds fault to the timeline. If fault.End is zero, the fault lasts until
// EndFault, or for ever.
func (r *Recorder) BeginFault(fault Fault) FaultID {
	if fault.End == 0 {
		fault.End = Never
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendJSON(eventFault, fault)
	r.faultCount++
	return FaultID(r.faultCount - 1)
}

// EndFault sets the end of a fault that this Recorder began.
func (r *Recorder) EndFault(at Time, id FaultID) { r.recordEvent(eventFaultEnd, at, "", int64(id)) }

// RecordCheckpoint records a checkpoint whose volume set is fixed.
func (r *Recorder) RecordCheckpoint(checkpoint Checkpoint) { r.recordJSON(eventCheckpoint, checkpoint) }

// RecordUsage adds to the resources used between MarkStart and MarkEnd.
func (r *Recorder) RecordUsage(usage Usage) {
	r.recordEvent(eventUsage, 0, "", int64(usage.Host), int64(usage.Role),
		int64(usage.CPU), usage.RSSBytes, usage.PacketCount, usage.ByteCount)
}

// RecordFigure adds a measurement to the report. Values with the same name are summed.
func (r *Recorder) RecordFigure(name string, value float64) {
	r.recordJSON(eventFigure, Figure{name, value})
}
