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
	"github.com/jinhae-cloud/volease/internal/config"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// The values of explainResult.Diagnosis.
const (
	diagnosisHeld         = "held"
	diagnosisNoMajority   = "no_majority"
	diagnosisHolderSilent = "holder_silent"
	diagnosisContended    = "contended"
	diagnosisFree         = "free"
)

type explainResult struct {
	Name       string           `json:"name"`
	MapVersion uint64           `json:"map_version"`
	Cell       placement.CellID `json:"cell"`
	Home       string           `json:"home"`
	// The holder is the result of a lookup; the members' records are only hints (R9).
	holderResult
	Diagnosis   string         `json:"diagnosis"`
	Explanation string         `json:"explanation"`
	Members     []memberRecord `json:"members"`
}

type memberRecord struct {
	// Role is "member", or in a joint cell also "leaving" or "joining".
	Role   string         `json:"role"`
	Status acceptorStatus `json:"status"`
	Record control.Record `json:"record"`
}

func (a *application) newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain ID",
		Short: "Show a volume's cell, each member's record, and why it has no holder",
		Long:  "Looks up the volume's holder and asks each member of its cell for its record. The exit code is 3 if no holder confirms.",
		Args:  cobra.ExactArgs(1),
		RunE:  a.runExplain,
	}
	addClusterFlags(command)
	return command
}

func (a *application) runExplain(command *cobra.Command, arguments []string) error {
	id, err := placement.ParseVolumeID(arguments[0])
	if err != nil {
		return err
	}
	view, err := a.openClusterView(command)
	if err != nil {
		return err
	}
	survey, err := view.surveyCluster(command.Context())
	if err != nil {
		return err
	}
	m := survey.Map
	volume, err := m.Resolve(id)
	if err != nil {
		return err
	}
	holder, err := a.confirmHolder(command, view.settings, survey, id)
	if err != nil {
		return err
	}
	result := explainResult{
		Name: id.Name(), MapVersion: m.Version, Cell: volume.Cell, Home: m.GetHome(volume.Cell).String(),
		holderResult: newHolderResult(holder), Members: collectRecords(command.Context(), view.client, survey, m.Cells[volume.Cell], id),
	}
	result.Diagnosis, result.Explanation = diagnoseVolume(m.Cells[volume.Cell], result.Members, holder)
	if err := a.printResult(command, result, result.writeTable); err != nil || result.Holder != nil {
		return err
	}
	return &exitError{code: exitUnknown}
}

// confirmHolder looks up id with the survey's map, which may be newer than the configured one.
func (a *application) confirmHolder(command *cobra.Command, settings config.Node, survey control.Survey, id placement.VolumeID) (volease.Holder, error) {
	settings.MapFile, settings.Acceptors = "", nil
	for _, status := range survey.Statuses {
		if status.Err == nil && status.Value.MapVersion == survey.Map.Version && len(settings.Acceptors) < config.MaxAddressCount {
			settings.Acceptors = append(settings.Acceptors, status.Value.Address.String())
		}
	}
	if len(settings.Acceptors) == 0 {
		return volease.Holder{}, nil
	}
	return a.lookUpHolder(command, settings, id, defaultLookupTimeout)
}

// collectRecords asks the members of cell that answered the survey for their records.
func collectRecords(ctx context.Context, client control.Client, survey control.Survey, cell placement.Cell, id placement.VolumeID) []memberRecord {
	var indexes []int
	for index, acceptor := range survey.Map.Acceptors {
		if cell.HasMember(acceptor.ID) {
			indexes = append(indexes, index)
		}
	}
	records := control.CallEach(indexes, func(index int) (control.Record, error) {
		if status := survey.Statuses[index]; status.Err != nil || status.Value.MapVersion < cell.Epoch {
			return control.Record{}, status.Err
		}
		return client.GetRecord(ctx, survey.Map.Acceptors[index], id)
	})
	members := make([]memberRecord, len(indexes))
	for position, index := range indexes {
		acceptor, status := survey.Map.Acceptors[index], survey.Statuses[index]
		status.Err = records[position].Err
		members[position] = memberRecord{Role: "member", Status: newAcceptorStatus(acceptor, status), Record: records[position].Value}
		if !slices.Contains(cell.Members, acceptor.ID) {
			members[position].Role = "joining"
		} else if cell.IsJoint() && !slices.Contains(cell.NextMembers, acceptor.ID) {
			members[position].Role = "leaving"
		}
	}
	return members
}

// diagnoseVolume explains the state of a volume. holder is zero if the lookup gave "unknown".
func diagnoseVolume(cell placement.Cell, members []memberRecord, holder volease.Holder) (diagnosis, explanation string) {
	records := map[placement.MemberID]control.Record{}
	var longest control.Record
	var absentNames []string
	for _, member := range members {
		records[member.Status.ID] = member.Record
		if !member.Record.CanVote {
			absentNames = append(absentNames, member.Status.Name)
		} else if member.Record.TimeLeft > longest.TimeLeft {
			longest = member.Record
		}
	}
	hasVotingMajority := reconfig.HasQuorum(cell, func(member placement.MemberID) bool { return records[member].CanVote })
	hasFreeMajority := reconfig.HasQuorum(cell, func(member placement.MemberID) bool {
		return records[member].CanVote && records[member].Holder == ""
	})
	hasOneOwner := !slices.ContainsFunc(members, func(member memberRecord) bool {
		return member.Record.Holder != "" && member.Record.Holder != longest.Holder
	})
	timeLeft := longest.TimeLeft.Round(time.Millisecond)
	switch {
	case holder.Server != "" && hasVotingMajority:
		return diagnosisHeld, fmt.Sprintf("%s holds the lease with token %d.", holder.Server, holder.Token)
	case holder.Server != "":
		return diagnosisHeld, fmt.Sprintf("%s holds the lease with token %d, but may be unable to renew it: %s do not vote or cannot be reached from here.",
			holder.Server, holder.Token, joinLimited(absentNames))
	case !hasVotingMajority:
		return diagnosisNoMajority, fmt.Sprintf("No server can win: the cell has no voting majority, because %s do not vote or cannot be reached from here.",
			joinLimited(absentNames))
	case hasFreeMajority:
		return diagnosisFree, "The lease is free, and a majority would grant it: no server asks for it, or those that do cannot reach the cell or use an unknown key."
	case hasOneOwner:
		return diagnosisHolderSilent, fmt.Sprintf("%s at %v has live records but does not confirm: it has crashed, is paused or cannot be reached from here. "+
			"Unless it renews them, another server can win within %v.", longest.Holder, longest.HolderAddress, timeLeft)
	}
	return diagnosisContended, fmt.Sprintf("Several servers have live records and none confirms. Unless one wins, the records expire within %v.", timeLeft)
}

func (r explainResult) writeTable(table io.Writer) {
	fmt.Fprintf(table, "Volume %q is in cell %d of home %s (map version %d).\n%s\n", r.Name, r.Cell, r.Home, r.MapVersion, r.Explanation)
	fmt.Fprintln(table, "\nACCEPTOR\tLOCATION\tROLE\tVOTES\tRECORD OF\tTOKEN\tTIME LEFT\tPROMISED\tTOMBSTONES\tSTATE")
	for _, member := range r.Members {
		record := member.Record
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%s\t%d\t%s\t%d\t%d\t%s\n", member.Status.Name, member.Status.Location, member.Role, record.CanVote,
			cmp.Or(record.Holder, "-"), record.Token, formatPositiveDuration(record.TimeLeft), record.PromisedCounter, record.TombstoneCount,
			member.Status.describeState())
	}
}
