package history

// FaultProvenExit is not an event. At Start, the last server process of Hosts has been reaped, and its
// successor is given the proof. A kill, a pause or a partition alone ends no term.
const FaultProvenExit FaultKind = "proven_exit"

// RecordProvenExit records a FaultProvenExit. It must precede the start of the host's next server.
func (r *Recorder) RecordProvenExit(at Time, host HostID) {
	r.BeginFault(Fault{Kind: FaultProvenExit, Label: "proven exit", Start: at, End: at, Hosts: []HostID{host}})
}

// endTermsAtProvenExits shortens each crashed term whose process was the last before a FaultProvenExit.
func endTermsAtProvenExits(h *History, findStop func(HostID, Time) Time) {
	type stoppedProcess struct {
		host HostID
		stop Time
	}
	provenAt := map[stoppedProcess]Time{}
	for index := range h.Faults {
		fault := &h.Faults[index]
		if fault.Kind != FaultProvenExit {
			continue
		}
		for _, host := range fault.Hosts {
			process := stoppedProcess{host, findStop(host, fault.Start-1)}
			earliest, isProven := provenAt[process]
			if process.stop <= fault.Start && (!isProven || fault.Start < earliest) {
				provenAt[process] = fault.Start
			}
		}
	}
	for index := range h.Terms {
		term := &h.Terms[index]
		if term.Reason != EndCrashed {
			continue
		}
		if at, isProven := provenAt[stoppedProcess{term.Host, findStop(term.Host, term.Start)}]; isProven {
			term.ReleaseCall = min(term.GetNominalEnd(), at)
			term.End = min(term.End, at)
			term.SuspendedTail = term.ReleaseCall.Sub(term.End)
		}
	}
}
