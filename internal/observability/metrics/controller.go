package metrics

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
)

// maxPassInterval exceeds the duration of a pass in which every exchange times out.
const maxPassInterval = 2 * time.Minute

// ControllerProbe keeps the outcome of a controller's passes. It is safe for concurrent use.
type ControllerProbe struct {
	mutex        sync.Mutex
	lastPass     operator.Pass
	lastPassAt   time.Time
	actionCounts map[string]uint64
}

// NewControllerProbe returns the probe of a controller that has just started.
func NewControllerProbe() *ControllerProbe {
	p := &ControllerProbe{lastPass: operator.Pass{Err: errors.New("the first pass has not ended")}, lastPassAt: time.Now(), actionCounts: map[string]uint64{}}
	for _, action := range []controller.Action{
		controller.ActionEnrol, controller.ActionFinish, controller.ActionAbort, controller.ActionReadmit,
		controller.ActionExclude, controller.ActionUpdatePods, controller.ActionRebind, controller.ActionBeginWave, controller.ActionRetire,
	} {
		p.actionCounts[string(action)] = 0
	}
	return p
}

// RecordPass is for operator.Operator.OnPass.
func (p *ControllerProbe) RecordPass(pass operator.Pass) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastPass, p.lastPassAt = pass, time.Now()
	if pass.Err == nil && pass.Step.Action != "" {
		p.actionCounts[string(pass.Step.Action)]++
	}
}

// CheckLive fails if the controller has stopped making passes.
func (p *ControllerProbe) CheckLive(context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := time.Since(p.lastPassAt); age > maxPassInterval {
		return fmt.Errorf("the controller has completed no pass for %v", age.Round(time.Second))
	}
	return nil
}

// CheckReady returns the error of the last pass.
func (p *ControllerProbe) CheckReady(context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastPass.Err
}

// NewControllerCollector exports the last pass and the counters of a controller.
func NewControllerCollector(p *ControllerProbe) prometheus.Collector {
	return uncheckedCollector(func(ctx context.Context, w sampleWriter) error {
		if err := p.CheckLive(ctx); err != nil {
			return err
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		step := p.lastPass.Step
		if m := p.lastPass.Map; m != nil {
			w.writeMapVersion(m.Version)
		}
		w.writeGauge("controller_ready", "1 if the last pass succeeded.", encodeBool(p.lastPass.Err == nil))
		w.writeGauge("controller_repair_refused", "1 if an unresponsive acceptor will not be excluded.", encodeBool(step.RepairRefusal != ""))
		for state, count := range map[string]int{"unresponsive": len(step.Unresponsive), "excluded": len(step.Excluded)} {
			w.writeGauge("controller_acceptors", "Acceptors that do not answer, or that the plan omits.", float64(count), "state", state)
		}
		for state, count := range map[string]int{"pending": step.PendingCellCount, "joint": step.JointCellCount} {
			w.writeGauge("controller_cells", "Cells that differ from the plan, and those of them that are changing.", float64(count), "state", state)
		}
		w.writeCounters("controller_commits_total", "Map versions that this controller has committed.", "action", p.actionCounts)
		return nil
	})
}
