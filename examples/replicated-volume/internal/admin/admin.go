// Package admin has the operator's commands for running servers. Each can be repeated after an interruption.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	maxCopyCount  = 3
	retryInterval = 100 * time.Millisecond
	// callTimeout is longer than a VM host's, because a busy server must not fail a command.
	callTimeout = 5 * rpc.HeartbeatTimeout
	// deleteTimeout ends the wait for a server whose disk hangs, and which still sends heartbeats.
	deleteTimeout = 10 * time.Second
	// logInterval separates the messages about the reason for which a command waits.
	logInterval = 5 * time.Second
)

// Volume runs the commands for one volume. Servers are named by their addresses.
type Volume struct {
	Leases    *volease.Client
	Transport *rpc.Client
	ID        volease.VolumeID
}

// Create creates the volume with size bytes and one copy on each of servers. The first becomes primary.
func (v Volume) Create(ctx context.Context, size int64, servers []string) error {
	if count := len(slices.Compact(slices.Sorted(slices.Values(servers)))); count != len(servers) || count == 0 || count > maxCopyCount || size <= 0 {
		return fmt.Errorf("the volume has %d bytes on %v, expected a positive size and 1 to %d different servers", size, servers, maxCopyCount)
	}
	if holder, err := v.Leases.Lookup(ctx, v.ID); !errors.Is(err, volease.ErrUnknown) {
		return cmp.Or(err, fmt.Errorf("the volume already exists, and its primary is %s", holder.ServiceAddress))
	}
	argument := rpc.Message{Size: size, Placement: rpc.Placement{Servers: servers}}
	isNew := true
	for _, server := range servers {
		status, err := decodeJSON[store.Status](v.callServer(ctx, server, "open-copy", argument))
		if err != nil {
			return err
		}
		if !slices.Equal(status.Placement.Servers, servers) { // Another of those copies may have data.
			return fmt.Errorf("the volume already has a copy on %s, with the servers %v; create it on those and then move its copies, or use a new volume ID",
				server, status.Placement.Servers)
		}
		if status.Role != replica.RoleEmpty && status.Size != 0 && status.Size != size {
			return fmt.Errorf("the volume already has a copy of %d bytes on %s; create it with that size, or use a new volume ID", status.Size, server)
		}
		isNew = isNew && status.Role == replica.RoleEmpty
		argument.Members = append(argument.Members, status.ID)
	}
	// After an interruption, the copies that were initialized fill the others.
	for index := 0; isNew && index < len(servers); index++ {
		if _, err := v.callServer(ctx, servers[index], "initialize-copy", argument); err != nil {
			return err
		}
	}
	for _, server := range servers {
		if _, err := v.callServer(ctx, server, "start-copy", argument); err != nil {
			return err
		}
	}
	if err := v.WaitForCopies(ctx); err != nil {
		return err
	}
	return v.TransferPrimary(ctx, servers[0])
}

// AddCopy makes the primary fill a new copy on server. WaitForCopies waits until that is current. So does AddCopy while
// another copy is down, because that one could become primary without knowing the new copy.
func (v Volume) AddCopy(ctx context.Context, server string) error {
	var added rpc.Placement // It is the last one with server that this call has seen.
	return v.repeatOnPrimary(ctx, func(primary volease.Holder) error {
		status, err := v.GetStatus(ctx, primary.ServiceAddress)
		if err != nil {
			return err
		}
		argument := rpc.Message{Token: primary.Token, Server: server, Placement: status.Placement}
		if servers := status.Placement.Servers; !slices.Contains(servers, server) {
			if added.Servers != nil && status.Placement.Version.Compare(added.Version) > 0 {
				return fmt.Errorf("%w: a concurrent command has set the placement to %v, without %s", rpc.ErrInvalidRequest, servers, server)
			}
			if len(servers) > maxCopyCount {
				return fmt.Errorf("%w: the volume has %d copies; remove one first", rpc.ErrInvalidRequest, len(servers))
			}
			argument.Placement.Servers = append(argument.Placement.Servers, server)
			if _, err := v.callServer(ctx, server, "open-copy", argument); err != nil {
				return fmt.Errorf("%w: %w", rpc.ErrInvalidRequest, err) // A mistyped address must not enter the placement.
			}
		} else {
			added = status.Placement
		}
		_, err = v.callServer(ctx, primary.ServiceAddress, "set-placement", argument)
		return err
	})
}

// WaitForCopies waits until every copy of the volume is current.
func (v Volume) WaitForCopies(ctx context.Context) error {
	return v.repeatOnPrimary(ctx, func(primary volease.Holder) error {
		_, err := v.waitOnPrimary(ctx, primary)
		return err
	})
}

// waitOnPrimary returns the placement and the members, once they are current. After logInterval it fails with their states.
func (v Volume) waitOnPrimary(ctx context.Context, primary volease.Holder) (rpc.Message, error) {
	waitContext, cancel := context.WithTimeout(ctx, logInterval)
	defer cancel()
	result, err := v.callServer(waitContext, primary.ServiceAddress, "wait", rpc.Message{Token: primary.Token})
	if errors.Is(err, context.DeadlineExceeded) {
		if status, statusError := v.GetStatus(ctx, primary.ServiceAddress); statusError == nil {
			err = errors.New(formatDetails(status))
		}
	}
	return result, err
}

// RemoveCopy verifies the primary's data, keeps the copy on server current until all others are, and then deletes it.
// The server may be down, and the call then does not wait for other copies that are down and stale.
func (v Volume) RemoveCopy(ctx context.Context, server string) error {
	var remaining rpc.Message
	var verifiedToken uint64
	isLost := false
	err := v.repeatOnPrimary(ctx, func(primary volease.Holder) error {
		// The copy on server may have the only intact data of a sector that nothing has read since its damage.
		if primary.ServiceAddress != server && primary.Token != verifiedToken {
			if _, err := v.callServer(ctx, primary.ServiceAddress, "verify", rpc.Message{Token: primary.Token}); err != nil {
				return err
			}
			verifiedToken = primary.Token
		}
		err := v.removeFromPlacement(ctx, primary, server)
		if err == nil {
			if remaining, err = v.waitOnPrimary(ctx, primary); err != nil && v.isLostCopyRemoved(ctx, primary, server) {
				isLost = true
				return nil
			}
		}
		if err == nil && slices.Contains(remaining.Placement.Servers, server) {
			err = errors.New("a concurrent change has added the copy again")
		}
		return err
	})
	if err != nil {
		return err
	}
	if isLost { // If the server returns, its files must stay until all other copies are current.
		slog.Warn("the volume has no copy on this server, but files may be left there, and another copy is down; repeat the command if it returns")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	_, err = v.callServer(ctx, server, "delete-copy", remaining)
	if errors.Is(err, rpc.ErrNoResponse) {
		slog.Warn("the volume has no copy on this server, but files may be left there; repeat the command if it returns", "error", err, "copies", remaining.Placement.Servers)
		return nil
	}
	return err
}

// isLostCopyRemoved reports whether server is down, and no copy that can become primary has it in its placement. Another copy
// must be down too, and all that run must be current.
func (v Volume) isLostCopyRemoved(ctx context.Context, primary volease.Holder, server string) bool {
	if _, err := v.GetStatus(ctx, server); !errors.Is(err, rpc.ErrNoResponse) {
		return false
	}
	status, err := v.GetStatus(ctx, primary.ServiceAddress)
	if err != nil || status.Role != replica.RolePrimary || slices.Contains(status.Placement.Servers, server) {
		return false
	}
	currentCount := 0
	for _, address := range status.Placement.Servers {
		peer, err := v.GetStatus(ctx, address)
		if errors.Is(err, rpc.ErrNoResponse) {
			continue
		}
		if err != nil || peer.IsDamaged || peer.Placement.Version != status.Placement.Version || !slices.Contains(status.Members, peer.ID) {
			return false
		}
		currentCount++
	}
	return currentCount == len(status.Members) && currentCount < len(status.Placement.Servers)
}

func (v Volume) removeFromPlacement(ctx context.Context, primary volease.Holder, server string) error {
	status, err := v.GetStatus(ctx, primary.ServiceAddress)
	if err != nil {
		return err
	}
	placement := status.Placement
	placement.Servers = slices.DeleteFunc(placement.Servers, func(address string) bool { return address == server })
	switch {
	case len(placement.Servers) == 0:
		return fmt.Errorf("%w: %s has the volume's only copy", rpc.ErrInvalidRequest, server)
	case primary.ServiceAddress == server:
		_, err := v.callServer(ctx, server, "transfer", rpc.Message{Token: primary.Token})
		return cmp.Or(err, errors.New("the copy has been primary"))
	}
	_, err = v.callServer(ctx, primary.ServiceAddress, "set-placement", rpc.Message{Token: primary.Token, Placement: placement})
	return err
}

// TransferPrimary makes the copy on server primary, once it is current. All copies stay current.
func (v Volume) TransferPrimary(ctx context.Context, server string) error {
	target, err := v.GetStatus(ctx, server)
	if err != nil {
		return err
	}
	return v.repeatOnPrimary(ctx, func(primary volease.Holder) (err error) {
		for primary.ServiceAddress != server && err == nil {
			if _, err = v.callServer(ctx, primary.ServiceAddress, "transfer", rpc.Message{Token: primary.Token, Server: target.ServerName}); err == nil {
				primary, err = v.Leases.WaitForHolder(ctx, v.ID, primary.Token)
			}
		}
		return err
	})
}

// PromoteCopy makes the copy on server the sole copy, without proof that it is current. Every other copy must be off.
func (v Volume) PromoteCopy(ctx context.Context, server string) error {
	if holder, err := v.Leases.Lookup(ctx, v.ID); !errors.Is(err, volease.ErrUnknown) {
		return cmp.Or(err, fmt.Errorf("the volume needs no promotion: its primary is %s", holder.ServiceAddress))
	}
	_, err := v.callServer(ctx, server, "promote-copy", rpc.Message{})
	return err
}

// GetStatus returns the status of the running copy on server.
func (v Volume) GetStatus(ctx context.Context, server string) (store.Status, error) {
	return decodeJSON[store.Status](v.callServer(ctx, server, "get-status", rpc.Message{}))
}

// repeatOnPrimary calls attempt with the current primary until it succeeds or is invalid, or ctx ends.
func (v Volume) repeatOnPrimary(ctx context.Context, attempt func(volease.Holder) error) error {
	for loggedAt := time.Now(); ; {
		primary, err := v.Leases.Lookup(ctx, v.ID)
		if err == nil {
			err = attempt(primary)
		} else if !errors.Is(err, volease.ErrUnknown) {
			return err
		}
		if err == nil || errors.Is(err, rpc.ErrInvalidRequest) {
			return err
		}
		if time.Since(loggedAt) >= logInterval {
			slog.Info("waiting", "reason", err)
			loggedAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retryInterval):
		}
	}
}

func (v Volume) callServer(ctx context.Context, server, method string, argument rpc.Message) (rpc.Message, error) {
	argument.Volume = v.ID.String()
	return v.Transport.CallWithTimeout(ctx, callTimeout, server, method, argument)
}

func decodeJSON[T any](result rpc.Message, err error) (T, error) {
	var value T
	if err == nil {
		err = json.Unmarshal(result.Data, &value)
	}
	return value, err
}
