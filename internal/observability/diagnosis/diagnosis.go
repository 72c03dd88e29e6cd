// Package diagnosis explains the state of one volume from the records of its cell's members. It serves
// "volease explain" and the status page.
package diagnosis

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// The values of a diagnosis.
const (
	Held              = "held"
	NoMajority        = "no_majority"
	HolderSilent      = "holder_silent"
	HolderUnreachable = "holder_unreachable"
	AwaitingCopy      = "awaiting_copy"
	Contended         = "contended"
	StaleCopy         = "stale_copy"
	Free              = "free"
)

const (
	// RecordPollInterval separates the reads of a wait for a renewal.
	RecordPollInterval = 50 * time.Millisecond
	// RenewalSlack covers the retransmissions of a renewal.
	RenewalSlack = 500 * time.Millisecond
)

// Member is one acceptor of a volume's cell, with its record.
type Member struct {
	// Role is "member", or in a joint cell also "leaving" or "joining".
	Role   string               `json:"role"`
	Status control.MemberStatus `json:"status"`
	Record control.Record       `json:"record"`
}

// RecordSource asks an acceptor for its record of a volume.
type RecordSource interface {
	GetRecord(context.Context, placement.Acceptor, placement.VolumeID) (control.Record, error)
}

// CollectRecords asks the members of cell that answered the survey for their records.
func CollectRecords(ctx context.Context, source RecordSource, survey control.Survey, cell placement.Cell, id placement.VolumeID) []Member {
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
		return source.GetRecord(ctx, survey.Map.Acceptors[index], id)
	})
	members := make([]Member, len(indexes))
	for position, index := range indexes {
		acceptor, status := survey.Map.Acceptors[index], survey.Statuses[index]
		status.Err = records[position].Err
		members[position] = Member{Role: "member", Status: control.NewMemberStatus(acceptor, status), Record: records[position].Value}
		if !slices.Contains(cell.Members, acceptor.ID) {
			members[position].Role = "joining"
		} else if cell.IsJoint() && !slices.Contains(cell.NextMembers, acceptor.ID) {
			members[position].Role = "leaving"
		}
	}
	return members
}

// HasUnrenewedMajority reports whether a new holder, or a copy that waits for the others, has the records of a majority of cell.
func HasUnrenewedMajority(cell placement.Cell, members []Member) bool {
	winner := findMajorityRecord(cell, members)
	return winner.Holder != "" && !hasRenewal(members, winner)
}

// WaitForFirstRenewal returns the result of readRecords. If HasUnrenewedMajority is true of that, it repeats the call until
// a renewal shows a holder, or for timeout.
func WaitForFirstRenewal(ctx context.Context, cell placement.Cell, timeout time.Duration, readRecords func() []Member) []Member {
	members := readRecords()
	if !HasUnrenewedMajority(cell, members) {
		return members
	}
	for start := time.Now(); FindRenewedRecord(cell, members).Holder == "" && time.Since(start) < timeout && ctx.Err() == nil; {
		time.Sleep(RecordPollInterval)
		members = readRecords()
	}
	return members
}

// FindRenewedRecord returns the record on which a majority of cell agrees and whose holder sends its heartbeats,
// or the zero Record. Unlike a lookup, this is only a hint (R9).
func FindRenewedRecord(cell placement.Cell, members []Member) control.Record {
	if record := findMajorityRecord(cell, members); hasRenewal(members, record) {
		return record
	}
	return control.Record{}
}

// hasRenewal reports whether any member has had a renewal of the term in record.
func hasRenewal(members []Member, record control.Record) bool {
	return slices.ContainsFunc(members, func(member Member) bool {
		return member.Record.Holder == record.Holder && member.Record.Token == record.Token && !member.Record.IsUnrenewed
	})
}

// findMajorityRecord is FindRenewedRecord without the need for a renewal.
func findMajorityRecord(cell placement.Cell, members []Member) control.Record {
	for _, candidate := range members {
		agrees := func(id placement.MemberID) bool {
			return slices.ContainsFunc(members, func(member Member) bool {
				record := member.Record
				return member.Status.ID == id && !record.IsOverdue && record.Holder == candidate.Record.Holder && record.Token == candidate.Record.Token
			})
		}
		if candidate.Record.Holder != "" && consensus.HasQuorum(cell, agrees) {
			return candidate.Record
		}
	}
	return control.Record{}
}

// DiagnoseVolume explains the state of a volume. held names the holder and its token, and renewed is a record
// that is being renewed although its holder does not confirm. Each may be zero. If HasUnrenewedMajority is true,
// the caller must have excluded a new holder, by a later lookup or with WaitForFirstRenewal.
func DiagnoseVolume(cell placement.Cell, members []Member, held, renewed control.Record) (diagnosis, explanation string) {
	diagnosis, explanation = diagnoseRecords(cell, members, held, renewed)
	return diagnosis, explanation + describeFailover(members, diagnosis) + describeFullWaiterLists(members)
}

func diagnoseRecords(cell placement.Cell, members []Member, held, renewed control.Record) (diagnosis, explanation string) {
	records := map[placement.MemberID]control.Record{}
	var longest control.Record
	var absentNames []string
	for _, member := range members {
		member.Record.CanVote = member.Record.CanVote && member.Status.State != control.StateUDPUnreachable
		records[member.Status.ID] = member.Record
		if !member.Record.CanVote {
			absentNames = append(absentNames, member.Status.Name)
		} else if member.Record.TimeLeft > longest.TimeLeft {
			longest = member.Record
		}
	}
	hasVotingMajority := consensus.HasQuorum(cell, func(member placement.MemberID) bool { return records[member].CanVote })
	hasFreeMajority := consensus.HasQuorum(cell, func(member placement.MemberID) bool {
		return records[member].CanVote && records[member].Holder == ""
	})
	hasOneOwner := !slices.ContainsFunc(members, func(member Member) bool {
		return member.Record.Holder != "" && member.Record.Holder != longest.Holder
	})
	timeLeft := longest.TimeLeft.Round(time.Millisecond)
	switch {
	case held.Holder != "" && hasVotingMajority:
		return Held, fmt.Sprintf("%s holds the lease with token %d.", held.Holder, held.Token)
	case held.Holder != "":
		return Held, fmt.Sprintf("%s holds the lease with token %d, but may be unable to renew it: %s do not vote or cannot be reached from here.",
			held.Holder, held.Token, control.JoinLimited(absentNames))
	case !hasVotingMajority:
		return NoMajority, fmt.Sprintf("No server can win: the cell has no voting majority, because %s do not vote or cannot be reached from here.",
			control.JoinLimited(absentNames))
	case HasUnrenewedMajority(cell, members): // G4
		return AwaitingCopy, fmt.Sprintf("%s has won a majority, but waits for the other copies of the volume, "+
			"because no majority knows the current generation: start them.", findMajorityRecord(cell, members).Holder)
	case renewed.Holder != "" && renewed.Token == longest.Token:
		return HolderUnreachable, fmt.Sprintf("%s renews the lease, but lookups from here do not reach it at %v, UDP port %d: "+
			"a firewall blocks that port, or NAT has rewritten it. Give the server a fixed listen port, allow UDP to that port and the next two, "+
			"and behind NAT set advertised_address.",
			renewed.Holder, renewed.HolderAddress.Addr(), renewed.HolderAddress.Port()+uint16(transport.ClassLookup))
	case hasFreeMajority:
		return diagnoseFreeVolume(members)
	case hasOneOwner:
		return HolderSilent, fmt.Sprintf("%s at %v has live records but does not confirm or renew: it has crashed, is paused or is cut off. "+
			"Unless it renews them, another server can win within %v.", longest.Holder, longest.HolderAddress, timeLeft)
	}
	return Contended, fmt.Sprintf("Several servers have live records and none confirms. Unless one wins, the records expire within %v.", timeLeft)
}
