package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
)

// eventValueCounts is the number of values in each kind of event that has any.
var eventValueCounts = [eventKindCount]byte{
	eventFaultEnd: 1, eventVolume: 2, eventClock: 3, eventProcessStart: 2, eventProcessStop: 2,
	eventFirstVote: 1, eventCandidate: 2, eventWithdrawal: 2, eventUsage: 6, eventProbe: 3, eventCausalEdge: 3,
	eventWallStep: 2,
}

type event struct {
	kind   eventKind
	at     Time
	values [6]int64
	text   []byte
}

// decoder builds a History. Times are on the recorders' clock until the last step.
type decoder struct {
	history       *History
	processEvents []processEvent
	clockChanges  []ClockChange
	// slotLogs holds the slot chunks of each log.
	slotLogs [][][]byte
	// firstFault is the index in history.Faults of the current log's first fault.
	firstFault                    int
	hasManifest, hasStart, hasEnd bool
}

func decodeLogs(logs []log) (*History, error) {
	d := decoder{history: &History{}}
	d.slotLogs = make([][][]byte, len(logs))
	for logIndex, current := range logs {
		d.firstFault = len(d.history.Faults)
		for _, chunk := range current.chunks {
			switch chunk.kind {
			case chunkLookups:
				d.history.lookupChunks = append(d.history.lookupChunks, chunk.payload)
			case chunkSlots:
				d.slotLogs[logIndex] = append(d.slotLogs[logIndex], chunk.payload)
			default:
				if err := d.decodeEvents(chunk.payload); err != nil {
					return nil, fmt.Errorf("%s: %w", current.name, err)
				}
			}
		}
	}
	switch {
	case !d.hasManifest:
		return nil, errors.New("the history has no manifest")
	case !d.hasStart:
		return nil, errors.New("the run did not reach time 0")
	case !d.hasEnd:
		return nil, errors.New("the run did not reach its end")
	}
	d.history.Processes = buildProcesses(d.processEvents)
	if err := d.decodeSlots(); err != nil {
		return nil, err
	}
	origin := d.history.Origin
	d.history.ConvertTimes(func(at Time) Time { return at - origin })
	return d.history, nil
}

func (d *decoder) decodeEvents(payload []byte) error {
	records := cursor{data: payload}
	var current event
	for records.hasData() {
		current.kind = eventKind(records.readByte())
		valueCount := records.readByte()
		if int(current.kind) >= len(eventValueCounts) || valueCount != eventValueCounts[current.kind] {
			return fmt.Errorf("event of kind %d with %d values: %w", current.kind, valueCount, errTruncated)
		}
		current.at += Time(records.readVarint())
		for index := range valueCount {
			current.values[index] = records.readVarint()
		}
		if current.text = records.readText(); records.err != nil {
			return records.err
		}
		if err := d.applyEvent(&current); err != nil {
			return fmt.Errorf("event of kind %d: %w", current.kind, err)
		}
	}
	return nil
}

func appendDecodedJSON[T any](values *[]T, text []byte) error {
	var value T
	err := json.Unmarshal(text, &value)
	*values = append(*values, value)
	return err
}

func (d *decoder) applyEvent(e *event) error {
	h, host := d.history, HostID(e.values[0])
	switch e.kind {
	case eventManifest:
		d.hasManifest, h.Manifest = true, Manifest{}
		return json.Unmarshal(e.text, &h.Manifest)
	case eventCell:
		return appendDecodedJSON(&h.Cells, e.text)
	case eventFault:
		return appendDecodedJSON(&h.Faults, e.text)
	case eventCheckpoint:
		return appendDecodedJSON(&h.Checkpoints, e.text)
	case eventFigure:
		return appendDecodedJSON(&h.Figures, e.text)
	case eventFaultEnd:
		if e.values[0] < 0 || e.values[0] >= int64(len(h.Faults)-d.firstFault) {
			return fmt.Errorf("fault %d has not begun", e.values[0])
		}
		h.Faults[d.firstFault+int(e.values[0])].End = e.at
	case eventRunStart:
		d.hasStart, h.Origin = true, e.at
	case eventRunEnd:
		d.hasEnd, h.End = true, e.at
	case eventVolume:
		return h.SetVolume(VolumeIndex(e.values[0]), Volume{Cell: int32(e.values[1]), Label: string(e.text)})
	case eventClock:
		d.clockChanges = append(d.clockChanges, ClockChange{host, e.at, e.values[1], math.Float64frombits(uint64(e.values[2]))})
	case eventProcessStart, eventProcessStop:
		d.processEvents = append(d.processEvents, processEvent{e.kind, e.at, host, Role(e.values[1])})
	case eventFirstVote:
		d.processEvents = append(d.processEvents, processEvent{e.kind, e.at, host, RoleAcceptor})
	case eventCandidate, eventWithdrawal:
		h.Candidacies = append(h.Candidacies, CandidacyChange{e.at, VolumeIndex(e.values[1]), host, e.kind == eventCandidate})
	case eventUsage:
		h.Usage = append(h.Usage, Usage{host, Role(e.values[1]), time.Duration(e.values[2]), e.values[3], e.values[4], e.values[5]})
	case eventShare:
		return json.Unmarshal(e.text, &h.Share)
	case eventProbe:
		h.Probes = append(h.Probes, ClockProbe{e.at, time.Duration(e.values[0]), Time(e.values[1]), time.Duration(e.values[2])})
	case eventCausalEdge:
		h.CausalEdges = append(h.CausalEdges, CausalEdge{host, HostID(e.values[1]), Time(e.values[2]), e.at})
	case eventFirstPrimaries:
		return json.Unmarshal(e.text, &h.Forecast.FirstPrimaries)
	case eventWallStep:
		h.WallSteps = append(h.WallSteps, WallStep{e.at, host, time.Duration(e.values[1])})
	case eventCopyState:
		return appendDecodedJSON(&h.CopyStates, e.text)
	case eventDisturbance:
		return appendDecodedJSON(&h.Forecast.Disturbances, e.text)
	default:
		return errTruncated
	}
	return nil
}

// SetVolume declares a volume. Lower indexes that are missing become undeclared volumes.
func (h *History) SetVolume(index VolumeIndex, volume Volume) error {
	if index < 0 || index >= MaxVolumeCount {
		return fmt.Errorf("volume index %d is outside 0 to %d", index, MaxVolumeCount-1)
	}
	for int(index) >= len(h.Volumes) {
		h.Volumes = append(h.Volumes, Volume{Cell: -1})
	}
	h.Volumes[index] = volume
	return nil
}

// ConvertTimes replaces every local time other than Never and NoTime by convert's result,
// which must not decrease with its argument.
// Lookups that are decoded on demand only follow Origin.
func (h *History) ConvertTimes(convert func(Time) Time) {
	update := func(times ...*Time) {
		for _, at := range times {
			if *at != Never && *at != NoTime {
				*at = convert(*at)
			}
		}
	}
	update(&h.End)
	for index := range h.Terms {
		term := &h.Terms[index]
		update(&term.Start, &term.End, &term.Deadline, &term.ReleaseCall, &term.EarlyEnd, &term.LastPassedCheck)
	}
	for index := range h.Suspensions {
		update(&h.Suspensions[index].Start, &h.Suspensions[index].End)
	}
	for index := range h.Lookups {
		lookup := &h.Lookups[index]
		update(&lookup.Call, &lookup.Return, &lookup.LastCall, &lookup.LastReturn)
	}
	for index := range h.Candidacies {
		update(&h.Candidacies[index].At)
	}
	for index := range h.Processes {
		update(&h.Processes[index].Start, &h.Processes[index].Stop, &h.Processes[index].FirstVote)
	}
	for index := range h.Probes {
		update(&h.Probes[index].Sent)
	}
	for index := range h.CausalEdges {
		update(&h.CausalEdges[index].ReceivedAt)
	}
	for index := range h.Cells {
		update(&h.Cells[index].At)
	}
	for index := range h.CopyStates {
		update(&h.CopyStates[index].At)
	}
	for index := range h.WallSteps {
		update(&h.WallSteps[index].At)
	}
	for index := range h.Faults {
		update(&h.Faults[index].Start, &h.Faults[index].End)
	}
	for index := range h.Checkpoints {
		update(&h.Checkpoints[index].From, &h.Checkpoints[index].At)
	}
}
