package workload

import (
	"context"
	"errors"
	"time"
)

const (
	// acquisitionsInFlight is the number of volumes that the acquire phase asks for at once.
	acquisitionsInFlight = 16000
	// referenceVolumeCount is the fleet size to which holding costs are scaled.
	referenceVolumeCount = 2_000_000
	churnPerSecond       = 20000
	churnBatchSize       = 500
)

// measureAcquisition gives every server its volumes. The cost includes the renewals of the
// leases already granted, and the memory includes the garbage that loading leaves.
func (r *Run) measureAcquisition(ctx context.Context) (err error) {
	r.initialUsage, err = r.readUsage()
	if err != nil {
		return err
	}
	used, err := r.measureUsage(func() error {
		return RunParallel(r.ServerCount, max(1, acquisitionsInFlight/r.VolumesPerServer), func(server int) error {
			return r.acquireAndWait(ctx, server, listRange(server*r.VolumesPerServer, r.VolumesPerServer))
		})
	})
	if err != nil {
		return err
	}
	count := float64(r.CountHeldVolumes())
	r.Report("acquire_s", used.elapsed.Seconds())
	r.Report("acquire_per_core_s", count/used.getCoreSeconds())
	r.Report("acquire_cluster_us", used.clusterCPU.Seconds()*1e6/count)
	r.Report("acquire_client_us", used.clientCPU.Seconds()*1e6/count)

	// A new volease lease needs a few renewals to reach its full duration.
	if err := Sleep(ctx, r.RenewInterval); err != nil {
		return err
	}
	return r.reportMemory("bytes_per_lease")
}

// reportMemory reports the growth of memory since before the first acquisition, per held volume.
func (r *Run) reportMemory(suffix string) error {
	used, err := r.measureUsageSince(r.initialUsage)
	if err != nil {
		return err
	}
	count := float64(r.CountHeldVolumes())
	r.Report("cluster_"+suffix, float64(used.clusterBytes)/count)
	r.Report("client_"+suffix, float64(used.clientBytes)/count)
	r.Report("total_"+suffix, float64(used.clusterBytes+used.clientBytes)/count)
	return nil
}

func (r *Run) acquireAndWait(ctx context.Context, server int, volumes []int) error {
	waiter := r.Ledger.ExpectGrants(volumes, nil)
	r.System.Acquire(server, volumes)
	return waiter.Wait(ctx)
}

// measureHolding measures the CPU that renewals alone take.
func (r *Run) measureHolding(ctx context.Context) error {
	used, err := r.measureUsage(func() error { return Sleep(ctx, r.Duration) })
	if err != nil {
		return err
	}
	cores := used.getCoreSeconds() / used.elapsed.Seconds()
	r.Report("hold_cores", cores)
	r.Report("hold_client_cores", used.clientCPU.Seconds()/used.elapsed.Seconds())
	if count := r.CountHeldVolumes(); count < referenceVolumeCount {
		r.Report("hold_scaled_to_2m_cores", cores*referenceVolumeCount/float64(count))
	}
	return nil
}

// measureStandbys gives every volume a standby, and measures the CPU and the memory of that steady state.
func (r *Run) measureStandbys(ctx context.Context) error {
	if err := r.addStandbys(ctx, listRange(0, r.CountHeldVolumes())); err != nil {
		return err
	}
	used, err := r.measureUsage(func() error { return Sleep(ctx, r.Duration) })
	if err != nil {
		return err
	}
	r.Report("hold_with_standbys_cores", used.getCoreSeconds()/used.elapsed.Seconds())
	r.Report("hold_with_standbys_client_cores", used.clientCPU.Seconds()/used.elapsed.Seconds())
	return r.reportMemory("with_standby_bytes_per_lease")
}

// measureChurn acquires and releases ChurnVolumeCount new volumes at a fixed rate, and
// reports the cluster's memory after each third of them.
func (r *Run) measureChurn(ctx context.Context) error {
	names := []string{"churn_first_third_mib", "churn_second_third_mib", "churn_last_third_mib"}
	batchCount := r.ChurnVolumeCount / churnBatchSize / len(names)
	if batchCount == 0 {
		return errors.New("this case has no churn volumes")
	}
	start := time.Now()
	for part, name := range names {
		for batch := part * batchCount; batch < (part+1)*batchCount; batch++ {
			volumes := listRange(r.CountHeldVolumes()+batch*churnBatchSize, churnBatchSize)
			if err := r.acquireAndWait(ctx, batch%r.ServerCount, volumes); err != nil {
				return err
			}
			r.failover.Release(volumes)
			time.Sleep(time.Duration(batch+1)*churnBatchSize*time.Second/churnPerSecond - time.Since(start))
		}
		current, err := r.readUsage()
		if err != nil {
			return err
		}
		r.Report(name, float64(current.clusterBytes)/(1<<20))
	}
	r.Report("churn_per_s", float64(len(names)*batchCount*churnBatchSize)/time.Since(start).Seconds())
	return nil
}
