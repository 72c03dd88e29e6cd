package packed

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// forecastRun has one volume outside the sample, whose first primary is host 1.
type forecastRun struct {
	grant, release, disturbance time.Duration
	isHostDisturbed             bool
	holders                     []history.HostID
	calls                       []time.Duration
}

func (r forecastRun) judge(t *testing.T, keepsAllLookups bool) (checker.Report, history.ForecastLookups) {
	t.Helper()
	const volume = 1
	machines := newTestRun()
	for _, m := range machines {
		m.keepsAllLookups = keepsAllLookups
		m.SetManifest(history.Manifest{VolumeCount: 2, Always: checker.ListCheckNames(), Hosts: []history.Host{{Name: "vm", IsVM: true}, {Name: "a"}, {Name: "b"}}})
		m.RecordVolume(volume, 5, "predicted")
		m.RecordFirstPrimaries([]history.HostID{2, 1})
		if r.isHostDisturbed {
			m.RecordDisturbance(history.Disturbance{At: r.disturbance, Hosts: []history.HostID{1}})
		} else {
			m.RecordDisturbance(history.Disturbance{At: r.disturbance, Volumes: []history.VolumeIndex{volume}})
		}
	}
	vm, primary := machines[0], machines[1]
	primary.BeginTerm(primary.readClock(r.grant), 1, volume, 1, int64(primary.readClock(time.Hour))).EndByRelease(primary.readClock(r.release))
	for index, at := range r.calls {
		vm.RecordLookup(history.Answer{Volume: volume, Holder: r.holders[index], Token: 1, Call: vm.readClock(at), Return: vm.readClock(at + time.Millisecond)})
	}
	h, err := LoadDirectory(packRun(t, machines))
	if err != nil {
		t.Fatal(err)
	}
	result, err := checker.Check(h)
	if err != nil {
		t.Fatal(err)
	}
	return result.Report, h.ForecastLookups
}

func TestPredictedLookupsAreCounted(t *testing.T) {
	run := forecastRun{
		grant: -5 * time.Second, release: 30 * time.Second, disturbance: 30 * time.Second,
		holders: []history.HostID{1, history.NoHost, 2, 1, 1},
		calls:   []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 29500 * time.Millisecond, 31 * time.Second},
	}
	report, counted := run.judge(t, false)
	if counted.Calls != (history.AnswerCount{Total: 2, Unknown: 1}) || len(counted.UnjudgedVolumes) != 0 {
		t.Errorf("counted %+v, expected 2 calls, 1 unknown and no unjudged volume", counted)
	}
	if report.Violations["lookup_not_stale"] != 2 || report.Checked.LookupCalls != 5 {
		t.Errorf("violations %v in %d calls, expected 2 stale lookups in 5", report.Violations, report.Checked.LookupCalls)
	}
}

func TestUnpredictedReleaseNeedsAllLookups(t *testing.T) {
	run := forecastRun{
		grant: -5 * time.Second, release: 10 * time.Second, disturbance: 30 * time.Second, isHostDisturbed: true,
		holders: []history.HostID{1}, calls: []time.Duration{20 * time.Second},
	}
	if _, counted := run.judge(t, false); len(counted.UnjudgedVolumes) != 1 {
		t.Errorf("counted %+v, expected one unjudged volume", counted)
	}
	if report, counted := run.judge(t, true); len(counted.UnjudgedVolumes) != 0 || report.Violations["lookup_not_stale"] != 1 {
		t.Errorf("with all lookups, counted %+v and violations %v, expected one stale lookup", counted, report.Violations)
	}
}

func TestForecastHidesNoStaleLookup(t *testing.T) {
	drawTime := rapid.Map(rapid.IntRange(-8, 24), func(count int) history.Time { return history.Time(count) * 250e6 })
	drawHost := rapid.SampledFrom([]history.HostID{1, 1, 1, 2})
	rapid.Check(t, func(t *rapid.T) {
		const volume = 1
		disturbance := history.Disturbance{At: drawTime.Draw(t, "disturbance").Sub(0), Hosts: []history.HostID{drawHost.Draw(t, "disturbed")}}
		f := newForecast(history.Forecast{FirstPrimaries: []history.HostID{2, 1}, Disturbances: []history.Disturbance{disturbance}}, 5e9)
		term := history.Term{Volume: volume, Host: drawHost.Draw(t, "host"), Start: drawTime.Draw(t, "start") - 2e9, End: drawTime.Draw(t, "end")}
		clockError := time.Duration(rapid.Int64Range(0, 400e6).Draw(t, "clock_error"))
		if len(f.listUnjudgedVolumes([]history.Term{term}, clockError)) > 0 {
			return
		}
		for at := history.Time(-2e9); at < 6e9; at += 50e6 {
			for _, holder := range []history.HostID{1, 2} {
				isHeld := holder == term.Host && term.Start.Add(2*clockError) <= at && at.Add(2*clockError) <= term.End
				series := history.Lookup{Answer: history.Answer{Volume: volume, Holder: holder, Call: min(at, 0), Return: min(at, 0)}, LastCall: at, LastReturn: at}
				if !isHeld && f.isPredicted(&series) {
					t.Fatalf("an answer at %d that names host %d is only counted", at, holder)
				}
			}
		}
	})
}
