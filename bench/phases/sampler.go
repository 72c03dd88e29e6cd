package phases

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

const (
	sampleInterval = 50 * time.Millisecond
	// maxSampleCount ends the sampling after one hour.
	maxSampleCount = int(time.Hour / sampleInterval)
	// jiffy is the unit of /proc/stat.
	jiffy = 10 * time.Millisecond
)

// The states of a CPU. stateSystem includes interrupts, and so the kernel's network stack.
const (
	stateUser = iota
	stateSystem
	stateIOWait
	stateSteal
	stateIdle
	stateCount
)

// CPUTimes is the time that all CPUs of a machine have spent in each state.
type CPUTimes [stateCount]time.Duration

// GetBusyTime returns the time in which the CPUs ran a process or the kernel.
func (t CPUTimes) GetBusyTime() time.Duration { return t[stateUser] + t[stateSystem] }

// ReadCPUTimes reads /proc/stat. It returns zeros if that fails.
func ReadCPUTimes() CPUTimes {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return CPUTimes{}
	}
	defer file.Close()
	var line [256]byte
	size, _ := io.ReadFull(file, line[:]) // A failed read fails the parser.
	return parseCPUTimes(string(line[:size]))
}

func parseCPUTimes(line string) CPUTimes {
	var label string
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal int64
	if _, err := fmt.Sscan(line, &label, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal); err != nil {
		return CPUTimes{}
	}
	return CPUTimes{
		stateUser:   time.Duration(user+nice) * jiffy,
		stateSystem: time.Duration(system+interrupt+softInterrupt) * jiffy,
		stateIOWait: time.Duration(ioWait) * jiffy,
		stateSteal:  time.Duration(steal) * jiffy,
		stateIdle:   time.Duration(idle) * jiffy,
	}
}

// Sample is one reading of a machine's CPUTimes.
type Sample struct {
	At    history.Time `json:"at_ns"`
	Times CPUTimes     `json:"cpu_ns"`
}

// Samples is in time order.
type Samples []Sample

// CollectSamples samples this machine on its reference clock until ctx ends.
func CollectSamples(ctx context.Context) (samples Samples) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for len(samples) < maxSampleCount {
		samples = append(samples, Sample{sharedstate.ReadReferenceClock(), ReadCPUTimes()})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return samples
		}
	}
	return samples
}

func getSamplesPath(directory string, machineIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("machine-%d.cpu", machineIndex))
}

// Save writes the samples to directory, with times that count from timeZero.
func (s Samples) Save(directory string, machineIndex int, timeZero history.Time) error {
	shifted := make(Samples, len(s))
	for index, sample := range s {
		shifted[index] = Sample{sample.At - timeZero, sample.Times}
	}
	content, err := json.Marshal(shifted)
	if err != nil {
		return err
	}
	return os.WriteFile(getSamplesPath(directory, machineIndex), content, 0o644)
}

// LoadSamples reads what Save has written.
func LoadSamples(directory string, machineIndex int) (samples Samples, err error) {
	path := getSamplesPath(directory, machineIndex)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &samples); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return samples, nil
}

// cpuShares is the share of the CPU time in each state.
type cpuShares [stateCount]float64

// computeShares interpolates between the samples. It returns zeros if none covers a part of the interval from start to end.
func (s Samples) computeShares(start, end history.Time) (shares cpuShares) {
	first := max(1, sort.Search(len(s), func(index int) bool { return s[index].At > start }))
	for index := first; index < len(s) && s[index-1].At < end; index++ {
		previous, next := s[index-1], s[index]
		overlap := float64(min(next.At, end)-max(previous.At, start)) / float64(next.At-previous.At)
		for state := range shares {
			shares[state] += overlap * float64(next.Times[state]-previous.Times[state])
		}
	}
	return shares.normalize()
}

func (s cpuShares) normalize() cpuShares {
	total := 0.0
	for _, value := range s {
		total += value
	}
	for state := range s {
		if total > 0 {
			s[state] /= total
		}
	}
	return s
}
