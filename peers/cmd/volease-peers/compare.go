package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhae-cloud/volease/peers/internal/process"
)

func newCompareCommand() *cobra.Command {
	var runCount int
	var clientCPUList string
	measureFlags := pflag.NewFlagSet("measure", pflag.ContinueOnError)
	new(measureOptions).addFlags(measureFlags)
	command := &cobra.Command{
		Use:   "compare [CASE...]",
		Short: "Run cases alternately, each in a new process, and print every run's results",
		Long:  "Run cases alternately, each in a new process, and print every run's results.\nCases (default all): " + strings.Join(listCaseNames(), ", "),
		RunE: func(command *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = listCaseNames()
			}
			var arguments []string
			measureFlags.VisitAll(func(flag *pflag.Flag) { arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String()) })
			table := resultTable{runCount: runCount}
			err := table.runCases(command.Context(), names, clientCPUList, arguments)
			return errors.Join(err, table.write(command.OutOrStdout(), names))
		},
	}
	command.Flags().IntVar(&runCount, "runs", 3, "number of runs of each case")
	command.Flags().StringVar(&clientCPUList, "client-cpus", "", "CPUs of the client process, such as 16-23 (default all)")
	command.Flags().AddFlagSet(measureFlags)
	return command
}

// resultTable holds, for each case, its rows in order of first appearance.
type resultTable struct {
	runCount int
	rows     map[string][]resultRow
}

type resultRow struct {
	name string
	// values has one element per run; "-" marks a run that failed before this result.
	values []string
}

// runCases continues after a failed run, because a collapse under load is a result.
func (t *resultTable) runCases(ctx context.Context, names []string, clientCPUList string, arguments []string) error {
	executable, err := os.Executable()
	for _, name := range names {
		_, findErr := findCase(name)
		err = errors.Join(err, findErr)
	}
	if err != nil {
		return err
	}
	for run := range t.runCount {
		for _, name := range names {
			if ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			fmt.Fprintf(os.Stderr, "run %d of %d: %s\n", run+1, t.runCount, name)
			var output bytes.Buffer
			child := process.NewCommand(clientCPUList, append([]string{executable, "measure", name}, arguments...)...)
			child.Stdout = &output
			if runErr := child.Run(); runErr != nil {
				err = errors.Join(err, fmt.Errorf("run %d of %s: %w", run+1, name, runErr))
			}
			t.addResults(name, run, output.String())
		}
	}
	return err
}

func (t *resultTable) addResults(caseName string, run int, output string) {
	if t.rows == nil {
		t.rows = map[string][]resultRow{}
	}
	rows := t.rows[caseName]
	for line := range strings.Lines(output) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		index := 0
		for index < len(rows) && rows[index].name != name {
			index++
		}
		if index == len(rows) {
			rows = append(rows, resultRow{name: name, values: strings.Fields(strings.Repeat("- ", t.runCount))})
		}
		rows[index].values[run] = value
	}
	t.rows[caseName] = rows
}

func (t *resultTable) write(output io.Writer, caseNames []string) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, caseName := range caseNames {
		for _, row := range t.rows[caseName] {
			fmt.Fprintf(writer, "%s\t%s\t%s\n", caseName, row.name, strings.Join(row.values, "\t"))
		}
	}
	return writer.Flush()
}
