package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

var errKeyIDInUse = errors.New("in use with another secret")

// checkKeyringEdit returns an error if the acceptors show that previous has missed a step of a rotation.
// Acceptors that do not answer cause only a warning, so that the keyring of a stopped cluster can be edited.
func checkKeyringEdit(command *cobra.Command, node config.Node, previous, next *keyring.Keyring) error {
	m, err := findMapWithAnyKey(command, node, previous)
	switch {
	case m != nil && m.ClusterID != previous.ClusterID:
		return nil
	case errors.Is(err, control.ErrUnauthenticated):
		return newRejectedKeyringError(node.Acceptors)
	case m == nil:
		fmt.Fprintln(command.ErrOrStderr(), "warning: keys not compared with the acceptors:", err)
		return command.Context().Err()
	}
	results := control.CallEach(m.Acceptors, func(acceptor placement.Acceptor) (string, error) {
		return acceptor.Name, compareKeys(command.Context(), acceptor, previous, next)
	})
	const advice = "this keyring is outdated: replace it with the newest of the acceptors' keyrings, and continue the rotation from there"
	var rejectingNames, uncheckedNames []string
	for _, result := range results {
		if errors.Is(result.Err, errKeyIDInUse) {
			return fmt.Errorf("%w; %s", result.Err, advice)
		}
		if errors.Is(result.Err, control.ErrKeyRejected) {
			rejectingNames = append(rejectingNames, result.Value)
		}
		if result.Err != nil {
			uncheckedNames = append(uncheckedNames, result.Value)
		}
	}
	if len(rejectingNames) > 0 {
		return newRejectedKeyringError(rejectingNames)
	}
	if len(uncheckedNames) > 0 {
		fmt.Fprintln(command.ErrOrStderr(), "warning: keys not compared with", control.JoinLimited(uncheckedNames))
	}
	return command.Context().Err()
}

func newRejectedKeyringError(acceptors []string) error {
	return fmt.Errorf("%s reject all of its keys; this keyring or theirs is outdated: replace the one with the lower key IDs", control.JoinLimited(acceptors))
}

// findMapWithAnyKey returns the newest map that it finds, or nil, and the error of asking node.Acceptors with each of keys.
func findMapWithAnyKey(command *cobra.Command, node config.Node, keys *keyring.Keyring) (*placement.Map, error) {
	publicKey, err := placement.ParsePublicKey(node.ClusterPublicKey)
	if err != nil {
		return nil, err
	}
	var m *placement.Map
	for _, key := range keys.Keys {
		candidate := *keys
		candidate.PrimaryID = key.ID
		var fetched control.SignedMap
		fetched, err = control.FetchMap(command.Context(), control.FetchOptions{Addresses: node.Acceptors, PublicKey: publicKey, Keyring: &candidate})
		m = fetched.Map
		if !errors.Is(err, control.ErrUnauthenticated) {
			break
		}
	}
	if view, viewError := openClusterView(command); viewError == nil && (m == nil || view.m.Version > m.Version) {
		m = view.m
	}
	return m, err
}

// compareKeys returns errKeyIDInUse if acceptor has another secret under the ID of the primary key or a new key of next.
// It ignores the other keys, so that an ID with two secrets can be withdrawn.
func compareKeys(ctx context.Context, acceptor placement.Acceptor, previous, next *keyring.Keyring) error {
	var status control.Status
	var err error
	for _, key := range previous.Keys {
		if status, err = getStatusWithKey(ctx, acceptor, *previous, key.ID); !errors.Is(err, control.ErrUnauthenticated) {
			break
		}
	}
	if err != nil {
		return err
	}
	for _, key := range next.Keys {
		_, isExisting := previous.FindKey(key.ID)
		if isExisting && key.ID != next.PrimaryID || !slices.Contains(status.KeyIDs, key.ID) {
			continue
		}
		if _, err := getStatusWithKey(ctx, acceptor, *next, key.ID); errors.Is(err, control.ErrUnauthenticated) {
			return fmt.Errorf("key ID %d is %w on %s", key.ID, errKeyIDInUse, acceptor.Name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func getStatusWithKey(ctx context.Context, acceptor placement.Acceptor, keys keyring.Keyring, keyID uint32) (control.Status, error) {
	keys.PrimaryID = keyID
	return control.Client{Keyring: &keys}.GetStatus(ctx, acceptor)
}
