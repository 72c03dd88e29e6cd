package wire

// The kinds of LayerLookup.
const (
	// Finding and confirming a holder (R9). A reply echoes its request's Handle and Counter, which is a nonce.

	KindLocate   Kind = iota + 64 // asks an acceptor for a candidate holder
	KindLocated                   // Ballot, Address and Duration describe the live acceptance; Data is its owner's ticket
	KindNoRecord                  // there is none
	KindAccepted                  // pushes a new acceptance to a client that waits
	KindConfirm                   // asks a server whether it holds Key
	KindHeld                      // it has the token Value for Duration; with FlagWatch the term is registered under Relay
	KindNotHeld
	KindEnded // pushes the release of the ballot with the counter Value, if no candidate waits to follow it

	// Relayed confirmation (R11).

	KindAskHeartbeat   // starts the round of Relay; Value is the number of the holder's invalidations that are logged
	KindRelayHeartbeat // Value is their new number, and Data has those that are missing
	KindPoll           // asks for a KindSchedule, which echoes Counter; Value is as in KindRelayHeartbeat
	KindSchedule       // the latest round began at Value, and the next reports are expected in Duration
	KindFetch          // asks for the report of Relay, and its log from the position Counter, or 0 if unknown
	KindInvalidations  // Data is the log from the position Counter to Value, of rounds up to that of Relay
	KindReport         // the round began at Value on the sender's clock and left the log at Counter; Data is a SlotSet of absent holders
)

var lookupLayouts = map[Kind]layout{
	KindLocate:         {"locate", fieldKey | fieldRequest},
	KindLocated:        {"located", fieldRequest | fieldDuration | fieldBallot | fieldAddress | fieldData},
	KindNoRecord:       {"no_record", fieldRequest},
	KindAccepted:       {"accepted", fieldKey | fieldBallot | fieldAddress | fieldData},
	KindConfirm:        {"confirm", fieldKey | fieldRequest},
	KindHeld:           {"held", fieldRequest | fieldDuration | fieldValue | fieldRelay | fieldPosition},
	KindNotHeld:        {"not_held", fieldRequest},
	KindEnded:          {"ended", fieldKey | fieldValue},
	KindAskHeartbeat:   {"ask_heartbeat", fieldRelay | fieldDuration | fieldValue},
	KindRelayHeartbeat: {"relay_heartbeat", fieldRelay | fieldValue | fieldData},
	KindPoll:           {"poll", fieldCounter | fieldValue},
	KindSchedule:       {"schedule", fieldCounter | fieldRelay | fieldDuration | fieldValue},
	KindFetch:          {"fetch", fieldCounter | fieldRelay},
	KindInvalidations:  {"invalidations", fieldCounter | fieldRelay | fieldValue | fieldData},
	KindReport:         {"report", fieldCounter | fieldRelay | fieldDuration | fieldValue | fieldData},
}

// The flags of LayerLookup, by the kinds that use them.
const (
	FlagWait         Flags = 1 // KindLocate: push the next acceptances. Its replies: it will
	FlagWaitIfVacant Flags = 2 // KindLocate: the same, from the second release
	FlagStanding     Flags = 4 // KindLocate: start or renew a standing wait. Counter is the known token, and one KindNoRecord per datagram has the incarnation in its own
	FlagSuccessor    Flags = 8 // KindLocate: also name the first standby. KindLocated: it names that, and precedes the answer
	FlagStarting     Flags = 2 // KindLocated, KindNoRecord: the acceptor has accepted nothing since its start
	FlagDeleted      Flags = 4 // KindNoRecord: the acceptor has accepted nothing for the volume since its deletion
	FlagWatch        Flags = 1 // KindConfirm: register the sender as a watcher. KindHeld: Relay is set
	FlagStopping     Flags = 2 // KindHeld: the holder is about to release, and relies on a standby
	FlagSuspendable  Flags = 4 // KindHeld: Duration ends where a suspension would begin, before the term expires (F10)
	FlagSlot         Flags = 1 // KindPoll: the sender needs a slot. KindSchedule: Relay names it
	FlagStarted      Flags = 4 // KindPoll: the sender is an acceptor that has started as the incarnation Counter. There is no answer
	FlagCollecting   Flags = 2 // KindSchedule: a round is in progress
	FlagAbsent       Flags = 1 // KindRelayHeartbeat: the holder confirms nothing in this round
	FlagAllTerms     Flags = 2 // KindRelayHeartbeat: Data would overflow, so all terms count as invalidated
	FlagLeaving      Flags = 4 // KindRelayHeartbeat: the holder no longer uses this relay

	FlagEveryMajority Flags = 16 // KindLocate with FlagStanding: the client waits at a member of every majority, so push no renewal
)
