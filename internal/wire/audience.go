package wire

import "encoding/binary"

const (
	audienceSize = 3
	// Everyone is the audience of a retraction whose followers are not known.
	Everyone Audience = 1<<(8*audienceSize) - 1

	addressedRetractionSize = retractionSize + audienceSize
)

// Audience is a Bloom filter of the followers to which a term was announced. A relay sends a retraction only
// to them, and to one in 512 of the others if there is one.
type Audience uint32

// ComputeAudience returns the audience that consists of node.
func ComputeAudience(node NodeID) Audience {
	hash := uint64(node) * 0x9e3779b97f4a7c15
	return 1<<(hash>>61) | 1<<(8+hash>>58&7) | 1<<(16+hash>>55&7)
}

func (a Audience) appendTo(buffer []byte) []byte {
	return append(buffer, byte(a), byte(a>>8), byte(a>>16))
}

func readAudience(buffer []byte) Audience {
	return Audience(buffer[0]) | Audience(buffer[1])<<8 | Audience(buffer[2])<<16
}

// RetractedTerm is an item in the Data of a KindVouch.
type RetractedTerm struct {
	Hash KeyHash
	// Audience is encoded only with FlagAudiences.
	Audience Audience
}

// AppendTo appends t to the Data of a KindVouch with flags.
func (t RetractedTerm) AppendTo(data []byte, flags Flags) []byte {
	data = binary.LittleEndian.AppendUint32(data, uint32(t.Hash))
	if flags&FlagAudiences != 0 {
		data = t.Audience.appendTo(data)
	}
	return data
}

// RetractedTerms iterates over the Data of a KindVouch.
func (e *Entry) RetractedTerms(yield func(RetractedTerm) bool) {
	size := 4
	if e.Flags&FlagAudiences != 0 {
		size += audienceSize
	}
	for data := e.Data; len(data) >= size; data = data[size:] {
		term := RetractedTerm{KeyHash(binary.LittleEndian.Uint32(data)), Everyone}
		if size > 4 {
			term.Audience = readAudience(data[4:])
		}
		if !yield(term) {
			return
		}
	}
}

// AddressedLog is a log in which each retraction is followed by its audience. Relays keep and exchange this form.
type AddressedLog []byte

// Append returns l with retraction added.
func (l AddressedLog) Append(retraction Retraction, audience Audience) AddressedLog {
	return audience.appendTo(retraction.AppendTo(l))
}

// AppendFiltered appends to report the retractions whose audience includes follower.
func (l AddressedLog) AppendFiltered(report Report, follower Audience) Report {
	for ; len(l) >= addressedRetractionSize; l = l[addressedRetractionSize:] {
		if readAudience(l[retractionSize:])&follower == follower {
			report = append(report, l[:retractionSize]...)
		}
	}
	return report
}

// SplitAddressed returns the parts of a report to a relay, and whether it is well formed.
func (r Report) SplitAddressed() (vouches Report, log AddressedLog, isWellFormed bool) {
	if !r.hasLogOf(addressedRetractionSize) {
		return nil, nil, false
	}
	return r[:r.getLogOffset()], AddressedLog(r[r.getLogOffset():]), true
}
