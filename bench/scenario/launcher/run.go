package launcher

import (
	"context"
	"os"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

const (
	// usageInterval is how often memory is sampled.
	usageInterval = 5 * time.Second
	// minDirectorSleep batches the commands of a high churn rate.
	minDirectorSleep = time.Millisecond
)

// runScenario drives the director from time 0 to the end of the scenario.
func (l *launcher) runScenario() error {
	timeZero, err := l.waitForTimeZero()
	if err != nil {
		return err
	}
	launcherCPU := readCPUTime(os.Getpid())
	l.isMeasuring.Store(true)
	l.state.SetTimeZero(timeZero)
	l.recorder.MarkStart(timeZero)
	l.director.SetOrigin(timeZero)
	l.wakeVMs()

	getElapsed := func() time.Duration { return sharedstate.ReadReferenceClock().Sub(timeZero) }
	duration, progress, nextUsage := l.layout.Scenario.Duration.Duration(), newProgress(l), usageInterval
	timer := time.NewTimer(0)
	defer timer.Stop()
	for elapsed := time.Duration(0); elapsed < duration; elapsed = getElapsed() {
		if err := l.director.Advance(elapsed, l); err != nil {
			return err
		}
		nextProgress := progress.printDue(elapsed)
		if elapsed >= nextUsage {
			nextUsage += usageInterval
			l.sampleUsage()
		}
		timer.Reset(max(minDirectorSleep, min(l.director.GetNextTime(), nextProgress, duration)-getElapsed()))
		select {
		case <-timer.C:
		case hosts := <-l.operator.retired:
			l.director.FinishRetirement(getElapsed(), l, hosts)
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
	}
	l.recorder.MarkEnd(timeZero.Add(duration))
	l.runOnHosts((*host).recordUsage)
	l.isMeasuring.Store(false)
	progress.printDue(duration)
	l.recorder.RecordFigure("launcher_cpu_cores", float64(readCPUTime(os.Getpid())-launcherCPU)/float64(duration))
	l.recorder.RecordFigure("skipped_vm_lookups", float64(l.sumCounters().skippedCount))
	l.operator.recordFigures()
	return context.Cause(l.ctx)
}

// sampleUsage records the usage of every host in the background.
func (l *launcher) sampleUsage() {
	go func() {
		// One host at a time keeps the sampling from delaying commands and nodes.
		done := make(chan struct{})
		for _, h := range l.hosts {
			if h != nil {
				h.queue.addTask(func() {
					h.recordUsage()
					done <- struct{}{}
				})
				<-done
			}
		}
	}()
}
