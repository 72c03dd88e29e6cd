package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
)

// earlyEndTolerance absorbs the rounding in converting a deadline to the reference clock.
const earlyEndTolerance Time = 1000

type processEvent struct {
	kind eventKind
	at   Time
	host HostID
	role Role
}

// buildProcesses pairs starts with stops and first votes. The result is sorted by host,
// role and start.
func buildProcesses(events []processEvent) []Process {
	slices.SortStableFunc(events, func(a, b processEvent) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.role, b.role), cmp.Compare(a.at, b.at))
	})
	var processes []Process
	for _, e := range events {
		var last *Process
		if count := len(processes); count > 0 && processes[count-1].Host == e.host && processes[count-1].Role == e.role {
			last = &processes[count-1]
		}
		switch {
		case e.kind == eventFirstVote && last == nil:
			// A vote without a start has waited for no time.
			processes = append(processes, Process{e.host, e.role, e.at, Never, e.at})
		case e.kind == eventFirstVote:
			last.FirstVote = min(last.FirstVote, e.at)
		case last != nil:
			last.Stop = min(last.Stop, e.at)
		}
		if e.kind == eventProcessStart {
			processes = append(processes, Process{e.host, e.role, e.at, Never, Never})
		}
	}
	return processes
}

// hostTimeline is what is needed to interpret the terms of one host.
type hostTimeline struct {
	servers []Process
	clocks  []ClockChange
}

func (d *decoder) buildHostTimelines() map[HostID]hostTimeline {
	timelines := map[HostID]hostTimeline{}
	for _, process := range d.history.Processes {
		if process.Role == RoleServer {
			timeline := timelines[process.Host]
			timeline.servers = append(timeline.servers, process)
			timelines[process.Host] = timeline
		}
	}
	slices.SortStableFunc(d.clockChanges, func(a, b ClockChange) int { return cmp.Compare(a.At, b.At) })
	for _, change := range d.clockChanges {
		timeline := timelines[change.Host]
		timeline.clocks = append(timeline.clocks, change)
		timelines[change.Host] = timeline
	}
	return timelines
}

// findStop returns the stop of the last server process that started at or before at.
func (t hostTimeline) findStop(at Time) Time {
	index := sort.Search(len(t.servers), func(index int) bool { return t.servers[index].Start > at })
	if index == 0 {
		return Never
	}
	return t.servers[index-1].Stop
}

// convertDeadline returns the reference time at which the clock of a process that ran from
// start to stop reads local. Changes from stop onwards, such as a reboot, do not apply.
func (t hostTimeline) convertDeadline(local int64, start, stop Time) Time {
	if len(t.clocks) == 0 {
		return Time(local)
	}
	index := max(sort.Search(len(t.clocks), func(index int) bool { return t.clocks[index].At > start })-1, 0)
	rate := 1.0
	for ; index+1 < len(t.clocks) && t.clocks[index+1].At < stop && t.clocks[index+1].Local < local; index++ {
		rate = cmp.Or(t.clocks[index].Rate, rate)
	}
	change := t.clocks[index]
	// A clock that never resumed is extrapolated at its last running rate.
	rate = cmp.Or(change.Rate, rate)
	return change.At + Time(math.Ceil(float64(local-change.Local)/rate))
}

func (d *decoder) decodeSlots() error {
	h, timelines := d.history, d.buildHostTimelines()
	var kindCounts [256]int
	for _, payload := range slices.Concat(d.slotLogs...) {
		for offset := 0; offset+slotSize <= len(payload); offset += slotSize {
			kindCounts[payload[offset+7]]++
		}
	}
	h.Terms = make([]Term, 0, kindCounts[slotKindTerm])
	h.Lookups = make([]Lookup, 0, kindCounts[slotKindWatch])
	for _, chunks := range d.slotLogs {
		if err := decodeSlotLog(h, chunks, timelines); err != nil {
			return err
		}
	}
	endTermsAtProvenExits(h, func(host HostID, at Time) Time { return timelines[host].findStop(at) })
	return nil
}

func decodeSlotLog(h *History, chunks [][]byte, timelines map[HostID]hostTimeline) error {
	validity := validityDecoder{history: h, timelines: timelines, livenessDeadlines: map[int64]int64{}}
	slotIndex := int64(0)
	for _, payload := range chunks {
		for ; len(payload) >= slotSize; payload, slotIndex = payload[slotSize:], slotIndex+1 {
			var slot [8]int64
			for index := range slot {
				slot[index] = int64(binary.LittleEndian.Uint64(payload[8*index:]))
			}
			host, volume := HostID(slot[slotHeader]>>32&0xffffff), VolumeIndex(slot[slotHeader])
			switch kind := slot[slotHeader] >> 56; kind {
			case slotKindTerm:
				term := decodeTerm(&slot, timelines[host], h.End)
				term.Host, term.Volume = host, volume
				if slot[termFlags]&flagHasValidity != 0 {
					validity.terms = append(validity.terms, termValidity{slotIndex, len(h.Terms), NoTime})
				}
				h.Terms = append(h.Terms, term)
			case slotKindWatch:
				answer := Answer{volume, host, HostID(slot[watchHolder]), uint64(slot[slotToken]), Time(slot[watchFirstCall]), Time(slot[watchFirstReturn])}
				h.Lookups = append(h.Lookups, Lookup{answer, Time(slot[watchLastCall]), Time(slot[watchLastReturn]), uint32(slot[watchCount]), SourceWatch})
			case slotKindLiveness:
				validity.livenessDeadlines[slotIndex] = slot[livenessDeadline]
			case slotKindValidity:
				if err := validity.addPeriod(&slot); err != nil {
					return err
				}
			default:
				return fmt.Errorf("slot of kind %d: %w", kind, errTruncated)
			}
		}
	}
	validity.endTerms()
	return nil
}

func decodeTerm(slot *[8]int64, timeline hostTimeline, runEnd Time) Term {
	start, ended := Time(slot[termStart]), Time(slot[termEnded])
	stop := timeline.findStop(start)
	deadline := timeline.convertDeadline(slot[termDeadline], start, stop)
	term := Term{
		Token: uint64(slot[slotToken]), Start: start, End: deadline, Deadline: deadline, ReleaseCall: deadline,
		EarlyEnd: Never, LastPassedCheck: Time(slot[termLastPassedCheck]),
		DeadlineDecreased: slot[termFlags]&flagDeadlineDecreased != 0,
	}
	if term.LastPassedCheck == Never {
		term.LastPassedCheck = NoTime
	}
	switch lost := min(ended, deadline); {
	case slot[termFlags]&flagReleased != 0 && ended <= deadline:
		term.Reason, term.End, term.ReleaseCall = EndReleased, ended, min(ended, Time(slot[termReleaseCall]))
	case stop <= lost && stop < runEnd:
		term.Reason = EndCrashed
	case lost >= runEnd:
		term.Reason = EndRunning
	default:
		term.Reason = EndExpired
		if ended < deadline-earlyEndTolerance {
			term.EarlyEnd = ended
		}
	}
	return term
}
