package main

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestRepeatedVolumeCreateGivesOneID(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	var ids [2]volease.VolumeID
	for index := range ids {
		command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), "volume", "create", "disk-1", "--config", cluster.ConfigFile(), "--log-level", "error")
		var err error
		if ids[index], err = volease.ParseVolumeID(testenv.RunCommand(t, time.Minute, command)); err != nil {
			t.Fatal(err)
		}
	}
	var err error
	if ids[0] != ids[1] {
		err = fmt.Errorf("one name has the IDs %s and %s, which are two leases", ids[0], ids[1])
	}
	testenv.ExpectFailure(t, 67, err)
}
