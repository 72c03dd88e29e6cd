package volease

import (
	"errors"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Errors from acquiring and looking up.
var (
	// ErrUnknown means that no server confirmed holding the lease during the lookup.
	ErrUnknown = errors.New("volease: the holder is unknown")
	// ErrHeld means that TryAcquire found the lease held or being acquired elsewhere.
	ErrHeld = errors.New("volease: the lease is held elsewhere")
	// ErrUnavailable means that no majority of the volume's cell voted for TryAcquire in time.
	ErrUnavailable = errors.New("volease: no majority of the cell voted in time")
	// ErrCancelled means that LeaseSet.Cancel withdrew the request before it was granted.
	ErrCancelled = errors.New("volease: the request was cancelled")
	// ErrReadOnly means that the client's credential permits only lookups.
	ErrReadOnly = errors.New("volease: a read-only credential cannot acquire leases")
	// ErrKeyRejected means that the acceptors do not have the client's key; see Client.KeyError. An error that
	// matches it also matches ErrUnknown or ErrUnavailable if it is from a lookup or TryAcquire.
	ErrKeyRejected = errors.New("volease: the acceptors reject the key")
	// ErrDenied means that an operator has excluded this server. An error that matches it also matches ErrKeyRejected.
	ErrDenied = errors.New("volease: the server is on the deny list")
	// ErrLimit means that a call exceeds one of the client's limits, which the package documentation lists.
	ErrLimit = errors.New("volease: a limit of the client is exceeded")
	// ErrClosed means that the Client, LeaseSet or Watcher has been closed.
	ErrClosed = errors.New("volease: closed")
)

// Errors from a Lease.
var (
	// ErrReleased means that the term ended by Release or Transfer.
	ErrReleased = errors.New("volease: the lease was released")
	// ErrExpired means that the term passed its deadline.
	ErrExpired = errors.New("volease: the lease expired")
	// ErrNoStandby means that Transfer or ConfirmStandby found no such standby. The lease is still held.
	ErrNoStandby = errors.New("volease: no such standby waits for the lease")
)

// Errors about a volume ID.
var (
	// ErrInvalidVolumeID means that the text is not a volume ID, or that its checksum is wrong.
	ErrInvalidVolumeID = placement.ErrInvalidVolumeID
	// ErrOtherCluster means that the ID was generated in another cluster.
	ErrOtherCluster = placement.ErrOtherCluster
	// ErrUnknownHome means that the cluster map lacks the ID's home.
	ErrUnknownHome = placement.ErrUnknownHome
)
