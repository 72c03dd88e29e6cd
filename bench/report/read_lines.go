package report

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	maxLineLength = 64 << 10
	// linesPerBlock lines are decoded in parallel before the next are read.
	linesPerBlock = 1 << 16
	// maxAbsoluteTime keeps differences between times within 64 bits.
	maxAbsoluteTime = 1 << 61
)

// readLines decodes each non-blank line of a file into a T and passes it to apply, in order.
func readLines[T any](path string, apply func(*T) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, maxLineLength), maxLineLength)
	for lineCount := 0; ; {
		var lines [][]byte
		for len(lines) < linesPerBlock && scanner.Scan() {
			lines = append(lines, bytes.Clone(bytes.TrimSpace(scanner.Bytes())))
		}
		values, errs := decodeLines[T](lines)
		for index, line := range lines {
			if len(line) > 0 && errs[index] == nil {
				errs[index] = apply(&values[index])
			}
			if errs[index] != nil {
				return fmt.Errorf("%s:%d: %w", path, lineCount+index+1, errs[index])
			}
		}
		lineCount += len(lines)
		if err := scanner.Err(); err != nil {
			return fmt.Errorf("%s:%d: %w (a line has at most %d bytes)", path, lineCount+1, err, maxLineLength)
		}
		if len(lines) < linesPerBlock {
			return nil
		}
	}
}

func decodeLines[T any](lines [][]byte) ([]T, []error) {
	values, errs := make([]T, len(lines)), make([]error, len(lines))
	var group sync.WaitGroup
	partSize := len(lines)/runtime.GOMAXPROCS(0) + 1
	for first := 0; first < len(lines); first += partSize {
		group.Go(func() {
			for index := first; index < min(first+partSize, len(lines)); index++ {
				if len(lines[index]) > 0 {
					errs[index] = decodeLine(lines[index], &values[index])
				}
			}
		})
	}
	group.Wait()
	return values, errs
}

func decodeLine(line []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if decoder.InputOffset() != int64(len(line)) {
		return errors.New("text follows the JSON object")
	}
	return nil
}

// nameTable maps names to indexes, and declares the ones that the history lacks.
type nameTable struct {
	history *history.History
	volumes map[string]history.VolumeIndex
	hosts   map[string]history.HostID
}

func newNameTable(h *history.History) *nameTable {
	names := &nameTable{h, make(map[string]history.VolumeIndex, len(h.Volumes)), map[string]history.HostID{}}
	for volume := range history.VolumeIndex(len(h.Volumes)) {
		names.volumes[h.GetVolumeLabel(volume)] = volume
	}
	for index, host := range h.Manifest.Hosts {
		names.hosts[host.Name] = history.HostID(index)
	}
	return names
}

func (n *nameTable) getVolume(label string) history.VolumeIndex {
	volume, isKnown := n.volumes[label]
	if !isKnown {
		volume = history.VolumeIndex(len(n.history.Volumes))
		n.volumes[label] = volume
		n.history.Volumes = append(n.history.Volumes, history.Volume{Cell: -1, Label: label})
	}
	return volume
}

func (n *nameTable) getHost(name string) history.HostID {
	host, isKnown := n.hosts[name]
	if !isKnown {
		host = history.HostID(len(n.history.Manifest.Hosts))
		n.hosts[name] = host
		n.history.Manifest.Hosts = append(n.history.Manifest.Hosts, history.Host{Name: name})
	}
	return host
}

func validateInterval(startKey, endKey string, start, end *history.Time) error {
	switch {
	case start == nil || end == nil:
		return fmt.Errorf("%s and %s are required", startKey, endKey)
	case *end < *start:
		return fmt.Errorf("%s %d is before %s %d", endKey, *end, startKey, *start)
	case *start < -maxAbsoluteTime || *end > maxAbsoluteTime:
		return fmt.Errorf("%s or %s exceeds the limit of %d", startKey, endKey, int64(maxAbsoluteTime))
	}
	return nil
}

type termLine struct {
	Volume    string        `json:"volume"`
	Server    string        `json:"server"`
	Token     uint64        `json:"token"`
	Start     *history.Time `json:"start_ns"`
	End       *history.Time `json:"end_ns"`
	EndReason string        `json:"end_reason"`
}

func parseEndReason(text string) (history.EndReason, error) {
	for reason := range history.EndReason(history.EndReasonCount) {
		if reason.String() == text {
			return reason, nil
		}
	}
	return 0, fmt.Errorf("end_reason is %q; expected released, expired, crashed or running", text)
}

// readTerms replaces the history's terms. A term that matches a recorded one keeps the
// details that the file does not hold, such as its write checks.
func readTerms(path string, names *nameTable) error {
	type termKey struct {
		volume history.VolumeIndex
		host   history.HostID
		start  history.Time
	}
	recorded := names.history.Terms
	recordedIndexes := make(map[termKey]int, len(recorded))
	for index := range recorded {
		recordedIndexes[termKey{recorded[index].Volume, recorded[index].Host, recorded[index].Start}] = index
	}
	names.history.Terms = make([]history.Term, 0, len(recorded))
	return readLines(path, func(line *termLine) error {
		if line.Volume == "" || line.Server == "" {
			return errors.New("volume and server are required")
		}
		reason, err := parseEndReason(line.EndReason)
		if err := cmp.Or(validateInterval("start_ns", "end_ns", line.Start, line.End), err); err != nil {
			return err
		}
		key, end := termKey{names.getVolume(line.Volume), names.getHost(line.Server), *line.Start}, *line.End
		term := history.Term{Volume: key.volume, Host: key.host, Start: key.start, EarlyEnd: history.Never, LastPassedCheck: history.NoTime}
		index, isRecorded := recordedIndexes[key]
		if isRecorded {
			term = recorded[index]
		}
		if !isRecorded || term.End != end {
			term.End, term.SuspendedTail, term.Deadline, term.ReleaseCall = end, 0, end, end
		}
		term.Token, term.Reason = line.Token, reason
		names.history.Terms = append(names.history.Terms, term)
		return nil
	})
}

type lookupLine struct {
	Volume string        `json:"volume"`
	Call   *history.Time `json:"call_ns"`
	Return *history.Time `json:"return_ns"`
	Holder *string       `json:"holder"`
}

// readLookups adds the file's lookups to the history, without an observer.
func readLookups(path string, names *nameTable) error {
	return readLines(path, func(line *lookupLine) error {
		if line.Volume == "" {
			return errors.New("volume is required")
		}
		if err := validateInterval("call_ns", "return_ns", line.Call, line.Return); err != nil {
			return err
		}
		answer := history.Answer{Volume: history.NoVolume, Observer: history.NoHost, Holder: history.NoHost, Call: *line.Call, Return: *line.Return}
		if _, isKnown := names.volumes[line.Volume]; isKnown || line.Volume != names.history.GetVolumeLabel(history.NoVolume) {
			answer.Volume = names.getVolume(line.Volume)
		}
		if line.Holder != nil {
			answer.Holder = names.getHost(*line.Holder)
		}
		names.history.Lookups = append(names.history.Lookups, history.NewCallLookup(answer))
		return nil
	})
}
