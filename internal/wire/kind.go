package wire

import "time"

// Kind is the type of an Entry. Every reply echoes its request's Handle and Counter.
type Kind uint8

// The entry kinds. Their values are part of the format.
const (
	// From a proposer to an acceptor.

	KindPrepare      Kind = iota + 1 // FlagWait asks for a KindNotice if the blocking ballot is released
	KindPropose                      // the second phase
	KindRenew                        // a propose by a holder (R5); a non-zero Value attaches the record to that group (R10)
	KindRelease                      // Contacts lists the standbys to notify, in order
	KindRelayRelease                 // another owner's release (R6); it has no reply
	KindLocate                       // asks for a candidate holder (R9); Counter is a nonce

	// From an acceptor to a proposer.

	KindPromise
	KindAccept    // Duration is min(D, h)
	KindBusy      // Ballot, Address and Duration describe the live acceptance
	KindReject    // the header's HighestCounter is at least the promised counter
	KindRefuse    // no vote; Value is a Refusal
	KindTombstone // a released Ballot; it precedes the verdict that it accompanies
	KindReleased  // FlagContended tells that another server asked for the lease
	KindLocated   // as KindBusy
	KindNoRecord

	// Between proposers. Acceptors send KindNotice too.

	KindConfirm  // asks a candidate whether it holds (R9); Counter is a nonce, Value the standby's rank
	KindHeld     // Value is the token, Duration the time left, Position the standby's position
	KindNotHeld  // the replier does not hold the lease
	KindNotice   // Ballot was released; with FlagPositioned, Position is the receiver's turn
	KindWithdraw // the sender is no longer a standby

	// Group renewal (R10). Counter is the group's ID.

	KindRenewGroup
	KindGroupAccept // as KindAccept
	KindGroupRefuse // as KindRefuse

	// Relayed confirmations (R11).

	KindHeldRelayed // as KindHeld; the term is announced under Relay
	KindJoinRelay   // holder to relay; Value is the holder's generation
	KindChallenge   // relay to holder; Value is the generation that the relay knows, Duration the least time left
	KindVouch       // holder to relay; Value is the generation, Data a RetractedTerm for each retraction since the challenge's
	KindSubscribe   // follower or relay to relay; Counter is a nonce, Relay.Round the first round whose log it needs
	KindReport      // relay to follower; Data is part Position of a Report, Value the nanoseconds that the subscribe waited, Handle the rounds in the log, or 0 without FlagStanding

	KindProposeInGroup // a propose that attaches the record to the group Value (R14)

	KindForwardedReport // a KindReport from the follower's own relay, on a round of another (R11)
	KindClockSample     // follower to relay; only the header's send time matters (R11)

	KindStandbys // follows a holder's KindNotice; Contacts lists the other standbys

	kindCount
)

// Flags qualify an Entry. Their meaning depends on its Kind.
type Flags uint8

// The flags, by the kinds that use them.
const (
	FlagWait       Flags = 1 // KindPrepare
	FlagTransfer   Flags = 1 // KindRelease: the first contact is the chosen successor
	FlagTerm       Flags = 2 // KindRelease, KindNotice from an acceptor: the ballot held the lease until its release
	FlagContended  Flags = 1 // KindReleased
	FlagPositioned Flags = 1 // KindNotice
	FlagDeferred   Flags = 2 // KindNotice from the holder: its release waits behind other notices
	FlagStandby    Flags = 1 // KindConfirm, KindHeld: register the sender as a standby
	FlagFollow     Flags = 2 // KindConfirm: send a KindNotice when the term is released
	FlagUnclaimed  Flags = 1 // KindNotHeld: the replier does not wait for the lease either
	FlagRetractAll Flags = 1 // KindVouch
	FlagAudiences  Flags = 2 // KindVouch: each retraction has an Audience. KindChallenge: the relay accepts that
	FlagForwarding Flags = 1 // KindChallenge: the relay accepts a KindSubscribe that names another relay
	FlagStanding   Flags = 1 // KindSubscribe: report on StandingRounds rounds, not on one
	FlagLastPart   Flags = 1 // KindReport, KindForwardedReport
)

// Refusal is the reason in a KindRefuse entry.
type Refusal uint64

// The refusals.
const (
	RefusalStaleStamp  Refusal = iota + 1 // R8: retry at once with this reply's stamp
	RefusalRestartWait                    // R3: Duration is the time left
	RefusalSuperseded                     // C2: fetch the map
	RefusalNotVoting                      // C4: not a member of the cell, or still catching up
	RefusalDuration                       // R3: D exceeds max_lease_duration
	RefusalTableFull
	RefusalMismatch // R10: the acceptor has other records in the group
)

// NoticeRepeatDelay is how long after a release the acceptors repeat the holder's notice, unless a standby has acted on it.
const NoticeRepeatDelay = 50 * time.Millisecond

// TransferPositionOffset is added to the positions of the standbys behind a chosen successor.
const TransferPositionOffset = 128

// ComputePosition returns the turn of the standby at index in a release's contact list.
func ComputePosition(index int, flags Flags) uint8 {
	if index > 0 && flags&FlagTransfer != 0 {
		index += TransferPositionOffset
	}
	return uint8(index)
}

type fieldSet uint16

const (
	fieldKey    fieldSet = 1 << iota
	fieldHandle          // Handle and Counter
	fieldCell            // Cell and Epoch
	fieldDuration
	fieldValue
	fieldPosition
	fieldBallot
	fieldAddress
	fieldContacts
	fieldDigest
	fieldRelay
	fieldRound // Relay.Incarnation and Relay.Round
	fieldData
)

// fieldsByKind lists the Entry fields that each kind encodes.
var fieldsByKind = [kindCount]fieldSet{
	KindPrepare:      fieldKey | fieldHandle | fieldCell,
	KindPropose:      fieldKey | fieldHandle | fieldCell | fieldDuration,
	KindRenew:        fieldKey | fieldHandle | fieldCell | fieldDuration | fieldValue,
	KindRelease:      fieldKey | fieldHandle | fieldContacts,
	KindRelayRelease: fieldKey | fieldBallot,
	KindLocate:       fieldKey | fieldHandle,
	KindPromise:      fieldHandle,
	KindAccept:       fieldHandle | fieldDuration,
	KindBusy:         fieldHandle | fieldDuration | fieldBallot | fieldAddress,
	KindReject:       fieldHandle,
	KindRefuse:       fieldHandle | fieldDuration | fieldValue,
	KindTombstone:    fieldHandle | fieldBallot,
	KindReleased:     fieldHandle,
	KindLocated:      fieldHandle | fieldDuration | fieldBallot | fieldAddress,
	KindNoRecord:     fieldHandle,
	KindConfirm:      fieldKey | fieldHandle | fieldValue,
	KindHeld:         fieldHandle | fieldDuration | fieldValue | fieldPosition,
	KindNotHeld:      fieldHandle,
	KindNotice:       fieldKey | fieldPosition | fieldBallot,
	KindWithdraw:     fieldKey,
	KindStandbys:     fieldKey | fieldContacts,
	KindHeldRelayed:  fieldHandle | fieldDuration | fieldValue | fieldPosition | fieldRelay,
	KindJoinRelay:    fieldValue,
	KindChallenge:    fieldDuration | fieldValue | fieldRelay,
	KindVouch:        fieldValue | fieldRelay | fieldData,
	KindSubscribe:    fieldHandle | fieldRelay,
	KindReport:       fieldHandle | fieldDuration | fieldValue | fieldPosition | fieldRelay | fieldData,
	KindRenewGroup:   fieldHandle | fieldCell | fieldDuration | fieldDigest,
	KindGroupAccept:  fieldHandle | fieldDuration,
	KindGroupRefuse:  fieldHandle | fieldDuration | fieldValue,

	KindForwardedReport: fieldHandle | fieldDuration | fieldValue | fieldPosition | fieldRound | fieldData,
	KindProposeInGroup:  fieldKey | fieldHandle | fieldCell | fieldDuration | fieldValue,
}
