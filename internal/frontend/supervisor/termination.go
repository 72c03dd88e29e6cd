package supervisor

import (
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

// broadcastTimeout is the longest time between the SIGTERMs that one request sends to the wrapper and to the guard.
const broadcastTimeout = 50 * time.Millisecond

// terminationRelay delays or drops a forwarded SIGTERM. A service manager sends SIGTERM to every process of a
// unit, and many commands take a second one as a request to exit at once.
type terminationRelay struct {
	// broadcasts offers each SIGTERM that the guard itself has received, for a limited time.
	broadcasts chan struct{}
	// continuations does the same for each SIGCONT since the start of the command.
	continuations chan struct{}
	// due delivers a value when the command must receive SIGTERM.
	due chan struct{}
}

func startTerminationRelay() terminationRelay {
	relay := terminationRelay{broadcasts: make(chan struct{}), continuations: make(chan struct{}), due: make(chan struct{})}
	offerSignals(unix.SIGTERM, relay.broadcasts)
	return relay
}

// watchContinuations must follow the command's execve: the command has missed an earlier broadcast.
func (r terminationRelay) watchContinuations() { offerSignals(unix.SIGCONT, r.continuations) }

func offerSignals(selected os.Signal, offers chan<- struct{}) {
	received := make(chan os.Signal, 1)
	signal.Notify(received, selected)
	go func() {
		for range received {
			select {
			case offers <- struct{}{}:
			case <-time.After(orphanTimeout): // The wrapper has forwarded no SIGTERM.
			}
		}
	}()
}

// scheduleSignal drops SIGTERM after a broadcast that comes with SIGCONT, which is how systemd signals all processes
// of a unit (systemd.kill(5)). After any other broadcast it sends SIGTERM at half of stopTimeout, because the
// sender may have selected processes by their executable and so omitted the command.
func (r terminationRelay) scheduleSignal(stopTimeout time.Duration) {
	go func() {
		if r.waitForSignalTime(stopTimeout) {
			r.due <- struct{}{}
		}
	}()
}

func (r terminationRelay) waitForSignalTime(stopTimeout time.Duration) (isDue bool) {
	return !receiveOffer(r.broadcasts, min(broadcastTimeout, stopTimeout/2)) || !receiveOffer(r.continuations, stopTimeout/2)
}

// receiveOffer reports whether offers delivers a value within timeout.
func receiveOffer(offers <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-offers:
		return true
	case <-time.After(timeout):
	}
	select { // After a pause of this thread both cases are ready, and the choice above is random.
	case <-offers:
		return true
	default:
		return false
	}
}
