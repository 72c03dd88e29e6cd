package main

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/admin"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/store"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/replica"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// testFleet is a cell, and servers that run the command host.
type testFleet struct {
	t                      testing.TB
	cluster                *voleasetest.Cluster
	leases                 *volease.Client
	transport              *rpc.Client
	flags                  []string
	addresses, directories []string
	processes              []*testenv.Process
}

func startFleet(t testing.TB, serverCount int, leaseDuration time.Duration, flags ...string) *testFleet {
	t.Helper()
	testenv.BuildBinary(t, examplePackage)
	cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(leaseDuration))
	f := &testFleet{
		t: t, cluster: cluster, leases: cluster.NewReadOnlyClient(), transport: rpc.NewClient(netip.Addr{}),
		flags: flags, processes: make([]*testenv.Process, serverCount),
	}
	for index := range serverCount {
		f.addresses, f.directories = append(f.addresses, testenv.FindFreeAddress(t).String()), append(f.directories, t.TempDir())
		f.startServer(index)
	}
	return f
}

func (f *testFleet) buildCommand(arguments ...string) *exec.Cmd {
	return exec.Command(testenv.BuildBinary(f.t, examplePackage), append(arguments, "--config", f.cluster.ConfigFile())...)
}

func formatServerName(index int) string { return fmt.Sprint("server-", index) }

func (f *testFleet) startServer(index int) {
	f.t.Helper()
	arguments := []string{"host", f.directories[index], "--name", formatServerName(index), "--listen", f.addresses[index]}
	f.processes[index] = testenv.StartProcess(f.t, f.buildCommand(append(arguments, f.flags...)...))
	testenv.WaitUntil(f.t, testTimeout, "the server listens", func() bool {
		_, err := admin.ListStatuses(f.t.Context(), f.transport, f.addresses[index])
		return err == nil
	})
}

func (f *testFleet) generateVolume(name string) admin.Volume {
	return admin.Volume{Leases: f.leases, Transport: f.transport, ID: f.cluster.GenerateVolumeID(name)}
}

func (f *testFleet) runCommand(volume admin.Volume, arguments ...string) string {
	f.t.Helper()
	return testenv.RunCommand(f.t, testTimeout, f.buildCommand(append(arguments, "--volume", volume.ID.String())...))
}

// listPrimaries returns the statuses of the primaries on the servers at addresses.
func (f *testFleet) listPrimaries(addresses ...string) (primaries []store.Status) {
	f.t.Helper()
	for _, address := range addresses {
		statuses, err := admin.ListStatuses(f.t.Context(), f.transport, address)
		requireNoError(f.t, err)
		primaries = append(primaries, slices.DeleteFunc(statuses, func(status store.Status) bool { return status.Role != replica.RolePrimary })...)
	}
	return primaries
}
