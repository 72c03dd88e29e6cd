package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// reportProcessCPU reports the CPU time of all threads per iteration of b, which includes
// the work of the runtime and of the kernel that a wake-up causes.
func reportProcessCPU(b *testing.B, operation func()) {
	b.Helper()
	readCPUTime := func() int64 {
		var reading unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading); err != nil {
			b.Fatal(err)
		}
		return reading.Nano()
	}
	start := readCPUTime()
	for b.Loop() {
		operation()
	}
	b.ReportMetric(float64(readCPUTime()-start)/float64(b.N)/1000, "cpu-us/op")
}

// BenchmarkTimerWakeUp measures one sleep of 2 ms and the iteration that follows it.
func BenchmarkTimerWakeUp(b *testing.B) {
	const interval = 2 * time.Millisecond
	loop := listenOn(b, "127.0.0.1", Config{Clock: clock.NewAcceptorClock()})
	ticks := make(chan bool, 1)
	var deadline clock.Instant
	startLoop(b, loop, &funcHandler{advance: func(now clock.Instant) clock.Instant {
		if now >= deadline {
			deadline = now.Add(interval)
			select {
			case ticks <- true:
			default:
			}
		}
		return deadline
	}})
	reportProcessCPU(b, func() { <-ticks })
}

// BenchmarkRoundTrip measures a task that sends full datagrams to another loop, and their echoes.
func BenchmarkRoundTrip(b *testing.B) {
	for name, datagramCount := range map[string]int{"1": 1, "64": 64} {
		b.Run(name, func(b *testing.B) {
			client, server := listenOn(b, "127.0.0.1", Config{Clock: clock.NewAcceptorClock()}), listenOn(b, "127.0.0.1", Config{Clock: clock.NewAcceptorClock()})
			startLoop(b, server, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
				server.Send(datagram.Class, datagram.From, datagram.Payload)
			}})
			done, replyCount := make(chan bool, 1), 0
			startLoop(b, client, &funcHandler{receive: func(clock.Instant, Datagram) {
				if replyCount++; replyCount%datagramCount == 0 {
					done <- true
				}
			}})
			payload := make([]byte, MaxDatagramSize)
			sendAll := func(clock.Instant) {
				for range datagramCount {
					client.Send(ClassLookup, server.Address(), payload)
				}
			}
			reportProcessCPU(b, func() {
				if err := client.Submit(ClassLookup, sendAll); err != nil {
					b.Fatal(err)
				}
				<-done
			})
		})
	}
}
