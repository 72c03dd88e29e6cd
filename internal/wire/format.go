package wire

import (
	"fmt"
	"strings"
)

var kindNames = [kindCount]string{
	KindPrepare: "prepare", KindPropose: "propose", KindRenew: "renew", KindRelease: "release",
	KindRelayRelease: "relay_release", KindLocate: "locate",
	KindPromise: "promise", KindAccept: "accept", KindBusy: "busy", KindReject: "reject", KindRefuse: "refuse",
	KindTombstone: "tombstone", KindReleased: "released", KindLocated: "located", KindNoRecord: "no_record",
	KindConfirm: "confirm", KindHeld: "held", KindNotHeld: "not_held", KindNotice: "notice", KindWithdraw: "withdraw",
	KindRenewGroup: "renew_group", KindGroupAccept: "group_accept", KindGroupRefuse: "group_refuse",
	KindHeldRelayed: "held_relayed", KindJoinRelay: "join_relay", KindChallenge: "challenge", KindVouch: "vouch",
	KindSubscribe: "subscribe", KindReport: "report", KindProposeInGroup: "propose_in_group", KindForwardedReport: "forwarded_report",
	KindClockSample: "clock_sample", KindStandbys: "standbys",
}

// String describes a decoded entry for a packet trace: its kind and the non-zero fields that the
// kind encodes, except for Key.
func (e *Entry) String() string {
	var text strings.Builder
	if text.WriteString(kindNames[e.Kind]); text.Len() == 0 {
		fmt.Fprintf(&text, "kind_%d", e.Kind)
	}
	write := func(field fieldSet, isSet bool, format string, values ...any) {
		if isSet && fieldsByKind[e.Kind]&field != 0 {
			fmt.Fprintf(&text, format, values...)
		}
	}
	write(^fieldSet(0), e.Flags != 0, " flags=%d", e.Flags)
	write(fieldHandle, true, " handle=%d counter=%d", e.Handle, e.Counter)
	write(fieldCell, true, " cell=%d epoch=%d", e.Cell, e.Epoch)
	write(fieldDuration, e.Duration != 0, " duration=%v", e.Duration)
	write(fieldValue, e.Value != 0, " value=%d", e.Value)
	write(fieldPosition, e.Position != 0, " position=%d", e.Position)
	write(fieldBallot, true, " ballot=%d/%x", e.Ballot.Counter, e.Ballot.Owner[:2])
	write(fieldAddress, true, " address=%v", e.Address)
	write(fieldContacts, len(e.Contacts) > 0, " contacts=%d", len(e.Contacts))
	write(fieldDigest, true, " digest=%x", e.Digest)
	write(fieldRelay, true, " slot=%d round=%d", e.Relay.Slot, e.Relay.Round)
	write(fieldRound, true, " round=%d", e.Relay.Round)
	write(fieldData, len(e.Data) > 0, " data=%x", e.Data)
	return text.String()
}
