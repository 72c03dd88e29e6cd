package store

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// Status describes one copy. The methods get-status and list-statuses return it as JSON.
type Status struct {
	replica.Status
	// ServerName is the server's name in lookups.
	ServerName string
	Placement  rpc.Placement
	// Size is that of the volume in bytes, or 0 while it is unknown.
	Size int64
	// TermStartTime is when the copy last became primary.
	TermStartTime time.Time
	// IsDamaged is set while the copy may have sectors that it cannot read.
	IsDamaged bool
	// Failure is the reason for which the copy does not run.
	Failure string
}

func (c *volumeCopy) getStatus() Status {
	status := Status{ServerName: c.server.leases.Name(), Placement: c.placement.get(), TermStartTime: c.term.Load().startTime, IsDamaged: c.isDamaged.Load()}
	err := c.runWhileOpen(func() error {
		status.Status, status.Size = c.local.GetStatus(), c.data.Size()
		return nil
	})
	if err != nil {
		status.Volume, status.Role, status.Failure = c.volume, replica.RoleFailed, err.Error()
	}
	return status
}

func (c *volumeCopy) serveStatus(context.Context, rpc.Message) (result rpc.Message, err error) {
	result.Data, err = json.Marshal(c.getStatus())
	return result, err
}

func (s *server) serveStatuses(context.Context, rpc.Message) (result rpc.Message, err error) {
	var statuses []Status
	for _, c := range s.listCopies() {
		statuses = append(statuses, c.getStatus())
	}
	result.Data, err = json.Marshal(statuses)
	return result, err
}

func (s *server) addStatusMethods(mux *http.ServeMux) {
	mux.Handle("POST /get-status", s.routeToCopy((*volumeCopy).serveStatus).WithHeartbeats())
	mux.Handle("POST /list-statuses", rpc.Method(s.serveStatuses).WithHeartbeats())

	registry := prometheus.NewRegistry()
	addGauge := func(name, help string, getValue func() int) {
		options := prometheus.GaugeOpts{Namespace: "replicated_volume", Name: name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
	}
	addGauge("degraded_volumes", "Primaries of this server that have fewer current copies than they should.", s.host.CountDegradedVolumes)
	addGauge("primaries", "Volumes of which this server is primary.", s.newCopyCounter(func(status Status) bool { return status.Role == replica.RolePrimary }))
	addGauge("failed_copies", "Copies on this server that do not run.", s.newCopyCounter(func(status Status) bool { return status.Role == replica.RoleFailed }))
	addGauge("damaged_copies", "Copies on this server that have unreadable sectors.", s.newCopyCounter(func(status Status) bool { return status.IsDamaged }))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
}

// newCopyCounter returns a function that counts the copies whose status matches.
func (s *server) newCopyCounter(matches func(Status) bool) func() int {
	return func() (count int) {
		for _, c := range s.listCopies() {
			if matches(c.getStatus()) {
				count++
			}
		}
		return count
	}
}
