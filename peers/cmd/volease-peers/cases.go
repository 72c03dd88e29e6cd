package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/peers/internal/etcdsystem"
	"github.com/jinhae-cloud/volease/peers/internal/redlocksystem"
	"github.com/jinhae-cloud/volease/peers/internal/voleasesystem"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// benchmarkCase is one system at one size, with the phases that run on it.
type benchmarkCase struct {
	name       string
	start      func(context.Context, workload.Environment) (workload.System, error)
	parameters workload.Parameters
	phases     string
}

// makeFleet returns the parameters of serverCount servers with 10 s leases.
func makeFleet(serverCount, volumesPerServer int) workload.Parameters {
	return workload.Parameters{
		ServerCount: serverCount, VolumesPerServer: volumesPerServer, FailingServerCount: 80,
		LeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second,
	}
}

// makeShortLeaseFleet returns the parameters of the full fleet with another lease duration.
func makeShortLeaseFleet(leaseDuration time.Duration) workload.Parameters {
	parameters := makeFleet(4000, 500)
	parameters.LeaseDuration, parameters.RenewInterval = leaseDuration, leaseDuration*3/10
	return parameters
}

func makeChurnFleet() workload.Parameters {
	parameters := makeFleet(400, 500)
	parameters.ChurnVolumeCount = 1_200_000
	return parameters
}

var benchmarkCases = []benchmarkCase{
	{"volease", voleasesystem.Options{}.Start, makeFleet(4000, 500), "acquire,hold,lookup,hot,handover,takeover"},
	{"etcd", etcdsystem.LeasePerServer.Start, makeFleet(4000, 500), "acquire,hold,lookup,handover,takeover"},
	{"etcd-connection-per-server", etcdsystem.ConnectionPerServer.Start, makeFleet(4000, 500), "acquire,hold"},
	{"volease-process-per-server", voleasesystem.StartFleet, makeFleet(4000, 500), "acquire,hold,standby"},
	{"etcd-process-per-server", etcdsystem.StartFleet, makeFleet(4000, 500), "acquire,hold,standby"},
	// Neither a lease per volume nor Redlock can renew 2 million leases every 3 s.
	{"etcd-lease-per-volume", etcdsystem.LeasePerVolume.Start, makeFleet(200, 500), "acquire,hold,takeover"},
	{"redlock", redlocksystem.Start, makeFleet(1000, 500), "acquire,hold"},

	{"volease-fast", voleasesystem.Options{FailoverTimeout: volease.DefaultFailoverTimeout}.Start, makeFleet(4000, 500), "acquire,hold,freeze"},
	{"volease-1s", voleasesystem.Options{}.Start, makeShortLeaseFleet(time.Second), "acquire,hold,freeze"},
	// 2 s is etcd's shortest lease by default; 1 s needs a shorter election timeout.
	{"etcd-2s", etcdsystem.LeasePerServer.Start, makeShortLeaseFleet(2 * time.Second), "acquire,hold,freeze"},
	{"etcd-1s", etcdsystem.LeasePerServer.Start, makeShortLeaseFleet(time.Second), "acquire,hold,freeze"},

	{"volease-standbys", voleasesystem.Options{}.Start, makeFleet(4000, 500), "acquire,standby,lookup,takeover"},
	{"volease-one-client", voleasesystem.Options{SharesOneClient: true}.Start, makeFleet(4000, 500), "acquire,hold"},
	{"volease-churn", voleasesystem.Options{}.Start, makeChurnFleet(), "acquire,churn"},
	{"volease-400x500", voleasesystem.Options{}.Start, makeFleet(400, 500), "acquire,hold"},
	{"volease-400x5000", voleasesystem.Options{}.Start, makeFleet(400, 5000), "acquire,hold"},
}

func listCaseNames() []string {
	names := make([]string, len(benchmarkCases))
	for index, entry := range benchmarkCases {
		names[index] = entry.name
	}
	return names
}

func findCase(name string) (benchmarkCase, error) {
	names := listCaseNames()
	index := slices.Index(names, name)
	if index < 0 {
		return benchmarkCase{}, fmt.Errorf("unknown case %q; expected one of %s", name, strings.Join(names, ", "))
	}
	return benchmarkCases[index], nil
}
