package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"runtime"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/sim"
)

// runSimulation is the runMode of the simulator.
func (o runOptions) runSimulation(ctx context.Context, layout *scenario.Fleet, outputDirectory string, progress io.Writer) (err error) {
	configureHeap(layout.Scenario.Volumes)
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
	runtime.GC() // The checker then reuses the fleet's memory.
	return nil
}
