package main

import (
	"strings"
	"testing"
	"time"
)

func TestTableMarksResultsThatAFailedRunDidNotReach(t *testing.T) {
	table := resultTable{runCount: 2}
	table.addResults("etcd", 0, "acquire_s 30\noverlaps 0\n")
	table.addResults("etcd", 1, "acquire_s 31\nhold_cores 0.3\noverlaps 0\n")
	var output strings.Builder
	if err := table.write(&output, []string{"etcd"}); err != nil {
		t.Fatal(err)
	}
	expected := "etcd  acquire_s   30  31\netcd  overlaps    0   0\netcd  hold_cores  -   0.3\n"
	if output.String() != expected {
		t.Errorf("table:\n%sexpected:\n%s", &output, expected)
	}
}

func TestFewerServersKeepTheVolumeCount(t *testing.T) {
	options := measureOptions{divisor: 1, maxServerCount: 3960, duration: time.Second}
	parameters, err := options.applyTo(makeFleet(4000, 500))
	if err != nil || parameters.ServerCount != 3960 || parameters.VolumesPerServer != 506 {
		t.Errorf("parameters = %+v, error = %v; expected 3960 servers with 506 volumes each", parameters, err)
	}
}
