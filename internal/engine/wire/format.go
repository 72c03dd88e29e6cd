package wire

import (
	"fmt"
	"strings"
)

// String describes a decoded entry for a packet trace: its kind and the non-zero fields that the
// kind encodes, except for Key.
func (e *Entry) String() string {
	var text strings.Builder
	text.WriteString(layouts[e.Kind].name)
	write := func(field fieldSet, isSet bool, format string, values ...any) {
		if isSet && (layouts[e.Kind].fields|fieldFlags)&field != 0 {
			fmt.Fprintf(&text, format, values...)
		}
	}
	write(fieldFlags, e.Flags != 0, " flags=%d", e.Flags)
	write(fieldHandle, true, " handle=%d", e.Handle)
	write(fieldCounter, true, " counter=%d", e.Counter)
	write(fieldCell, e.Epoch != 0, " cell=%d epoch=%d", e.Cell, e.Epoch)
	write(fieldMemberHash, e.MemberHash != 0, " member_hash=%08x", e.MemberHash)
	write(fieldGroup, true, " group=%d", e.Group)
	write(fieldDuration, e.Duration != 0, " duration=%v", e.Duration)
	write(fieldValue, e.Value != 0, " value=%d", e.Value)
	write(fieldPosition, e.Position != 0, " position=%d", e.Position)
	write(fieldBallot, true, " ballot=%d/%x", e.Ballot.Counter, e.Ballot.Owner[:2])
	write(fieldAddress, true, " address=%v", e.Address)
	write(fieldRelay, true, " slot=%d round=%d", e.Relay.Slot, e.Relay.Round)
	write(fieldGeneration, e.Generation.IsSet, " generation=%d.%d", e.Generation.Token, e.Generation.Sequence)
	write(fieldData, len(e.Data) > 0, " data=%x", e.Data)
	return text.String()
}
