package history

import "testing"

func TestOnlyProvenExitEndsTermBeforeDeadline(t *testing.T) {
	timeline := hostTimeline{servers: []Process{{Start: 0, Stop: 20}, {Start: 30, Stop: 40}}}
	for name, test := range map[string]struct {
		fault       Fault
		expectedEnd Time
	}{
		"proof":                   {Fault{Kind: FaultProvenExit, Start: 30, Hosts: []HostID{1}}, 30},
		"kill":                    {Fault{Kind: "kill", Start: 20, Hosts: []HostID{1}}, 100},
		"pause":                   {Fault{Kind: FaultPause, Start: 20, Hosts: []HostID{1}}, 100},
		"proof before the stop":   {Fault{Kind: FaultProvenExit, Start: 15, Hosts: []HostID{1}}, 100},
		"proof for another host":  {Fault{Kind: FaultProvenExit, Start: 30, Hosts: []HostID{2}}, 100},
		"proof for the successor": {Fault{Kind: FaultProvenExit, Start: 50, Hosts: []HostID{1}}, 100},
	} {
		h := &History{Faults: []Fault{test.fault}, Terms: []Term{{Host: 1, Start: 10, End: 100, Deadline: 100, Reason: EndCrashed}}}
		endTermsAtProvenExits(h, func(_ HostID, at Time) Time { return timeline.findStop(at) })
		if end := h.Terms[0].End; end != test.expectedEnd {
			t.Errorf("%s: End = %d, expected %d", name, end, test.expectedEnd)
		}
	}
}
