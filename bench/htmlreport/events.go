package htmlreport

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/observability/webstyle"
)

// eventKind describes one history.FaultKind.
type eventKind struct {
	title, effect string
}

var eventKinds = map[string]eventKind{
	"boot":            {"Boot", "Hosts that were off start."},
	"kill":            {"Crash", "The processes are killed and lose their memory."},
	"power_off":       {"Power loss", "The hosts stop without warning and answer nothing."},
	"pause":           {"Pause", "The processes are suspended while their packets queue."},
	"cpu_limit":       {"CPU limit", "The processes get limited CPU time."},
	"rolling_restart": {"Rolling restart", "The hosts restart one batch at a time."},
	"partition":       {"Network partition", "No packet passes between the sides."},
	"link":            {"Impaired links", "The network degrades the traffic of these hosts."},
	"hold":            {"Stalled links", "Packets are buffered and delivered at the end."},
	"replay":          {"Packet replay", "Each packet is delivered a second time, later."},
	"clock_rate":      {"Clock drift", "The hosts' clocks run too fast or too slow."},
	"wall_step":       {"Wall clock step", "The hosts' time of day jumps."},
	"add_rack":        {"New rack", "A rack starts, and its acceptors join the map."},
	"retire":          {"Retirement", "Replicas and cells move away, and the hosts stop."},
	"catch_up":        {"Acceptor catch-up", "Restarted acceptors cannot confirm their map, so they do not vote."},
	"empty_set":       {"Empty set", "The scenario names a set that has no member, so it does not do what it describes."},
	"lookup_surge":    {"Lookup surge", "VMs send a multiple of their usual lookups."},
	"handover":        {"Handover", "Holders release their leases to another replica."},
	"rebalance":       {"Rebalance", "Volumes return to their best-ranked standbys."},
	"drain":           {"Drain", "The hosts hand over all their leases."},
	"release":         {"Release", "Holders release their leases, and no replica requests them."},
	"acquire":         {"Acquisition", "Replicas request the leases again."},
	"abandon":         {"Abandoned leases", "Holders stop renewing without a release."},
	"remirror":        {"Replica move", "The replica without the lease moves to another server."},
	"create":          {"New volumes", "Volumes are created, and their replicas request the leases."},
	"recreate":        {"Recreated volumes", "Volumes are deleted and created again on other servers."},
}

// formatTitle returns, for example, "Power loss: rack-0" for the label "power_off rack-0".
func formatTitle(mark checker.FaultMark) string {
	kind, isKnown := eventKinds[mark.Kind]
	subject := strings.TrimSpace(strings.TrimPrefix(mark.Label, mark.Kind))
	switch {
	case !isKnown:
		return mark.Label
	case subject == "":
		return kind.title
	}
	return kind.title + ": " + subject
}

type eventDescription struct {
	Title, Effect, Extent string
	IsOutOfModel          bool
}

// eventRow is the fault marks with one description.
type eventRow struct {
	eventDescription
	StartS, EndS float64
	MarkCount    int
}

func listEvents(marks []checker.FaultMark, faults []history.Fault) []*eventRow {
	var rows []*eventRow
	rowsByDescription := map[eventDescription]*eventRow{}
	for index, group := range groupFaultsByMark(marks, faults) {
		mark := marks[index]
		description := eventDescription{
			Title: formatTitle(mark), Effect: eventKinds[mark.Kind].effect, Extent: describeExtent(group),
			IsOutOfModel: slices.ContainsFunc(group, func(fault *history.Fault) bool { return fault.OutOfModel }),
		}
		row := rowsByDescription[description]
		if row == nil {
			row = &eventRow{eventDescription: description, StartS: mark.StartMs / 1000}
			rowsByDescription[description] = row
			rows = append(rows, row)
		}
		row.EndS = max(row.EndS, mark.EndMs/1000)
		row.MarkCount++
	}
	return rows
}

// groupFaultsByMark returns the faults that the checker merged into each of marks, which are in time order.
func groupFaultsByMark(marks []checker.FaultMark, faults []history.Fault) [][]*history.Fault {
	indexesByLabel := map[string][]int{}
	for index, mark := range marks {
		indexesByLabel[mark.Label] = append(indexesByLabel[mark.Label], index)
	}
	groups := make([][]*history.Fault, len(marks))
	for _, fault := range faults {
		indexes := indexesByLabel[cmp.Or(fault.Label, string(fault.Kind))]
		startMs := float64(fault.Start.Sub(0)) / float64(time.Millisecond)
		startedCount := sort.Search(len(indexes), func(i int) bool { return marks[indexes[i]].StartMs > startMs })
		if startedCount > 0 {
			index := indexes[startedCount-1]
			groups[index] = append(groups[index], &fault)
		}
	}
	return groups
}

// describeExtent returns the host count and the worst impairments of faults.
func describeExtent(faults []*history.Fault) string {
	hosts := map[history.HostID]bool{}
	sideCount := 0
	var worst history.Impairment
	for _, fault := range faults {
		for _, host := range fault.Hosts {
			hosts[host] = true
		}
		sideCount = max(sideCount, len(fault.Sides))
		worst.Loss = max(worst.Loss, fault.Impairment.Loss)
		worst.Corrupt = max(worst.Corrupt, fault.Impairment.Corrupt)
		worst.MaxDelay = max(worst.MaxDelay, fault.Impairment.MaxDelay)
		worst.KbitPerSecond = selectLowerLimit(worst.KbitPerSecond, fault.Impairment.KbitPerSecond)
		worst.MaxPacketBytes = selectLowerLimit(worst.MaxPacketBytes, fault.Impairment.MaxPacketBytes)
	}
	var parts []string
	addPart := func(isPresent bool, format string, value any) {
		if isPresent {
			parts = append(parts, fmt.Sprintf(format, value))
		}
	}
	addPart(len(hosts) > 0, "hosts: %s", webstyle.FormatCount(len(hosts)))
	addPart(sideCount > 0, "sides: %d", sideCount)
	addPart(worst.Loss > 0, "loss: up to %.3g%%", 100*worst.Loss)
	addPart(worst.Corrupt > 0, "corruption: up to %.3g%%", 100*worst.Corrupt)
	addPart(worst.MaxDelay > 0, "delay: up to %s", webstyle.FormatDuration(worst.MaxDelay))
	addPart(worst.KbitPerSecond > 0, "bandwidth: down to %s kbit/s", formatRounded(worst.KbitPerSecond))
	addPart(worst.MaxPacketBytes > 0, "packet size limit: %d bytes", worst.MaxPacketBytes)
	return strings.Join(parts, " · ")
}

// selectLowerLimit returns the lower of two limits, where 0 means no limit.
func selectLowerLimit[T int | float64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }
