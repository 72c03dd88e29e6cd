package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/voleasetest"
)

// benchmarkVolume has no data, so that only the package's own work is measured.
type benchmarkVolume struct {
	copies [2]*Copy
	// terms receives each term after its first write.
	terms chan *Term
	term  *Term
}

func (v *benchmarkVolume) serveTerm(ctx context.Context, term *Term) error {
	session, err := term.OpenSession()
	if err == nil {
		err = term.Write(ctx, session, Extent{Size: 1}, doNothing, func(_ context.Context, session Session) error {
			return v.copies[session.Server[0]-'0'].ApplyWrite(session, doNothing)
		})
	}
	if err != nil {
		return err
	}
	v.terms <- term
	return waitForClose(ctx, nil)
}

// BenchmarkHandover moves 500 volumes at once between two hosts. A stall lasts from Transfer to the successor's first write.
func BenchmarkHandover(b *testing.B) {
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	cluster := voleasetest.NewCluster(b, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second))
	var hosts [2]atomic.Pointer[Host]
	call := func(ctx context.Context, server string, message []byte) ([]byte, error) {
		return hosts[server[0]-'0'].Load().HandleCall(ctx, message)
	}
	for index := range hosts {
		host, err := OpenHost(HostConfig{Client: cluster.NewClient(fmt.Sprint(index)), StateFile: filepath.Join(b.TempDir(), "state"), Call: call})
		requireSuccess(err)
		hosts[index].Store(host)
		b.Cleanup(func() { requireSuccess(host.Close()) })
	}
	var runs sync.WaitGroup
	b.Cleanup(runs.Wait)
	volumes := make([]*benchmarkVolume, 500)
	for index := range volumes {
		v, id := &benchmarkVolume{terms: make(chan *Term, 8)}, cluster.GenerateVolumeID(fmt.Sprint("volume-", index))
		for side := range hosts {
			config := CopyConfig{Volume: id, Directory: b.TempDir(), Peers: []string{fmt.Sprint(1 - side)}}
			config.Resynchronize = func(context.Context, Session, []Extent) error { return nil }
			var err error
			v.copies[side], err = hosts[side].Load().OpenCopy(config)
			requireSuccess(err)
		}
		for _, c := range v.copies {
			requireSuccess(c.InitializeSet(v.copies[0].ID(), v.copies[1].ID()))
		}
		for _, c := range v.copies {
			runs.Go(func() { _ = c.Run(b.Context(), v.serveTerm) })
		}
		volumes[index], v.term = v, <-v.terms
	}
	var stalls []time.Duration
	for b.Loop() {
		var group errgroup.Group
		durations := make([]time.Duration, len(volumes))
		for index, v := range volumes {
			group.Go(func() error {
				startTime := time.Now()
				if err := v.term.Transfer(b.Context(), ""); err != nil {
					return err
				}
				v.term = <-v.terms
				durations[index] = time.Since(startTime)
				return nil
			})
		}
		requireSuccess(group.Wait())
		stalls = append(stalls, durations...)
		time.Sleep(time.Second) // The former primaries become standbys.
	}
	slices.Sort(stalls)
	b.ReportMetric(stalls[len(stalls)/2].Seconds()*1000, "stall-p50-ms")
	b.ReportMetric(stalls[len(stalls)*99/100].Seconds()*1000, "stall-p99-ms")
}
