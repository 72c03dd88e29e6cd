// Package packed stores the history of one machine of a run in a small file, and merges the
// files of all machines onto the clock of machine 0.
//
// Packing keeps every term, every suspension and a summary of every lookup that is sufficient to judge it,
// provided that the terms meet the scenario's forecast. It
// drops volume labels and the tokens of the lookups that it only counts, and rounds the times of terms to 1 us and of
// lookups and write checks to 0.5 ms. Merging requires the file of every machine.
package packed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	filePattern = "machine-*.history"
	// fileMagic ends with the format version.
	fileMagic     = "VLP4"
	maxHeaderSize = 1 << 30
)

// header is the part of a machine's history that is small enough for JSON.
type header struct {
	Share     history.MachineShare `json:"share"`
	Machine   history.Machine      `json:"machine"`
	Clock     clockMapping         `json:"clock"`
	Processes []history.Process    `json:"processes"`
	Usage     []history.Usage      `json:"usage"`
	Figures   []history.Figure     `json:"figures"`
	Lookups   lookupSummary        `json:"lookups"`
	// Run is set in the file of machine 0. Every machine derives the same from the scenario.
	Run *runHeader `json:"run,omitempty"`
}

type runHeader struct {
	Manifest     history.Manifest      `json:"manifest"`
	End          history.Time          `json:"end"`
	Cells        []history.CellChange  `json:"cells"`
	Faults       []history.Fault       `json:"faults"`
	Checkpoints  []history.Checkpoint  `json:"checkpoints"`
	Disturbances []history.Disturbance `json:"disturbances"`
	WallSteps    []history.WallStep    `json:"wall_steps"`
}

// GetFileName returns the name of a machine's packed history.
func GetFileName(index int) string { return fmt.Sprintf("machine-%d.history", index) }

// Pack writes the history that a machine left in outputDirectory to one file there, and
// returns its path. The machine's processes must have ended, in whatever way. With
// keepsAllLookups the file is larger, and its lookups can be judged whatever the terms are.
func Pack(outputDirectory string, keepsAllLookups bool) (string, error) {
	h, err := loadMachine(outputDirectory)
	if err != nil {
		return "", err
	}
	data, err := encode(h, keepsAllLookups)
	if err != nil {
		return "", fmt.Errorf("pack %s: %w", outputDirectory, err)
	}
	path := filepath.Join(outputDirectory, GetFileName(h.Share.Index))
	return path, os.WriteFile(path, data, 0o644)
}

// loadMachine loads the history. If the machine died, nothing has recorded the stop of its
// processes, so this records it at the last probe.
func loadMachine(outputDirectory string) (*history.History, error) {
	h, err := history.Load(outputDirectory)
	if err != nil {
		return nil, err
	}
	if h.Share == nil || len(h.Probes) == 0 {
		return nil, fmt.Errorf("%s is not the output of one machine of several", outputDirectory)
	}
	lastProbe := h.Probes[len(h.Probes)-1].Sent
	if lastProbe >= h.End {
		return h, nil
	}
	recorder := history.NewMemoryRecorder()
	for _, process := range h.Processes {
		recorder.RecordStop(h.Origin+max(lastProbe, process.Start), process.Host, process.Role)
	}
	if err := recorder.Save(outputDirectory); err != nil {
		return nil, err
	}
	return history.Load(outputDirectory)
}

func encode(h *history.History, keepsAllLookups bool) ([]byte, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	mapping, clockError, err := fitClock(h.Probes)
	if err != nil {
		return nil, err
	}
	machine, expected := describeMachine(h, mapping), &forecast{}
	// A machine that stopped early has not recorded the later disturbances.
	if !keepsAllLookups && !machine.HasStopped {
		expected = newForecast(h.Forecast, h.End)
	}
	lookups, summary, err := foldLookups(h, expected)
	if err != nil {
		return nil, err
	}
	head := header{*h.Share, machine, mapping, h.Processes, sumUsage(h.Usage), h.Figures, summary, nil}
	head.Machine.ClockError = clockError + 1<<fineShift
	if h.Share.Index == 0 {
		head.Run = &runHeader{h.Manifest, h.End, h.Cells, h.Faults, h.Checkpoints, h.Forecast.Disturbances, h.WallSteps}
	}
	text, err := json.Marshal(head)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBufferString(fileMagic)
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	_, err = encoder.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...))
	err = errors.Join(err, encoder.Flush())
	for _, current := range buildTables(h, lookups, selectUsefulEdges(h, clockError)).listAll() {
		err = errors.Join(err, current.write(encoder))
	}
	err = errors.Join(err, encoder.Close())
	return output.Bytes(), err
}

// machineFile is one decoded file. Its records are on the reference clock, except for the
// SentAfter of causal edges. The holders of its lookups are still relative (see flipHolder).
type machineFile struct {
	header
	path    string
	cells   table
	records *history.History
}

func (f *machineFile) read() error {
	data, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	if err := f.decode(data); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return nil
}

func (f *machineFile) decode(data []byte) error {
	compressed, hasMagic := bytes.CutPrefix(data, []byte(fileMagic))
	if !hasMagic {
		return fmt.Errorf("the file does not start with %q: it is not a packed history of this version", fileMagic)
	}
	decoder, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if err := f.decodeHeader(decoder); err != nil {
		return err
	}
	content := newTables()
	for _, current := range content.listAll() {
		if err := current.read(decoder); err != nil {
			return err
		}
	}
	// Reading to the end verifies the checksum.
	if _, err := decoder.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		return errors.Join(errMalformed, err)
	}
	if f.records, err = content.decode(); err != nil {
		return err
	}
	f.cells, f.records.Processes = content.cells, f.Processes
	f.records.ConvertTimes(f.Clock.convert)
	return nil
}

func (f *machineFile) decodeHeader(reader io.Reader) error {
	var size uint32
	if err := binary.Read(reader, binary.LittleEndian, &size); err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(reader, min(int64(size), maxHeaderSize)))
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f.header); err != nil {
		return err
	}
	if len(f.Clock) == 0 || (f.Run != nil) != (f.Share.Index == 0) {
		return errors.New("incomplete header")
	}
	return nil
}
