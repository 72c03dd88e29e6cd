package wire

// The kinds of LayerLease. A reply echoes its request's Handle and Counter.
const (
	// From a server to an acceptor.

	KindHeartbeat      Kind = iota + 1 // keeps the session's waiters live; Duration is the base round trip
	KindPrepare                        // registers a waiter with the rank Position (S1)
	KindPropose                        // the second phase; it attaches the record to Group, and renews that (R10)
	KindRenew                          // the same from a holder (R5)
	KindRenewGroup                     // Value is the instance that the sender knows (R10)
	KindRelease                        // also withdraws a waiter; Value is the NodeID of a transfer's target, or 0
	KindReleaseGroup                   // releases every term that is attached to Group; it has no reply
	KindForwardRelease                 // another owner's release (R6), with its tombstone's Data as proof; it has no reply
	KindCheckStandby                   // has the standby named Data, or any, asked whether it can acquire (S8)

	// From an acceptor to a server. The first six are pushed.

	KindPromise      // the record is free for the waiter Handle (S2); Value is its counter, if above the header's HighestCounter
	KindRevoke       // it no longer is
	KindTombstone    // Ballot was released on Key. A handle could name another volume by the time it arrives (R6)
	KindStandbyState // tells the holder of Key whether it has a standby (S8)
	KindPing         // asks the waiter Handle, whose prepare had Counter, for a KindCanAcquire; Value is the question's ID
	KindStandby      // the standby with the NodeID Value has answered
	KindPrepared     // acknowledges a prepare; with FlagPromised it is also a KindPromise
	KindAccept       // the record is attached to the instance Value of Group; Duration is min(D, h); Generation is known in Epoch
	KindBusy         // Ballot and Duration describe another owner's live acceptance
	KindReject       // the counter is too low, or released; Value is as in KindPromise
	KindRefuse       // no vote; Position is a Refusal
	KindGroupAccept  // as KindAccept
	KindGroupRefuse  // as KindRefuse; Value echoes the request's
	KindReleased
	KindNoStandby
)

// KindCheckVote asks whether the acceptor votes in the configuration Epoch of Cell (S8). If it does, it replies with
// a KindCanVote that echoes both.
const (
	KindCheckVote Kind = 60
	KindCanVote   Kind = 61
)

// KindCanAcquire is a standby's answer to the KindPing with the question's ID Handle (S8). It has no reply.
const KindCanAcquire Kind = 62

// KindOwnerExited tells an acceptor, outside any session, that the process of Ballot.Owner has exited (R13).
const KindOwnerExited Kind = 63

// The flags of LayerLease, by the kinds that use them.
const (
	FlagTry        Flags = 1  // KindPrepare: answer without registering
	FlagDemoted    Flags = 2  // KindPrepare: the sender's last attempt failed (S3)
	FlagForced     Flags = 4  // KindPrepare, KindPropose: no generation refuses it (G5)
	FlagLastHolder Flags = 8  // KindPrepare: the sender's term with the token Value has ended, and may be the last one (S3)
	FlagSoleCopy   Flags = 32 // KindPrepare: the sender's replica has the sole-copy flag (S3, G4)
	FlagRegister   Flags = 64 // KindPrepare with FlagTry: register a waiter, unless the record is occupied (S8)
	FlagBlocked    Flags = 16 // KindPropose, KindRenew: another member has a record in the way, so report the tombstones (S6)
	FlagIfLive     Flags = 64 // KindRenew: the term is suspended, so only move its live record, and create none (F7)
	FlagTerm       Flags = 1  // KindRelease, KindForwardRelease, KindTombstone: the holder gave up a running term
	FlagExpired    Flags = 2  // KindRelease: the term passed its deadline or, with FlagTerm, its application failed. The previous release also sends the flag 4
	FlagContested  Flags = 1  // KindPromise: another live waiter exists besides the last holder (S7)
	FlagBusy       Flags = 2  // KindPrepared with FlagTry: another server holds or, with FlagContested, competes
	FlagPromised   Flags = 4  // KindPrepared
	FlagUnblocked  Flags = 8  // KindPromise: the record that blocked the receiver's ballot has ended
	FlagReserve    Flags = 16 // KindPrepare, KindPrepared: the waiter gets no pushes in a burst (R12)
	FlagNoBurst    Flags = 32 // KindPromise: there is no burst, so the reserves take part
	FlagAlone      Flags = 64 // KindPromise: no other waiter is live (S5)
	FlagSucceeded  Flags = 1  // KindRevoke: the member has accepted another owner's ballot since the waiter's last term (S3)
	FlagClosing    Flags = 1  // KindHeartbeat: the sender withdraws all its prepares, permanently
	FlagStandby    Flags = 1  // KindAccept, KindStandbyState
	FlagAll        Flags = 1  // KindCheckStandby: ask not only the first standby
	FlagFallback   Flags = 1  // KindStandby: the member has also asked a standby that precedes this one
)

// Refusal is the reason in a KindRefuse or KindGroupRefuse entry.
type Refusal uint8

// The refusals.
const (
	RefusalStaleStamp  Refusal = iota + 1 // R8: retry at once with this reply's stamp
	RefusalRestartWait                    // R3
	RefusalSuperseded                     // C2: fetch the map
	RefusalNotVoting                      // M2: not a member of the cell, or not enrolled
	RefusalDuration                       // R3: D exceeds max_lease_duration
	RefusalTableFull
	RefusalUnknownGroup    // R10: the group has expired here, or never existed
	RefusalStaleGeneration // G3
)

const voteRequestFields = fieldKey | fieldRequest | fieldCell | fieldMemberHash | fieldGroup | fieldDuration | fieldGeneration

var leaseLayouts = map[Kind]layout{
	KindHeartbeat:      {"heartbeat", fieldDuration},
	KindPrepare:        {"prepare", fieldKey | fieldRequest | fieldCell | fieldMemberHash | fieldValue | fieldPosition | fieldGeneration},
	KindPropose:        {"propose", voteRequestFields},
	KindRenew:          {"renew", voteRequestFields},
	KindRenewGroup:     {"renew_group", fieldHandle | fieldCell | fieldMemberHash | fieldGroup | fieldDuration | fieldValue},
	KindRelease:        {"release", fieldKey | fieldRequest | fieldValue},
	KindOwnerExited:    {"owner_exited", fieldBallot},
	KindReleaseGroup:   {"release_group", fieldGroup},
	KindForwardRelease: {"forward_release", fieldKey | fieldBallot | fieldValue | fieldData},
	KindCheckStandby:   {"check_standby", fieldKey | fieldRequest | fieldData},
	KindPromise:        {"promise", fieldHandle | fieldValue},
	KindRevoke:         {"revoke", fieldHandle},
	KindTombstone:      {"tombstone", fieldKey | fieldBallot | fieldValue | fieldData},
	KindStandbyState:   {"standby_state", fieldKey},
	KindPrepared:       {"prepared", fieldRequest | fieldValue | fieldGeneration},
	KindAccept:         {"accept", fieldRequest | fieldGroup | fieldDuration | fieldValue | fieldCell | fieldGeneration},
	KindBusy:           {"busy", fieldRequest | fieldDuration | fieldBallot},
	KindReject:         {"reject", fieldRequest | fieldValue},
	KindRefuse:         {"refuse", fieldRequest | fieldPosition},
	KindGroupAccept:    {"group_accept", fieldHandle | fieldGroup | fieldDuration | fieldValue},
	KindGroupRefuse:    {"group_refuse", fieldHandle | fieldGroup | fieldPosition | fieldValue},
	KindReleased:       {"released", fieldRequest},
	KindPing:           {"ping", fieldRequest | fieldValue},
	KindCanAcquire:     {"can_acquire", fieldHandle},
	KindCheckVote:      {"check_vote", fieldCell | fieldMemberHash},
	KindCanVote:        {"can_vote", fieldCell},
	KindStandby:        {"standby", fieldRequest | fieldValue},
	KindNoStandby:      {"no_standby", fieldRequest},
}
