package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"
)

// backgroundSenderCount bounds the batches of one loop that wait for a goroutine to write them. Each takes
// about 8 KiB from its first use.
const backgroundSenderCount = 64

// backgroundSenders write full batches of the lookup class from other goroutines. Sending is half the work
// of a client that asks thousands of holders, and would otherwise delay its answers and its renewals.
// Such a batch may be overtaken by later ones.
type backgroundSenders struct {
	senders [backgroundSenderCount]*backgroundSender
	running sync.WaitGroup
	// The fields of ClassStats for the batches that have been written.
	sentDatagrams, sentBytes, sendDrops atomic.Uint64
}

type backgroundSender struct {
	isBusy   atomic.Bool
	batch    *sendBatch
	payloads []byte
}

// startSending takes over batch, which must not use segmentation, and returns an empty one. It returns batch
// if there is no second processor or no idle sender.
func (s *backgroundSenders) startSending(batch *sendBatch, destination socket) *sendBatch {
	if runtime.GOMAXPROCS(0) == 1 {
		return batch
	}
	sender := s.findIdleSender()
	if sender == nil {
		return batch
	}
	sender.isBusy.Store(true)
	sender.payloads = sender.payloads[:0]
	for index := range batch.count {
		segment, start := &batch.messages[index].segments[0], len(sender.payloads)
		sender.payloads = append(sender.payloads, unsafe.Slice(segment.Base, segment.Len)...)
		segment.Base = unsafe.SliceData(sender.payloads[start:])
	}
	sender.batch, batch = batch, sender.batch
	s.running.Go(func() {
		var stats ClassStats
		sender.batch.send(destination, &stats)
		s.sentDatagrams.Add(stats.SentDatagrams)
		s.sentBytes.Add(stats.SentBytes)
		s.sendDrops.Add(stats.SendDrops)
		sender.isBusy.Store(false)
	})
	return batch
}

// findIdleSender returns nil if all senders are busy.
func (s *backgroundSenders) findIdleSender() *backgroundSender {
	for index := range s.senders {
		if s.senders[index] == nil {
			s.senders[index] = &backgroundSender{batch: &sendBatch{}}
		}
		if !s.senders[index].isBusy.Load() {
			return s.senders[index]
		}
	}
	return nil
}

func (s *backgroundSenders) addStatsTo(stats *ClassStats) {
	stats.SentDatagrams += s.sentDatagrams.Load()
	stats.SentBytes += s.sentBytes.Load()
	stats.SendDrops += s.sendDrops.Load()
}
