package cli

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

type okToStopResult struct {
	OK          bool               `json:"ok"`
	Stopping    []string           `json:"stopping"`
	CellsAtRisk []placement.CellID `json:"cells_at_risk"`
	// LosesCommitMajority is set if too few enrolled acceptors would remain to change the map (M8).
	LosesCommitMajority bool `json:"loses_commit_majority"`
	// NotReady lists the other members of those cells, or with LosesCommitMajority all other acceptors, that are not ready.
	NotReady []control.MemberStatus `json:"not_ready"`
	// The answer covers each failure before ObservedFrom, and none after ObservedUntil.
	ObservedFrom  time.Time `json:"observed_from"`
	ObservedUntil time.Time `json:"observed_until"`
	// overdueServers have live leases and have missed a heartbeat.
	overdueServers []string
	// hasUnverifiedPaths is set if the only reason for a refusal is missing evidence about a holder's paths.
	hasUnverifiedPaths bool
}

func newOKToStopCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "ok-to-stop NODE...",
		Short: "Check whether stopping these acceptors risks a lease",
		Long: `Exits with 0 if each cell of these acceptors keeps a majority of ready members without them, and
otherwise with 1. An acceptor is ready once its restart wait is over and the holders have renewed
with it, if it answers this host on all its UDP ports. Each holder must keep a majority among the
members that get its renewals. Before a yes, the remaining members read the generations and token
floors of their peers. NODE is an acceptor's name, address or host, or a rack, pod or zone.

If the cluster has servers, a yes takes at least three renewal intervals and 1 s, 10 s by default,
even with a shorter --wait. It then covers each path that failed before the command started, and
prints the times of its observations.

A majority of all enrolled acceptors must remain too, because changes of the map need it.

The answer reserves nothing: let one operator or script stop acceptors at a time.`,
		Example: "  volease ok-to-stop --wait 2m zone-a/pod-1/rack-3 && ssh HOST systemctl restart volease-acceptor",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runOKToStop(command, arguments, wait)
		},
	}
	addClusterFlags(command)
	command.Flags().DurationVar(&wait, "wait", 0, "keep checking for up to this `duration` until the answer is yes")
	return command
}

func runOKToStop(command *cobra.Command, selectors []string, wait time.Duration) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	if !view.client.Keyring.IsMember() {
		return newUsageError("keyring_file %s is a read-only credential or a server credential; ok-to-stop needs the members' keyring", view.settings.KeyringFile)
	}
	var result okToStopResult
	var unmatched []string
	ctx, check := command.Context(), control.NewStopCheck(&view.client, wait)
	survey, err := view.pollCluster(ctx, math.MaxInt64, func(survey control.Survey) bool {
		stopping, unlisted := selectAcceptors(survey.Map, selectors)
		if unmatched = omitRetired(survey.Map, unlisted); len(unmatched) > 0 {
			return true
		}
		assessment := check.Assess(ctx, survey, stopping)
		result = describeStop(assessment, stopping)
		result.Stopping = append(result.Stopping, unlisted...)
		return assessment.IsFinal
	})
	if err != nil {
		return err
	}
	if len(unmatched) > 0 {
		return newUsageError("map version %d has no acceptor with the name, address, host or location %q", survey.Map.Version, unmatched[0])
	}
	if err := printResult(command, result, result.writeTable); err != nil || result.OK {
		return err
	}
	return &exitError{code: exitFailure}
}

// omitRetired returns the selectors that match no acceptor that has left m.
func omitRetired(m *placement.Map, selectors []string) []string {
	return slices.DeleteFunc(slices.Clone(selectors), func(selector string) bool {
		return slices.ContainsFunc(m.ListRetiredSince(0), func(acceptor placement.Acceptor) bool { return matchesSelector(acceptor, selector) })
	})
}

func describeStop(assessment control.StopAssessment, stopping []placement.MemberID) okToStopResult {
	survey, m, cells := assessment.Survey, assessment.Survey.Map, assessment.CellsAtRisk
	result := okToStopResult{
		OK: len(cells) == 0 && !assessment.LosesCommitMajority, LosesCommitMajority: assessment.LosesCommitMajority, Stopping: listMemberNames(m, stopping),
		CellsAtRisk: append([]placement.CellID{}, cells...), NotReady: []control.MemberStatus{},
		ObservedFrom: assessment.ObservedFrom.UTC(), ObservedUntil: assessment.ObservedUntil.UTC(), hasUnverifiedPaths: assessment.HasUnverifiedPaths,
	}
	for _, server := range survey.Fleet.Servers {
		if server.OverdueCount > 0 {
			result.overdueServers = append(result.overdueServers, server.Name)
		}
	}
	for index, acceptor := range m.Acceptors {
		status := control.NewMemberStatus(acceptor, survey.Statuses[index])
		if (!status.IsHealthy() || status.MapVersion < m.Version) && !slices.Contains(stopping, acceptor.ID) &&
			(result.LosesCommitMajority || slices.ContainsFunc(cells, func(cell placement.CellID) bool { return m.Cells[cell].HasMember(acceptor.ID) })) {
			result.NotReady = append(result.NotReady, status)
		}
	}
	return result
}

func (r okToStopResult) writeTable(table io.Writer) {
	if r.OK {
		fmt.Fprintf(table, "ok to stop %s\n", control.JoinLimited(r.Stopping))
		fmt.Fprintf(table, "Each cell and each of its holders had a majority of other ready members between %s and %s. A later failure is not covered.\n",
			r.ObservedFrom.Format(time.RFC3339), r.ObservedUntil.Format(time.RFC3339))
		return
	}
	cause := fmt.Sprintf("%d cells would have no ready majority", len(r.CellsAtRisk))
	if len(r.CellsAtRisk) == 0 {
		cause = "no majority of the enrolled acceptors would remain, so nothing could be repaired"
	}
	fmt.Fprintf(table, "not ok to stop %s: %s, as of %s\n", control.JoinLimited(r.Stopping), cause, r.ObservedUntil.Format(time.RFC3339))
	switch {
	case r.hasUnverifiedPaths:
		fmt.Fprintln(table, "A holder has not confirmed replies from the remaining members since this command started; repeat it with --wait.")
	case len(r.overdueServers) > 0:
		fmt.Fprintf(table, "The overdue leases of %s block stops in their cells until they are renewed or expire.\n", control.JoinLimited(r.overdueServers))
	case len(r.NotReady) == 0:
		fmt.Fprintln(table, "All other members of these cells are ready; stop fewer acceptors at a time.")
	}
	if len(r.NotReady) == 0 {
		return
	}
	fmt.Fprintln(table, "\nNAME\tLOCATION\tMAP\tSTATE")
	for _, acceptor := range r.NotReady {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", acceptor.Name, acceptor.Location, acceptor.MapVersion, acceptor.Describe())
	}
}
