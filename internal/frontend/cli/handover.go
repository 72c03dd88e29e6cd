package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

const handoverHelp = `

Each holder's application stops before its lease is released, and a program that has not opted in keeps
its lease. The exit code is 0 only if a lookup has confirmed every result. The command needs the members' keyring.`

// handoverSession is one call of transfer, evict or rebalance.
type handoverSession struct {
	// job has the values of the flags.
	job     handover.Job
	cluster inventory.Cluster
	client  *volease.Client
	// listed has the volumes of the arguments, without duplicates.
	listed []placement.VolumeRef
	report *handoverReport
}

// completeHandoverCommand adds the shared flags and help to command. Its arguments from firstSelector on name volumes.
func completeHandoverCommand(command *cobra.Command, firstSelector int, run func(*handoverSession, context.Context) error) *cobra.Command {
	var session handoverSession
	command.Long += handoverHelp
	command.Flags().IntVar(&session.job.Rate, "rate", handover.DefaultRate, "upper bound on the `number` of requests per second")
	command.Flags().DurationVar(&session.job.Timeout, timeoutFlag, handover.DefaultTimeout, "`duration` to wait for holders and successors without progress")
	command.Flags().BoolVar(&session.job.IsDryRun, "dry-run", false, "print the requests, and send none")
	markFlagExplicit(command, "dry-run")
	addClusterFlags(command)
	addNodeFlags(command, "inventory-file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if session.job.Rate <= 0 || session.job.Timeout <= 0 {
			return newUsageError("--rate %d and --%s %v must be positive", session.job.Rate, timeoutFlag, session.job.Timeout)
		}
		return runHandoverSession(command, &session, arguments[firstSelector:], run)
	}
	return command
}

func runHandoverSession(command *cobra.Command, s *handoverSession, selectors []string, run func(*handoverSession, context.Context) error) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	if !view.client.Keyring.IsMember() {
		return newUsageError("keyring_file %s is a credential; handovers need the members' keyring", view.settings.KeyringFile)
	}
	ids, err := resolveSelectors(command, locateInventory(command, view), selectors)
	if err != nil {
		return err
	}
	s.cluster, s.report = inventory.Cluster{Client: view.client, Map: view.m}, newHandoverReport()
	for _, id := range ids {
		ref, err := view.m.Resolve(id)
		if err != nil {
			return err
		}
		if _, isDuplicate := s.report.ids[ref.Key]; !isDuplicate {
			s.report.ids[ref.Key] = id
			s.listed = append(s.listed, ref)
		}
	}
	client, closeClient, err := openClientAtMap(command, view.settings, view.m)
	if err != nil {
		return err
	}
	defer closeClient()
	s.client = client
	stopProgress := s.report.startProgress(command.ErrOrStderr())
	if err = cmp.Or(run(s, command.Context()), command.Context().Err()); command.Context().Err() == nil {
		err = errors.Join(err, s.findDeletedVolumes(command.Context()))
		err = errors.Join(err, s.report.refuteDeletions(command.Context(), locateInventory(command, view)))
	}
	stopProgress()
	return errors.Join(err, printHandoverReport(command, s.report, locateInventory(command, view)))
}

func (s *handoverSession) runRequests(ctx context.Context, requests []handover.Request) error {
	job := s.job
	job.Requests, job.OnResult = requests, s.report.addResult
	s.report.beginPass(len(requests))
	return s.client.RunHandovers(ctx, job)
}

func checkServerName(argument, name string) error {
	if err := config.ValidateName(name); err != nil {
		return newUsageError("%s: %w", argument, err)
	}
	return nil
}
