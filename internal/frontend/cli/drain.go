package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

// drainTimeout ends the wait for an agent that hangs. A running agent ends a drain that makes no progress much sooner.
const drainTimeout = 10 * time.Minute

type drainResult struct {
	ReleasedCount uint32   `json:"released_count"`
	KeptVolumes   []string `json:"kept_volumes"`
}

func newDrainCommand() *cobra.Command {
	var socketPath string
	var isResume bool
	command := &cobra.Command{
		Use:   "drain",
		Short: "Hand the leases of this server's agent to their standbys",
		Long: `Make the agent refuse new acquisitions, withdraw its standbys and ask its clients to stop.
Each lease is released when its client has confirmed or its last deadline has passed.

The exit code is 0 once a lookup has shown a new primary for each volume. It is 1 if a lease has
no standby, in which case it stays held and is listed, or if a released volume gets no primary.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), drainTimeout)
			defer cancel()
			client := agent.NewUnixClient(socketPath)
			if isResume {
				if _, err := client.Resume(ctx, &voleasev1.ResumeRequest{}); err != nil {
					return newAgentError(socketPath, err)
				}
				return nil
			}
			response, err := client.Drain(ctx, &voleasev1.DrainRequest{})
			if err == nil && int(response.KeptCount) > len(response.KeptVolumeIds) {
				err = completeKeptVolumes(ctx, client, response)
			}
			if err != nil {
				return newAgentError(socketPath, err)
			}
			return printDrainResult(command, response)
		},
	}
	command.Flags().StringVar(&socketPath, "socket", defaultAgentSocket, "`path` of the agent's Unix socket")
	command.Flags().BoolVar(&isResume, "resume", false, "end the drain, so that the agent accepts acquisitions again")
	markFlagExplicit(command, "resume")
	return command
}

// completeKeptVolumes replaces the list of a response that was too small for it.
func completeKeptVolumes(ctx context.Context, client voleasev1.AgentServiceClient, response *voleasev1.DrainResponse) error {
	response.KeptVolumeIds = nil
	for request := (&voleasev1.ListLeasesRequest{}); ; {
		page, err := client.ListLeases(ctx, request)
		if err != nil {
			return err
		}
		for _, lease := range page.Leases {
			if lease.State != voleasev1.State_STATE_STANDBY {
				response.KeptVolumeIds = append(response.KeptVolumeIds, lease.VolumeId)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}

// newAgentError reports a failure, also if the socket does not exist: the agent is then not running.
func newAgentError(socketPath string, cause error) error {
	return &exitError{code: exitFailure, err: fmt.Errorf("agent at %s: %w", socketPath, cause)}
}

func printDrainResult(command *cobra.Command, response *voleasev1.DrainResponse) error {
	result := drainResult{ReleasedCount: response.ReleasedCount, KeptVolumes: append([]string{}, response.KeptVolumeIds...)}
	slices.Sort(result.KeptVolumes)
	err := printResult(command, result, func(table io.Writer) {
		fmt.Fprintf(table, "released\t%d\n", result.ReleasedCount)
		for _, volume := range result.KeptVolumes {
			fmt.Fprintf(table, "kept\t%s\n", volume)
		}
	})
	if err == nil && len(result.KeptVolumes) > 0 {
		err = fmt.Errorf("leases that have no standby and stay held: %d", len(result.KeptVolumes))
	}
	return err
}
