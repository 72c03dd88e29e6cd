package phases

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

func convertMilliseconds(count int) history.Time {
	return history.Time(time.Duration(count) * time.Millisecond)
}

// buildSamples returns samples of one CPU that is idle, except in state from start to end.
func buildSamples(state, start, end int) Samples {
	samples := Samples{{At: convertMilliseconds(-5000)}}
	for index, at := range []int{start, end, 5000} {
		previous := samples[index]
		next := Sample{convertMilliseconds(at), previous.Times}
		next.Times[[]int{stateIdle, state, stateIdle}[index]] += next.At.Sub(previous.At)
		samples = append(samples, next)
	}
	return samples
}

// buildHistory returns a run in which host 0 fails at 1 s. Host 1 takes over three of its five remaining volumes, and host 2 one.
func buildHistory() *history.History {
	h := &history.History{
		HostMachines: []int32{0, 1, 2, 0},
		Candidacies:  []history.CandidacyChange{{At: convertMilliseconds(-2000)}},
		Faults: []history.Fault{
			{Start: convertMilliseconds(3000), Hosts: []history.HostID{1}},
			{Start: 0, Kind: history.FaultLink},
			{Start: convertMilliseconds(920), Kind: "power_off", Hosts: []history.HostID{0}},
		},
		Processes: []history.Process{{Host: 0, Stop: convertMilliseconds(1000)}, {Host: 0, Stop: history.Never}, {Host: 1, Stop: 0}},
	}
	for index := range h.HostMachines {
		h.Manifest.Hosts = append(h.Manifest.Hosts, history.Host{Name: fmt.Sprint("host-", index), IsVM: index == 3})
	}
	addTerm := func(volume history.VolumeIndex, host history.HostID, start, end int) {
		h.Terms = append(h.Terms, history.Term{Volume: volume, Host: host, Start: convertMilliseconds(start), End: convertMilliseconds(end)})
	}
	addAnswer := func(source history.LookupSource, volume history.VolumeIndex, observer, holder history.HostID, at int) {
		answer := history.Answer{Volume: volume, Observer: observer, Holder: holder, Return: convertMilliseconds(at)}
		h.Lookups = append(h.Lookups, history.Lookup{Answer: answer, Source: source})
	}
	for volume := range history.VolumeIndex(5) {
		addTerm(volume, 0, -1900, 1400)
	}
	addTerm(5, 1, -500, 5000)
	addTerm(5, 0, -1950, -600)
	addTerm(0, 2, 3500, 5000)
	addTerm(0, 1, 1500, 3400)
	addTerm(1, 1, 1550, 3400)
	addTerm(2, 1, 1600, 3400)
	addTerm(3, 2, 1700, 5000)
	addAnswer(history.SourceWatch, 3, 3, 2, 1750)
	// A later answer, the old holder, a standby's watch and a random lookup do not count.
	addAnswer(history.SourceWatch, 3, 3, 2, 1900)
	addAnswer(history.SourceWatch, 3, 3, 0, 1010)
	addAnswer(history.SourceWatch, 3, 1, 2, 1710)
	addAnswer(history.SourceFolded, 0, 3, 1, 2900)
	return h
}

func TestTableShowsEachPhaseOfTheFirstFault(t *testing.T) {
	samples := []Samples{buildSamples(stateSystem, 1500, 1625), buildSamples(stateUser, 1500, 1700), buildSamples(stateSteal, 1500, 1700)}
	var output strings.Builder
	if err := WriteTable(&output, buildHistory(), samples); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(output.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	expected := []string{
		"servers hold their first leases 1 100 100 100 0/0/0/0/100 host-0 6 of 6 0 0/0/0/0/100",
		"old holders' terms end 1 400 400 400 0/0/0/0/100 host-0 4 of 4 0 0/0/0/0/100",
		"old holders have a first successor 1 500 500 500 0/0/0/0/100 host-0 4 of 4 0 0/0/0/0/100",
		"standbys hold their leases 2 600 700 700 75/0/0/25/0 host-2 1 of 4 2 0/0/0/100/0",
		"VM hosts know the new holders 1 750 750 750 0/50/0/0/50 host-3 1 of 1 0 0/50/0/0/50",
		"",
		"volumes of the fault without a further holder: 1",
	}
	if !slices.Equal(lines[1:], expected) {
		t.Errorf("the table is\n%s\nexpected\n%s", strings.Join(lines[1:], "\n"), strings.Join(expected, "\n"))
	}
}

func TestRunWithoutFaultIsRefused(t *testing.T) {
	if err := WriteTable(new(strings.Builder), &history.History{}, nil); err == nil {
		t.Error("WriteTable returned nil, expected an error")
	}
}

func TestCPUTimesGroupTheColumnsOfProcStat(t *testing.T) {
	times := parseCPUTimes("cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 1")
	expected := CPUTimes{stateUser: 3 * jiffy, stateSystem: 100 * jiffy, stateIOWait: 16 * jiffy, stateSteal: 128 * jiffy, stateIdle: 8 * jiffy}
	if times != expected || times.GetBusyTime() != 103*jiffy {
		t.Errorf("the times are %v with %v busy, expected %v with 1.03s", times, times.GetBusyTime(), expected)
	}
}

func TestSavedSamplesCountFromTimeZero(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	samples, directory := CollectSamples(ctx), t.TempDir()
	if err := samples.Save(directory, 7, samples[0].At-5); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadSamples(directory, 7)
	if expected := (Sample{5, samples[0].Times}); err != nil || len(loaded) != len(samples) || loaded[0] != expected {
		t.Errorf("LoadSamples returned %v and %v, expected %v first", loaded, err, expected)
	}
}
