package packed

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	// forecastMargin is how long before a disturbance lookups are kept individually. Half of it
	// covers the clock errors of an observer and a holder.
	forecastMargin = time.Second
	// The lookups of one volume in sampledVolumeStride are always kept, for lookups.jsonl.
	sampledVolumeStride = 64
)

// forecast answers until when a host or a volume is undisturbed.
type forecast struct {
	firstPrimaries []history.HostID
	end            history.Time
	hosts          map[history.HostID]history.Time
	volumes        map[history.VolumeIndex]history.Time
}

func newForecast(recorded history.Forecast, end history.Time) *forecast {
	f := &forecast{recorded.FirstPrimaries, end, map[history.HostID]history.Time{}, map[history.VolumeIndex]history.Time{}}
	for _, disturbance := range recorded.Disturbances {
		for _, host := range disturbance.Hosts {
			f.hosts[host] = min(history.Time(disturbance.At), findEnd(f.hosts, host, end))
		}
		for _, volume := range disturbance.Volumes {
			f.volumes[volume] = min(history.Time(disturbance.At), findEnd(f.volumes, volume, end))
		}
	}
	return f
}

func findEnd[Key comparable](disturbedAt map[Key]history.Time, key Key, runEnd history.Time) history.Time {
	if at, isDisturbed := disturbedAt[key]; isDisturbed {
		return at
	}
	return runEnd
}

// getFirstPrimary returns history.NoHost for a volume without a forecast.
func getFirstPrimary(firstPrimaries []history.HostID, volume history.VolumeIndex) history.HostID {
	if volume < 0 || int(volume) >= len(firstPrimaries) {
		return history.NoHost
	}
	return firstPrimaries[volume]
}

// getUndisturbedEnd returns until when the first primary of an initial volume should hold it.
func (f *forecast) getUndisturbedEnd(volume history.VolumeIndex) history.Time {
	return min(findEnd(f.volumes, volume, f.end), findEnd(f.hosts, f.firstPrimaries[volume], f.end))
}

// isPredicted reports whether lookup cannot be stale if its volume's first term meets the forecast.
func (f *forecast) isPredicted(lookup *history.Lookup) bool {
	primary := getFirstPrimary(f.firstPrimaries, lookup.Volume)
	if primary == history.NoHost || lookup.Volume%sampledVolumeStride == 0 || lookup.Holder != primary && lookup.Holder != history.NoHost {
		return false
	}
	end := min(f.getUndisturbedEnd(lookup.Volume), findEnd(f.hosts, lookup.Observer, f.end))
	return min(lookup.Call, lookup.LastCall) >= 0 && max(lookup.Return, lookup.LastReturn).Add(forecastMargin) < end
}

// listUnjudgedVolumes returns the volumes for which isPredicted's condition is not established.
// clockError bounds the difference between any machine's own times and the reference clock.
func (f *forecast) listUnjudgedVolumes(terms []history.Term, clockError time.Duration) []history.VolumeIndex {
	isMet := make([]bool, len(f.firstPrimaries))
	for index := range terms {
		term := &terms[index]
		if term.Host == getFirstPrimary(f.firstPrimaries, term.Volume) && clockError <= forecastMargin/4 &&
			term.Start.Add(forecastMargin/2) <= 0 && term.End.Add(forecastMargin/2) >= f.getUndisturbedEnd(term.Volume) {
			isMet[term.Volume] = true
		}
	}
	var volumes []history.VolumeIndex
	for volume := range history.VolumeIndex(len(isMet)) {
		if !isMet[volume] && volume%sampledVolumeStride != 0 && f.getUndisturbedEnd(volume) > history.Time(forecastMargin) {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}
