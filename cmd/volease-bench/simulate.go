package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"runtime/debug"

	"github.com/jinhae-cloud/volease/internal/scenario"
	"github.com/jinhae-cloud/volease/internal/sim"
)

// Above largeFleetReplicaCount, the default garbage collection target would double a heap of tens of gigabytes.
const (
	largeFleetReplicaCount = 10_000_000
	largeFleetGCPercent    = 15
)

// runSimulation is the runMode of the simulator.
func (o runOptions) runSimulation(ctx context.Context, layout *scenario.Fleet, outputDirectory string, progress io.Writer) (err error) {
	if volumes := layout.Scenario.Volumes; volumes.Count*volumes.CandidateCount > largeFleetReplicaCount && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(largeFleetGCPercent)
	}
	options := sim.Options{Progress: progress}
	if o.tracePath != "" {
		file, createErr := os.Create(o.tracePath)
		if createErr != nil {
			return createErr
		}
		trace := bufio.NewWriter(file)
		defer func() { err = errors.Join(err, trace.Flush(), file.Close()) }()
		options.Trace = trace
	}
	recorders, err := sim.Run(ctx, layout, options)
	if err != nil {
		return err
	}
	for _, recorder := range recorders {
		if err := recorder.Save(outputDirectory); err != nil {
			return err
		}
	}
	return nil
}
