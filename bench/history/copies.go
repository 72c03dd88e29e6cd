package history

// CopyState is what one copy of a volume with generations has on its disk from At until its next change.
type CopyState struct {
	At     Time        `json:"at"`
	Volume VolumeIndex `json:"volume"`
	Host   HostID      `json:"host"`
	// Peer has the other copy, if its own Peer is Host.
	Peer HostID `json:"peer"`
	// DataVersion rises whenever a primary acknowledges writes that the other copy lacks. It is 0 on an empty disk.
	DataVersion uint64 `json:"data_version"`
	// Generation is a token and a sequence number, or empty.
	Generation []uint64 `json:"generation"`
	IsSoleCopy bool     `json:"is_sole_copy,omitempty"`
}

// RecordCopyState records the initial or a changed state of a copy.
func (r *Recorder) RecordCopyState(state CopyState) { r.recordJSON(eventCopyState, state) }
