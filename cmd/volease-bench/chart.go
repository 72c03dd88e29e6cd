package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/htmlreport"
	"github.com/jinhae-cloud/volease/bench/report"
)

func newChartCommand() *cobra.Command {
	var start, duration time.Duration
	command := &cobra.Command{
		Use:     "chart TITLE=DIR...",
		Short:   "Print an SVG chart of the volumes without a primary in several runs",
		Example: "  volease-bench chart 'Plain leases=out/plain' 'Fast failover=out/fast' --start 47s >chart.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if start < 0 || duration < time.Millisecond {
				return errors.New("--start must not be negative, and --duration must be at least 1ms")
			}
			var panels []htmlreport.Panel
			for _, argument := range arguments {
				panel, err := readPanel(argument, start+duration)
				if err != nil {
					return fmt.Errorf("%s: %w", argument, err)
				}
				panels = append(panels, panel)
			}
			return htmlreport.WriteChart(command.OutOrStdout(), panels, start, duration)
		},
	}
	command.Flags().DurationVar(&start, "start", 0, "`time` in each run at which the chart begins")
	command.Flags().DurationVar(&duration, "duration", 12*time.Second, "`duration` that the chart covers")
	return command
}

// readPanel reads the run that argument names as TITLE=DIR. It must last until end, or the chart would show no outage there.
func readPanel(argument string, end time.Duration) (htmlreport.Panel, error) {
	title, directory, hasTitle := strings.Cut(argument, "=")
	if !hasTitle {
		return htmlreport.Panel{}, errors.New("expected TITLE=DIR")
	}
	content, err := os.ReadFile(filepath.Join(directory, report.ReportFileName))
	if err != nil {
		return htmlreport.Panel{}, err
	}
	var run checker.Report
	if err := json.Unmarshal(content, &run); err != nil {
		return htmlreport.Panel{}, err
	}
	if run.DurationS < end.Seconds() {
		return htmlreport.Panel{}, fmt.Errorf("the run ends at %g s, before --start plus --duration", run.DurationS)
	}
	return htmlreport.Panel{Title: title, Series: run.VolumesWithoutPrimary}, nil
}
