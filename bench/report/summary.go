package report

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/jinhae-cloud/volease/bench/checker"
)

// printedViolationCount limits the violations of one check that are printed.
const printedViolationCount = 5

func countTerms(report *checker.Report) (count int64) {
	for _, reasonCount := range report.Checked.Terms {
		count += reasonCount
	}
	return count
}

// printSummary prints the main figures, the path of the page in directory, the first violations and the verdict.
func printSummary(output io.Writer, result *checker.Result, directory string) {
	report := &result.Report
	fmt.Fprintf(output, "%s (%s mode, seed %d): %d volumes, %d processes, %.1f s\n",
		report.Scenario, report.Mode, report.Seed, report.VolumeCount, report.ProcessCount, report.DurationS)
	fmt.Fprintf(output, "checked %d terms, %d lookups and %d watch observations\n\n",
		countTerms(report), report.Checked.LookupCalls, report.Checked.WatchObservations)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printChecks(table, report)
	printMeasurements(table, report)
	_ = table.Flush() // a summary that cannot be printed does not change the verdict
	printNotes(output, report)
	fmt.Fprintf(output, "\nreport: %s\n", filepath.Join(directory, HTMLFileName))
	printVerdict(output, result)
}

func printChecks(table io.Writer, report *checker.Report) {
	fmt.Fprintln(table, "CHECK\tVIOLATIONS")
	printRow := func(name string, count int64) {
		fmt.Fprintf(table, "%s\t%d", name, count)
		if outOfModel := report.OutOfModel[name]; outOfModel > 0 {
			fmt.Fprintf(table, " (and %d outside the fault model)", outOfModel)
		}
		if unchecked := report.Unchecked[name]; unchecked > 0 {
			fmt.Fprintf(table, " (and %d where the scenario does not expect it to hold)", unchecked)
		}
		fmt.Fprintln(table)
	}
	for _, name := range checker.ListCheckNames() {
		printRow(name, report.Violations[name])
	}
	printRow(checker.HealthyLeasesLost.String(), report.HealthyLeasesLost)
}

func printMeasurements(table io.Writer, report *checker.Report) {
	fmt.Fprintln(table, "\nMILLISECONDS\tCOUNT\tP50\tP99\tMAX")
	printDistribution := func(name string, value checker.Distribution) {
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\n", name, value.Count, value.P50, value.P99, value.Max)
	}
	printDistribution("takeover lag", report.TakeoverLagMs)
	printDistribution("freeze", report.FreezeMs)
	if report.SuspendedVolumeSeconds > 0 {
		printDistribution("suspension", report.SuspensionMs)
	}
	printDistribution("handover", report.HandoverMs)
	printDistribution("lookup", report.LookupMs)

	fmt.Fprintln(table, "\nRESOURCE\tACCEPTORS\tSERVERS\tBUSIEST NODE")
	printResource := func(name string, value checker.Resource, unit float64, precision int) {
		fmt.Fprintf(table, "%s\t%.*f\t%.*f\t%.*f\n", name,
			precision, value.Acceptors/unit, precision, value.Servers/unit, precision, value.BusiestNode/unit)
	}
	printResource("CPU cores", report.CPUCores, 1, 3)
	printResource("memory, MiB", report.RSSBytes, 1<<20, 1)
	printResource("packets/s", report.PacketsPerS, 1, 0)
	printResource("KiB/s", report.BytesPerS, 1<<10, 1)
}

func printNotes(output io.Writer, report *checker.Report) {
	fmt.Fprintf(output, "\nunknown lookups with a healthy holder: %.4f%%\n", 100*report.UnknownLookupShare)
	if report.SuspendedVolumeSeconds > 0 {
		fmt.Fprintf(output, "suspended volume-seconds: %.1f\n", report.SuspendedVolumeSeconds)
	}
	if share := report.UnknownShareOutsideSurges; share != nil {
		fmt.Fprintf(output, "the same outside lookup surges: %.4f%%\n", *share*100)
	}
	if report.VolumesNeverRecovered > 0 {
		fmt.Fprintf(output, "examples of volumes without a primary at the end: %s\n",
			strings.Join(report.NeverRecoveredExamples[:min(len(report.NeverRecoveredExamples), 3)], ", "))
	}
	for _, checkpoint := range report.Checkpoints {
		fmt.Fprintf(output, "checkpoint %s on %s, %g to %g s: %d violations, %d of %d volumes held\n", checkpoint.Promise,
			checkpoint.Volumes, checkpoint.FromS, checkpoint.AtS, checkpoint.Violations, checkpoint.HeldVolumeCount, checkpoint.VolumeCount)
	}
	if machines := report.Machines; machines != nil {
		fmt.Fprintf(output, "%d machines with %d cores used %.1f cores; the busiest (index %d) %.2f; the busiest second %.2f\n", machines.Count,
			machines.CoreCount, machines.TotalCPUCores, machines.BusiestIndex, machines.BusiestCPUCores, machines.PeakCPUCores)
		fmt.Fprintf(output, "machines that stopped early: %d; that were cut off from machine 0: %d\n", machines.StoppedCount, machines.OutageCount)
		fmt.Fprintf(output, "clock error bound: median %.3f ms, largest %.3f ms\n", machines.ClockErrorMs.P50, machines.ClockErrorMs.Max)
		fmt.Fprintf(output, "pairs of terms inside the bound: %d (%d settled by causal order, %d unsettled)\n",
			machines.PairsInsideErrorBound, machines.PairsSettled, machines.PairsUnsettled)
	}
	for _, name := range slices.Sorted(maps.Keys(report.Figures)) {
		fmt.Fprintf(output, "%s: %.6g\n", name, report.Figures[name])
	}
}

func printVerdict(output io.Writer, result *checker.Result) {
	fmt.Fprintln(output)
	printQualifications(output, &result.Report)
	for _, reason := range result.Report.MissingEvidence {
		fmt.Fprintln(output, "NOT JUDGED:", reason)
	}
	switch {
	case result.HasViolation():
		printViolations(output, result)
	case len(result.Report.MissingEvidence) == 0:
		printPass(output, &result.Report)
	}
}

// printQualifications prints all that a verdict does not cover.
func printQualifications(output io.Writer, report *checker.Report) {
	for _, caveat := range report.ListCaveats() {
		fmt.Fprintf(output, "%s: %d\n", caveat.Description, caveat.Count)
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(report.Checked.Cases)), func(name string) bool { return report.Checked.Cases[name] > 0 })
	if len(names) > 0 {
		fmt.Fprintln(output, "Not exercised:", strings.Join(names, ", "))
	}
}

func printPass(output io.Writer, report *checker.Report) {
	count := report.SlowLinkLateGrants + report.ExcusedByRival + report.ExcusedByLostRelease + report.ExcusedByCatchUp + report.ExcusedByLostMonitor
	for name := range report.OutOfModel {
		count += report.OutOfModel[name] + report.Unchecked[name]
	}
	if count == 0 {
		fmt.Fprintln(output, "PASS: every exercised promise held")
		return
	}
	fmt.Fprintf(output, "PASS, except for %d findings above that are exempted, outside the fault model or not expected to hold\n", count)
}

func printViolations(output io.Writer, result *checker.Result) {
	printedCounts := map[checker.CheckID]int{}
	for _, violation := range result.Violations {
		if printedCounts[violation.Check]++; printedCounts[violation.Check] <= printedViolationCount {
			fmt.Fprintln(output, violation)
		}
	}
	var counts []string
	for _, name := range checker.ListCheckNames() {
		if count := result.Report.Violations[name]; count > 0 {
			counts = append(counts, fmt.Sprintf("%s %d", name, count))
		}
	}
	if count := result.Report.HealthyLeasesLost; count > 0 {
		counts = append(counts, fmt.Sprintf("%s %d", checker.HealthyLeasesLost, count))
	}
	fmt.Fprintf(output, "\nFAIL: %s\n", strings.Join(counts, ", "))
}
