package node

import (
	"context"
	"sync"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

// holderWaits has a call of WaitForHolder for each volume whose primary does not answer its VM.
type holderWaits struct {
	*process
	client *volease.Client
	mutex  sync.Mutex
	// cancels is keyed by volume.
	cancels map[int32]context.CancelFunc
}

// applyCommand carries out director.WaitForHolders and director.AcceptAnyHolder.
func (w *holderWaits) applyCommand(command *Command) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, wait := range command.StartedWaits {
		w.startWait(wait)
	}
	for _, wait := range command.RelaxedWaits {
		if w.cancels[wait.Volume] != nil {
			w.startWait(director.HolderWait{Volume: wait.Volume, StalledServer: director.NoHost})
		}
	}
}

// startWait replaces any other wait for the volume. The caller holds the mutex.
func (w *holderWaits) startWait(wait director.HolderWait) {
	if cancel := w.cancels[wait.Volume]; cancel != nil {
		cancel()
	}
	ctx, cancel := context.WithCancel(context.Background())
	w.cancels[wait.Volume] = cancel
	go func() {
		defer cancel()
		w.waitForHolder(ctx, wait)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if ctx.Err() == nil {
			delete(w.cancels, wait.Volume)
		}
	}()
}

func (w *holderWaits) waitForHolder(ctx context.Context, wait director.HolderWait) {
	id := w.parseVolumeID(w.state.GetVolumeID(wait.Volume))
	for {
		calledAt := sharedstate.ReadReferenceClock()
		holder, err := w.client.WaitForHolder(ctx, id, wait.Token)
		if err != nil && ctx.Err() != nil {
			return
		}
		w.exitOnError("wait for a holder", err)
		answer := history.Answer{
			Volume: history.VolumeIndex(wait.Volume), Observer: history.HostID(w.spec.Host),
			Holder: w.parseServerName(holder.Server), Token: holder.Token, Call: calledAt, Return: sharedstate.ReadReferenceClock(),
		}
		w.recorder.RecordObservation(new(history.WatchRecord), answer)
		if int32(answer.Holder) != wait.StalledServer {
			return
		}
		wait.Token = holder.Token
	}
}
