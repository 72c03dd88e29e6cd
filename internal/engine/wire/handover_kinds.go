package wire

// The kinds of LayerLookup with which a member asks a holder for a handover. It sends them only to a holder that has
// listed the action in a KindHeld, so a release without them never gets one.
const (
	// KindRequestAction asks the holder of the term of Key with the token Value for the action in Flags, which concerns the
	// server Data. Counter is a nonce from that holder, or 0.
	KindRequestAction Kind = iota + 112
	// KindActionState echoes Key, Handle and Counter. Position is an ActionState, Value a new nonce, and Data an error text.
	KindActionState
)

var handoverLayouts = map[Kind]layout{
	KindRequestAction: {"request_action", fieldKey | fieldRequest | fieldValue | fieldData},
	KindActionState:   {"action_state", fieldKey | fieldRequest | fieldPosition | fieldValue | fieldData},
}

// The flags of remote handovers. A KindHeld has those of the actions that the holder's application accepts.
const (
	FlagDescribe   Flags = 2 // KindConfirm: the KindHeld is to have the holder's rank in Position, and its actions
	FlagHandOver   Flags = 4 // the action: stop, and release the lease to the standby Data, or to the first one
	FlagRemoveCopy Flags = 8 // the action: take the copy on the server Data out of the replica set
)

// ActionState is a holder's answer to a KindRequestAction.
type ActionState uint8

// The values of ActionState.
const (
	ActionNeedsNonce  ActionState = iota + 1 // the nonce is missing, old or used; the request had no effect
	ActionConfirming                         // the holder asks the standby, for this request or an earlier one
	ActionRunning                            // the application has this request or an earlier one
	ActionDone                               // the application has removed the copy
	ActionTermEnded                          // the process does not hold that term
	ActionUnsupported                        // the application has not opted in
	ActionNoStandby                          // no such standby has confirmed, so the application was not asked
	ActionRefused                            // the application has failed, or has kept the lease
)
