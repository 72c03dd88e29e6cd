package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/replica"
)

// DrainServer hands over every volume of which server is primary. Its copies stay current, and can win again.
func DrainServer(ctx context.Context, transport *rpc.Client, server string) error {
	_, err := transport.CallWithTimeout(ctx, callTimeout, server, "drain", rpc.Message{})
	return err
}

// ListStatuses returns the statuses of all copies on server.
func ListStatuses(ctx context.Context, transport *rpc.Client, server string) ([]store.Status, error) {
	return decodeJSON[[]store.Status](transport.CallWithTimeout(ctx, callTimeout, server, "list-statuses", rpc.Message{}))
}

// PrintStatuses writes a table of the copies of volume on servers, or of all their copies if volume is the zero value.
func PrintStatuses(ctx context.Context, output io.Writer, transport *rpc.Client, volume volease.VolumeID, servers []string) error {
	var rows []string
	var failures error
	for _, server := range servers {
		statuses, err := ListStatuses(ctx, transport, server)
		failures = errors.Join(failures, err)
		for _, status := range statuses {
			if volume == (volease.VolumeID{}) || volume == status.Volume {
				rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\n", status.Volume, server, status.Role, formatDetails(status)))
			}
		}
	}
	slices.Sort(rows)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "VOLUME\tSERVER\tROLE\tDETAILS\n", strings.Join(rows, ""))
	return errors.Join(failures, table.Flush())
}

func formatDetails(status store.Status) string {
	var details []string
	if status.IsSuspended {
		details = append(details, "SUSPENDED")
	}
	if status.IsDegraded {
		details = append(details, "DEGRADED")
	}
	if status.IsDamaged {
		details = append(details, "DAMAGED")
	}
	if status.Role == replica.RolePrimary {
		details = append(details, fmt.Sprintf("%d of %d copies current", status.CurrentCopyCount, 1+len(status.Peers)))
	}
	for _, peer := range status.Peers {
		if peer.State != replica.PeerCurrent {
			details = append(details, strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", peer.Server, peer.State, peer.Error), ": "))
		}
	}
	if status.Failure != "" {
		details = append(details, status.Failure)
	}
	return strings.Join(strings.Fields(strings.Join(details, "; ")), " ") // An error can have several lines.
}
