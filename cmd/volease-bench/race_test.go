//go:build race

package main

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// cpusPerRun covers the peaks of a run with the race detector: the start of its processes, takeovers and map changes.
const cpusPerRun = 2

// TestMain lowers the default of -parallel, because the promises that a run checks presume CPU time.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/cpusPerRun))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
