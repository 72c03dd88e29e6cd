package supervisor

import (
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

// broadcastTimeout is the longest time between the SIGTERMs that one request sends to the wrapper and to the guard.
const broadcastTimeout = 50 * time.Millisecond

// terminationRelay delays a forwarded SIGTERM. A service manager sends SIGTERM to every process of a
// unit, and many commands take a second one as a request to exit at once.
type terminationRelay struct {
	// broadcasts offers each SIGTERM that the guard itself has received, for a limited time.
	broadcasts chan struct{}
	// due delivers a value when the command must receive SIGTERM.
	due chan struct{}
}

func startTerminationRelay() terminationRelay {
	relay := terminationRelay{broadcasts: make(chan struct{}), due: make(chan struct{})}
	received := make(chan os.Signal, 1)
	signal.Notify(received, unix.SIGTERM)
	go func() {
		for range received {
			select {
			case relay.broadcasts <- struct{}{}:
			case <-time.After(orphanTimeout): // The wrapper has forwarded no SIGTERM.
			}
		}
	}()
	return relay
}

// scheduleSignal still sends SIGTERM after a broadcast, at half of stopTimeout, because the sender
// may have selected processes by their executable and so omitted the command.
func (r terminationRelay) scheduleSignal(stopTimeout time.Duration) {
	go func() {
		select {
		case <-r.broadcasts:
			time.Sleep(stopTimeout / 2)
		case <-time.After(min(broadcastTimeout, stopTimeout/2)):
		}
		r.due <- struct{}{}
	}()
}
