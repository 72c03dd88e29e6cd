package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
)

type explainResult struct {
	Name       string           `json:"name"`
	MapVersion uint64           `json:"map_version"`
	Cell       placement.CellID `json:"cell"`
	Home       string           `json:"home"`
	// The holder is the result of a lookup; the members' records are only hints (R9).
	holderResult
	Diagnosis   string             `json:"diagnosis"`
	Explanation string             `json:"explanation"`
	Members     []diagnosis.Member `json:"members"`
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain ID",
		Short: "Show a volume's cell, each member's record, and why it has no holder",
		Long:  "Looks up the volume's holder and asks each member of its cell for its record. The exit code is 3 if no holder confirms.",
		Args:  cobra.ExactArgs(1),
		RunE:  runExplain,
	}
	addClusterFlags(command)
	return command
}

func runExplain(command *cobra.Command, arguments []string) error {
	id, err := placement.ParseVolumeID(arguments[0])
	if err != nil {
		return err
	}
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	survey, err := control.RepeatWhileMapIsAdopted(command.Context(), func() (control.Survey, error) {
		return view.client.SurveyCluster(command.Context(), view.m)
	})
	if err != nil {
		return err
	}
	if err := view.checkKey(survey); err != nil {
		return err
	}
	m := survey.Map
	volume, err := m.Locate(id)
	if err != nil {
		return err
	}
	holder, renewed, members, err := observeVolume(command.Context(), m.Cells[volume.Cell], m.Timing.RenewInterval+diagnosis.RenewalSlack,
		func() (volease.Holder, error) { return confirmHolder(command, view.settings, survey, id) },
		func() []diagnosis.Member {
			return diagnosis.CollectRecords(command.Context(), view.client, survey, m.Cells[volume.Cell], id)
		})
	if err != nil {
		return err
	}
	result := explainResult{
		Name: id.Name(), MapVersion: m.Version, Cell: volume.Cell, Home: m.GetHome(volume.Cell).String(),
		holderResult: newHolderResult(holder), Members: members,
	}
	held := control.Record{Holder: holder.Server, Token: holder.Token}
	result.Diagnosis, result.Explanation = diagnosis.DiagnoseVolume(m.Cells[volume.Cell], result.Members, held, renewed)
	if err := printResult(command, result, result.writeTable); err != nil || result.Holder != nil {
		return err
	}
	return &exitError{code: exitUnknown}
}

// observeVolume returns the arguments of diagnosis.DiagnoseVolume. Without a holder, it waits for a renewal for up to timeout.
func observeVolume(ctx context.Context, cell placement.Cell, timeout time.Duration, lookUp func() (volease.Holder, error), readRecords func() []diagnosis.Member,
) (holder volease.Holder, renewed control.Record, members []diagnosis.Member, err error) {
	if holder, err = lookUp(); err != nil {
		return holder, renewed, nil, err
	}
	if holder.Server == "" {
		renewed = waitForRenewal(ctx, timeout, readRecords)
	}
	members = readRecords()
	if renewed.Holder != "" || holder.Server == "" && diagnosis.HasUnrenewedMajority(cell, members) {
		// That server may have won or resumed since the first lookup.
		if holder, err = lookUp(); holder.Server != "" {
			members = readRecords()
		}
	}
	return holder, renewed, members, err
}

// confirmHolder looks up id with the survey's map, which may be newer than the configured one.
func confirmHolder(command *cobra.Command, settings config.Node, survey control.Survey, id placement.VolumeID) (volease.Holder, error) {
	settings.MapFile, settings.Acceptors = "", nil
	for _, status := range survey.Statuses {
		if status.Err == nil && status.Value.MapVersion == survey.Map.Version && len(settings.Acceptors) < config.MaxAddressCount {
			settings.Acceptors = append(settings.Acceptors, status.Value.Address.String())
		}
	}
	if len(settings.Acceptors) == 0 {
		return volease.Holder{}, nil
	}
	return lookUpHolder(command, settings, id, defaultLookupTimeout)
}

// waitForRenewal returns a record whose expiry advances within timeout, or the zero Record. It returns at once if
// no record is live.
func waitForRenewal(ctx context.Context, timeout time.Duration, readRecords func() []diagnosis.Member) control.Record {
	isLive := func(member diagnosis.Member) bool { return member.Record.Holder != "" }
	previous := readRecords()
	for start := time.Now(); slices.ContainsFunc(previous, isLive) && time.Since(start) < timeout && ctx.Err() == nil; {
		time.Sleep(diagnosis.RecordPollInterval)
		current := readRecords()
		for index, member := range current {
			earlier := previous[index].Record
			if member.Record.Holder == earlier.Holder && member.Record.Token == earlier.Token && member.Record.TimeLeft > earlier.TimeLeft {
				return member.Record
			}
		}
		previous = current
	}
	return control.Record{}
}

func (r explainResult) writeTable(table io.Writer) {
	fmt.Fprintf(table, "Volume %q is in cell %d of home %s (map version %d).\n%s\n", r.Name, r.Cell, r.Home, r.MapVersion, r.Explanation)
	fmt.Fprintln(table, "\nACCEPTOR\tLOCATION\tROLE\tVOTES\tRECORD OF\tTOKEN\tTIME LEFT\tPROMISED\tTOMBSTONES\tGENERATION\tSTATE")
	for _, member := range r.Members {
		record := member.Record
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%s\t%d\t%s\t%d\t%d\t%s\t%s\n", member.Status.Name, member.Status.Location, member.Role, record.CanVote,
			cmp.Or(record.Holder, "-"), record.Token, formatPositiveDuration(record.TimeLeft), record.PromisedCounter, record.TombstoneCount,
			cmp.Or(record.Generation, "-"), member.Status.Describe())
	}
}
